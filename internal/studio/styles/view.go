package styles

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/lru"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// state is what the components of a Library share.
type state struct {
	config *Config
	cache  *importing.Cache
	// loadedBases is by Base.Version.
	loadedBases *lru.Cache[string, *LoadedBase]
	// watcher and fingerprints are nil unless the pairs are in a directory.
	watcher                    *pairfiles.Watcher
	fingerprints               *pairfiles.Fingerprints
	scanTrigger, changeTrigger chan struct{}
	startedScanCount           atomic.Uint64
	// saveMutex orders the writes of fingerprints.
	saveMutex    sync.Mutex
	blockerMeter progressMeter
	// reconcileWork starts and cancels work to match a view that is not published yet.
	reconcileWork func(next *view)

	// mutex orders the replacements of latest.
	mutex  sync.Mutex
	latest atomic.Pointer[view]
}

// view is the state of all styles at one time. It is immutable once it is published.
type view struct {
	config *Config
	// changed is closed when another view replaces this one.
	changed chan struct{}
	styles  map[string]*style
	// snapshot is nil before the first scan and while scanProblem is set.
	snapshot    *Snapshot
	scanProblem string
	// presence is nil before the first reading of a directory. It can be later than snapshot.
	presence *presence
	// isScanStalled is set while a scan is blocked, as by a network share that does not answer.
	isScanStalled bool
	// changedStyles is the set of styles in which a check after the scan has found a changed file.
	changedStyles map[string]bool
	// Uploads wait while finishedScanCount is below requiredScanCount.
	finishedScanCount, requiredScanCount uint64
	// blockingSketchCount is the number of sketches whose fingerprints any style awaits, and has been up to maxBlockingSketchCount.
	blockingSketchCount, maxBlockingSketchCount int
	blockerProgress                             Progress
	batch                                       batch
	// waiterCounts holds the number of calls that wait for a base, or, without a model's name, for a style's pairs.
	waiterCounts map[baseKey]int
}

type baseKey struct{ modelName, styleName string }

// style is the state of one style. It stays in the view when its files are gone, because its history does.
type style struct {
	name    string
	history *history
	// historyPairCount is the number of pairs of the history's latest revision.
	historyPairCount int
	// pairIndex is that of history, or nil if that is empty.
	pairIndex *pairIndex
	// minSamplePairCount enlarges a sample that had too few usable pairs. needsAllPairs removes its limit until the agent stops.
	minSamplePairCount int
	needsAllPairs      bool
	// isListed is whether the latest successful scan found the style. Before the first one, it is that of the earlier process.
	isListed bool
	// snapshot and its fingerprint are from the latest scan. snapshot is nil if that scan did not find the style.
	snapshot    StyleSnapshot
	fingerprint string
	assignment
	// imageSize is as in Status.
	imageSize int
	// revision is the result of the latest import, or nil.
	revision *revision
	// isVerified is set while the latest scan shows every file of revision unchanged.
	isVerified bool
	importing  activity
	// decodedScanNumber is that of the first scan after the latest decoding, or 0 if an import has started since.
	decodedScanNumber uint64
	// hasHashedPairs is set once this process has tried to make a provisional revision.
	hasHashedPairs bool
	// decodedContentSum is the contentSum at the start of that decoding.
	decodedContentSum uint64
	// fingerprinting is work of fingerprintKind. fingerprintedScanNumber is that of the first scan after it.
	fingerprinting          activity
	fingerprintKind         string
	fingerprintedScanNumber uint64
	// preparations is by model name.
	preparations map[string]*preparation
}

// revision is one import of a style. It is immutable.
type revision struct {
	number      uint64
	snapshot    StyleSnapshot
	fingerprint string
	index       *pairfiles.Index
	// defaultModel is the model at whose image size index was made.
	defaultModel string
	// isIntact is the set of this style's revisions whose pairs are all in this one.
	isIntact map[uint64]bool
	// entriesByID has one of the copies of each pair.
	entriesByID map[uint64]pairfiles.Entry
	importTime  time.Time
	// isComplete is set if the sample had every pair of the style.
	isComplete bool
	// isProvisional marks the history's latest revision, whose files have only been hashed. It serves the stored bases until the import.
	isProvisional bool
}

func (s *state) getView() *view { return s.latest.Load() }

// updateView publishes a copy of the view that update has changed.
func (s *state) updateView(update func(next *view)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.getView().cloneView()
	update(next)
	s.reconcileWork(next)
	close(s.latest.Swap(next).changed)
	lifecycle.SendTrigger(s.changeTrigger)
}

