package styles

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/training"
)

const (
	// minScanInterval is the time within which a change of a small data set is seen.
	minScanInterval = time.Second
	// scanIntervalFactor keeps the scans of a large data set below 0.5% of the time.
	scanIntervalFactor = 200
	// emptyDataRetention is how long images and bases outlive a data set with no pairs at all, which is usually an unmounted
	// share. Nothing is trained from them in that time.
	emptyDataRetention = time.Hour
)

// revision is one import of a style. It is immutable.
type revision struct {
	number      uint64
	snapshot    StyleSnapshot
	fingerprint string
	index       *dataset.Index
	// defaultModel is the model at whose image size index was made.
	defaultModel string
	// isIntact is the set of this style's revisions whose pairs are all in this one.
	isIntact map[uint64]bool
	// entriesByID has one of the copies of each pair.
	entriesByID map[uint64]dataset.Entry
	importTime  time.Time
}

// RequestScan makes the library scan the data set soon.
func (l *Library) RequestScan() { lifecycle.SendTrigger(l.scanTrigger) }

// WaitForNewScan returns once a scan that starts after the call has ended. It delays no upload.
func (l *Library) WaitForNewScan(ctx context.Context) error {
	scanNumber := l.startedScanCount.Load() + 1
	l.RequestScan()
	return l.waitUntil(ctx, func() bool { return l.finishedScanCount >= scanNumber })
}

// WaitForFirstScan returns once the first scan of this process has ended.
func (l *Library) WaitForFirstScan(ctx context.Context) error {
	return l.waitUntil(ctx, func() bool { return l.finishedScanCount > 0 })
}

func (l *Library) getMinScanInterval() time.Duration {
	return min(minScanInterval, l.config.MaxScanInterval)
}

func (l *Library) runScanLoop(ctx context.Context) {
	var purgedFingerprints map[string]string
	var previousDuration time.Duration
	lastNonEmptyTime := time.Now()
	for {
		start, scanNumber := time.Now(), l.startedScanCount.Add(1)
		snapshot, err := l.scanStyles(ctx)
		if ctx.Err() != nil {
			return
		}
		fingerprints, pairCount := snapshot.summarizeStyles()
		// One scan that has read new files and stored their styles must not delay the next.
		duration := time.Since(start)
		interval := min(l.config.MaxScanInterval, max(minScanInterval, scanIntervalFactor*min(duration, previousDuration)))
		previousDuration = duration
		l.measureNewStyles(snapshot)
		// Deletions take effect at once, but imports start only after the cache has learned of the new files.
		l.mutex.Lock()
		l.applyScan(snapshot, fingerprints, err)
		l.finishedScanCount = scanNumber
		l.mutex.Unlock()
		if pairCount > 0 {
			lastNonEmptyTime = time.Now()
		}
		isTrusted := pairCount > 0 || (err == nil && time.Since(lastNonEmptyTime) > emptyDataRetention)
		if isTrusted && !maps.Equal(fingerprints, purgedFingerprints) {
			if err := l.removeDeletedData(snapshot); err != nil {
				l.config.Logger.Warn("cannot remove the cached images of deleted pairs", "error", err)
			}
			purgedFingerprints = fingerprints
		}
		l.applyUpdate(func() {})
		select {
		case <-time.After(interval):
		case <-l.scanTrigger:
		case <-ctx.Done():
			return
		}
	}
}

// summarizeStyles returns each style's fingerprint and the number of all pairs. s may be nil.
func (s *Snapshot) summarizeStyles() (fingerprints map[string]string, pairCount int) {
	if s == nil {
		return nil, 0
	}
	fingerprints = map[string]string{}
	for name, scanned := range s.Styles {
		fingerprints[name], pairCount = scanned.GetFingerprint(), pairCount+scanned.GetPairCount()
	}
	return fingerprints, pairCount
}

// measureNewStyles reads a few headers of each style that has no image size yet, because a pause can delay its import for days.
func (l *Library) measureNewStyles(snapshot *Snapshot) {
	if snapshot == nil {
		return
	}
	for name, scanned := range snapshot.Styles {
		l.mutex.Lock()
		target := l.getStyle(name)
		isMeasured := target.imageSize != 0
		l.mutex.Unlock()
		if !isMeasured && scanned.GetPairCount() > 0 {
			l.measureStyle(target, scanned)
		}
	}
}

// measureStyle sets the style's image size and default model, unless no file can be read, and returns that model.
func (l *Library) measureStyle(target *style, snapshot StyleSnapshot) training.Model {
	imageSize := l.measureImageSize(snapshot)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if imageSize != 0 {
		target.imageSize, target.defaultModel = imageSize, l.selectDefaultModel(imageSize).GetName()
		lifecycle.SendTrigger(l.changeTrigger)
	}
	return l.selectDefaultModel(target.imageSize)
}

// measureImageSize returns 0 if no file of snapshot can be read.
func (l *Library) measureImageSize(snapshot StyleSnapshot) int {
	return snapshot.SelectImageSize(listImageSizes(l.config.Models))
}

// applyScan requires the mutex.
func (l *Library) applyScan(snapshot *Snapshot, fingerprints map[string]string, err error) {
	var scanned map[string]StyleSnapshot
	if l.snapshot = snapshot; err == nil {
		l.scanProblem, scanned, l.defaultPairCount = "", snapshot.Styles, snapshot.defaultPairCount
	} else if l.scanProblem != err.Error() {
		l.scanProblem = err.Error()
		l.config.Logger.Error("training is paused", "reason", l.scanProblem)
	}
	for name := range scanned {
		l.getStyle(name)
	}
	for name, target := range l.styles {
		if err == nil {
			target.isListed = scanned[name] != nil
		}
		if target.fingerprint != fingerprints[name] {
			target.snapshot, target.fingerprint, target.importing.retryTime = scanned[name], fingerprints[name], time.Time{}
			target.verifyRevision()
		}
	}
}

func (s *style) verifyRevision() {
	s.isVerified = s.snapshot != nil && s.revision != nil && s.snapshot.ContainsIndex(s.revision.index)
}

func (s *style) hasChanged() bool {
	return s.snapshot != nil && (s.revision == nil || s.revision.fingerprint != s.fingerprint)
}

// reconcileImport imports a style whose files have changed or could not all be read. It requires the mutex.
func (l *Library) reconcileImport(target *style) {
	if target.snapshot != nil && !target.hasChanged() && target.revision.index.ReadErrorCount == 0 {
		target.importing.problem = "" // The files that an import could not read are back unchanged.
	}
	if target.snapshot == nil || !target.importing.canStart() {
		return
	}
	if latest := target.revision; !target.hasChanged() &&
		(latest.index.ReadErrorCount == 0 || time.Since(latest.importTime) < l.config.MaxScanInterval) {
		return
	}
	next, nextHistory := &revision{snapshot: target.snapshot, fingerprint: target.fingerprint}, target.history
	l.startActivity(&target.importing, StageImport, apiv1.TaskImport, func(ctx context.Context) (err error) {
		nextHistory, err = l.importRevision(ctx, target, next, nextHistory)
		return err
	}, func() {
		if target.revision == nil || target.revision.number != next.number {
			l.config.Logger.Info("data set loaded", "style", target.name, "revision", next.number,
				"pair_count", len(next.index.Entries), "problem_count", len(next.index.Problems))
			if problem := checkSketchCount(next.index.DistinctSketchCount); problem != nil {
				l.config.Logger.Error("training is paused", "style", target.name, "reason", problem)
			}
		}
		target.revision = next
		target.setHistory(nextHistory)
		target.verifyRevision()
	})
}