// waitUntil returns the first view for which condition is true.
func (s *state) waitUntil(ctx context.Context, condition func(*view) bool) (*view, error) {
	for {
		current := s.getView()
		if condition(current) {
			return current, nil
		}
		if err := lifecycle.WaitForTrigger(ctx, current.changed); err != nil {
			return current, err
		}
	}
}

// waitForWork is waitUntil, and meanwhile gives precedence to the work that key needs.
func (s *state) waitForWork(ctx context.Context, key baseKey, condition func(*view) bool) (*view, error) {
	if current := s.getView(); condition(current) {
		return current, nil
	}
	s.updateView(func(next *view) { next.waiterCounts[key]++ })
	defer s.updateView(func(next *view) {
		if next.waiterCounts[key]--; next.waiterCounts[key] == 0 {
			delete(next.waiterCounts, key)
		}
	})
	return s.waitUntil(ctx, condition)
}

// requestScan returns the number of a scan that starts after the call, and soon.
func (s *state) requestScan() (scanNumber uint64) {
	defer lifecycle.SendTrigger(s.scanTrigger)
	return s.startedScanCount.Load() + 1
}

// requireScan is requestScan, and makes uploads wait for that scan.
func (s *state) requireScan() (scanNumber uint64) {
	s.updateView(func(next *view) {
		scanNumber = s.requestScan()
		next.requiredScanCount = scanNumber
	})
	return scanNumber
}

func (s *state) waitForScan(ctx context.Context, scanNumber uint64) error {
	_, err := s.waitUntil(ctx, func(current *view) bool { return current.finishedScanCount >= scanNumber })
	return err
}

func (v *view) cloneView() *view {
	next := *v
	next.changed, next.styles, next.waiterCounts = make(chan struct{}), clonePointers(v.styles), map[baseKey]int{}
	maps.Copy(next.waiterCounts, v.waiterCounts)
	for _, target := range next.styles {
		target.preparations = clonePointers(target.preparations)
	}
	return &next
}

func clonePointers[T any](source map[string]*T) map[string]*T {
	clone := make(map[string]*T, len(source))
	for key, value := range source {
		clone[key] = new(*value)
	}
	return clone
}

// getSharing returns the present consent, which may be later than the view.
func (v *view) getSharing() *apiv1.Sharing { return v.config.Decisions.GetPolicy().Sharing }

// getListing returns nil unless the latest scan has read a directory.
func (v *view) getListing() *pairfiles.Listing { return cmp.Or(v.snapshot, &Snapshot{}).listing }

// findStyle returns an empty style if the view has none of that name.
func (v *view) findStyle(name string) *style {
	if target := v.styles[name]; target != nil {
		return target
	}
	return &style{name: name, history: &history{}, importing: newActivity(), fingerprinting: newActivity(), preparations: map[string]*preparation{}}
}

// getStyle is findStyle, and adds the style to a view that is not published yet.
func (v *view) getStyle(name string) *style {
	v.styles[name] = v.findStyle(name)
	return v.styles[name]
}

// listStyles returns the styles by name.
func (v *view) listStyles() []*style {
	return slices.SortedFunc(maps.Values(v.styles), func(first, second *style) int { return cmp.Compare(first.name, second.name) })
}

// findRevision returns nil unless the style is usable.
func (v *view) findRevision(styleName string) *revision {
	if target := v.findStyle(styleName); target.isUsable() {
		return target.revision
	}
	return nil
}

func (s *style) setHistory(content *history) {
	if s.history, s.historyPairCount = content, 0; len(content.changes) > 0 {
		s.pairIndex = content.indexPairs()
	}
	for _, paths := range content.listLatestPairs() {
		s.historyPairCount += len(paths)
	}
}

// isImported reports whether the style has a revision that training can read.
func (s *style) isImported() bool { return s.revision != nil && !s.revision.isProvisional }

// isUsable reports whether the style has a current revision with enough pairs.
func (s *style) isUsable() bool {
	return s.isVerified && s.revision.index.DistinctSketchCount >= dataset.MinPairCount
}

func (s *style) verifyRevision() {
	s.isVerified = s.snapshot != nil && s.revision != nil && s.snapshot.ContainsIndex(s.revision.index)
	if recorded := s.revision.getRecordedStyle(); recorded != nil { // It serves until the first import of this home's files.
		s.isVerified = s.snapshot != nil && recorded.isAssigned()
	}
}

// hasChanged reports whether the style's files need an import, or will once they are assigned.
func (s *style) hasChanged() bool {
	return s.snapshot != nil && (s.revision == nil || s.revision.fingerprint != s.fingerprint || len(s.sampleFiles) > 0 || s.awaitsOtherStyle)
}

func (s *style) isImportPending() bool { return s.hasChanged() && s.importing.problem == "" }