// importRevision fills next, and returns the history that ends with it once that is durable.
func (l *Library) importRevision(ctx context.Context, target *style, next *revision, previous *history) (_ *history, err error) {
	if err := l.checkDirectoriesReadable(previous); err != nil {
		return nil, err
	}
	selected := l.measureStyle(target, next.snapshot) // A partner may request a mix during the import.
	options := l.buildLoadOptions(selected.ImageSize, dataset.GetModelChannelCount(selected.ImageSize),
		&target.importing, StageImport)
	if next.index, err = next.snapshot.Import(ctx, options); err != nil {
		return nil, err
	}
	if measured := l.measureStyle(target, next.snapshot); measured.ImageSize > selected.ImageSize {
		return l.importRevision(ctx, target, next, previous) // The files were unreadable at the first measurement.
	}
	extended := previous.addRevision(next.index.Entries).addFileDigests(next.index.Entries)
	next.number, next.isIntact = computeRevision(dataset.ListIDs(next.index.Entries)), extended.listIntactRevisions()
	next.defaultModel, next.importTime, next.entriesByID = selected.GetName(), time.Now(), map[uint64]dataset.Entry{}
	for _, entry := range next.index.Entries {
		next.entriesByID[entry.ID] = entry
	}
	if len(next.index.Entries) > 0 {
		if err := l.checkFirstRevision(target.name, next.number, extended); err != nil {
			return nil, err
		}
	}
	if extended == previous {
		return previous, nil
	}
	isNewRevision := len(extended.Changes) > len(previous.Changes)
	if isNewRevision && len(next.index.Entries) > 0 && len(extended.Changes[len(extended.Changes)-1].Removed) > 0 {
		// The default model's base is replaced by the training that follows. Until then, the pairs may still return.
		retainedModel := next.defaultModel
		if next.index.DistinctSketchCount < dataset.MinPairCount {
			retainedModel = "" // No training follows.
		}
		if err := l.removeBases(target.name, retainedModel); err != nil {
			return nil, err
		}
	}
	return extended, writeHistory(l.config.Home, target.name, extended)
}

// checkDirectoriesReadable fails while the latest scan could not read a directory in which the last import found pairs. They
// would otherwise count as deleted, and mixes would go on without them.
func (l *Library) checkDirectoriesReadable(previous *history) error {
	listing := l.getListing()
	if listing == nil || len(listing.UnreadablePaths) == 0 {
		return nil
	}
	for _, photoPaths := range previous.listLatestPairs() {
		for name := path.Dir(photoPaths[0]); name != "."; name = path.Dir(name) {
			if problem, isUnreadable := listing.UnreadablePaths[name]; isUnreadable {
				return fmt.Errorf("the directory %q had pairs and cannot be read: %s; restore or remove it", problem.Path, problem.Reason)
			}
		}
	}
	return nil
}

func (l *Library) selectDefaultModel(imageSize int) training.Model {
	if len(l.config.PreparedModels) > 0 {
		return l.findModel(l.config.PreparedModels[0])
	}
	return findModelBySize(l.config.Models, imageSize)
}

// LimitModel returns the default model name, or the largest smaller one that does not exceed maxImageSize. It leaves a default
// that the owner has chosen.
func (l *Library) LimitModel(name string, maxImageSize int) string {
	limited := training.Model{}
	for _, candidate := range l.config.Models {
		if candidate.ImageSize <= maxImageSize && candidate.ImageSize > limited.ImageSize {
			limited = candidate
		}
	}
	if len(l.config.PreparedModels) > 0 || limited.ImageSize == 0 || limited.ImageSize >= l.findModel(name).ImageSize {
		return name
	}
	return limited.GetName()
}

// SelectModelBySize returns the model whose image size suits a style's files.
func SelectModelBySize(models []training.Model, snapshot StyleSnapshot) training.Model {
	return findModelBySize(models, snapshot.SelectImageSize(listImageSizes(models)))
}

// findModelBySize returns the smallest model if imageSize is 0.
func findModelBySize(models []training.Model, imageSize int) training.Model {
	sizes := listImageSizes(models)
	return models[slices.Index(sizes, cmp.Or(imageSize, slices.Min(sizes)))]
}

func listImageSizes(models []training.Model) (sizes []int) {
	for _, candidate := range models {
		sizes = append(sizes, candidate.ImageSize)
	}
	return sizes
}

// findModel takes the name of one of Config.Models.
func (l *Library) findModel(name string) training.Model {
	return l.config.Models[slices.IndexFunc(l.config.Models, func(candidate training.Model) bool {
		return candidate.GetName() == name
	})]
}

func checkSketchCount(distinctCount int) error {
	if distinctCount >= dataset.MinPairCount {
		return nil
	}
	return fmt.Errorf("the data set has %d distinct sketches, and the agent uploads nothing from fewer than %d",
		distinctCount, dataset.MinPairCount)
}
