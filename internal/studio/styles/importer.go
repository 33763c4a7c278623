package styles

import (
	"context"
	"fmt"
	"maps"
	"path"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

// importer decodes the new files of a style's sample, so that a scan can assign their pairs, and then makes a revision of the assigned pairs.
type importer struct{ *state }

func (i importer) reconcileImports(next *view) {
	first := next.findFirstStyle()
	for _, target := range next.listStyles() {
		// The import of a decoded sample is short, and lets the style's first training run beside the decoding of others.
		isDecoded := !target.isImported() && len(target.sampleFiles) == 0 && target.decodedContentSum != 0
		isAwaited := target == first || isDecoded || next.isStyleAwaited(target.name) ||
			(len(target.sampleFiles) > 0 && target.sampleFiles[0].MayBeSketch() && next.blocksWaiter(target))
		target.importing.isAwaited.Store(isAwaited)
		i.reconcileImport(next, target)
	}
}

func (v *view) isStyleAwaited(name string) bool {
	for key := range v.waiterCounts {
		if key.styleName == name {
			return true
		}
	}
	return false
}

// findFirstStyle returns the style whose import precedes the others in a new studio, so that its training runs beside them. It returns
// nil if a call waits for a style, or one has been imported.
func (v *view) findFirstStyle() (first *style) {
	if len(v.waiterCounts) > 0 {
		return nil
	}
	for _, target := range v.listStyles() {
		if target.historyPairCount >= dataset.MinPairCount {
			return nil
		} else if target.expectsTraining() && (first == nil || v.isTrainedEarlier("", target, first)) {
			first = target
		}
	}
	return first
}

// reconcileImport imports a style whose files have changed or could not all be read.
func (i importer) reconcileImport(next *view, target *style) {
	isImported := target.snapshot != nil && !target.hasChanged()
	if isImported && target.revision.index.ReadErrorCount == 0 {
		target.importing.problem = "" // The files that an import could not read are back unchanged.
	}
	// A scan that started during the decoding may already have found all of its results.
	if len(target.sampleFiles) == 0 && (next.finishedScanCount >= target.decodedScanNumber || target.sampleLimit >= next.getSampleLimit(target)) {
		target.decodedScanNumber = 0
	}
	switch {
	case target.snapshot == nil || !target.importing.canStart() || next.finishedScanCount < target.decodedScanNumber:
	case len(target.sampleFiles) > 0 && target.revision == nil && target.historyPairCount >= dataset.MinPairCount && !target.hasHashedPairs:
		i.startHashing(target)
	case len(target.sampleFiles) > 0 && (target.decodedScanNumber == 0 || target.awaitsOtherStyle || target.snapshot.GetPairCount() == 0 ||
		(target.unsampledPairCount > 0 && target.contentSum == target.decodedContentSum && !target.hasReadError)):
		// Decoding and importing alternate, so that continuous additions do not postpone the import. A sample first replaces its held pairs.
		i.startDecoding(target)
	case target.awaitsOtherStyle || target.isInvalid:
	case !isImported || (target.revision.index.ReadErrorCount > 0 && time.Since(target.revision.importTime) >= i.config.MaxScanInterval):
		i.startImport(target, next.snapshot.unreadablePaths)
	}
}

func (i importer) startImportActivity(target *style, work func(context.Context) error, finish func(*style)) {
	name := target.name
	i.startActivity(&target.importing, StageImport, apiv1.TaskImport, work, func(next *view, hasSucceeded bool) *activity {
		if hasSucceeded {
			finish(next.styles[name])
		}
		return &next.styles[name].importing
	})
}

// startHashing confirms the history's latest revision without decoding, for a home that has bases but no caches: an upgraded or a
// restored one, or a standby.
func (i importer) startHashing(target *style) {
	source := *target
	var confirmed *revision
	i.startImportActivity(target, func(ctx context.Context) error {
		defer i.saveFingerprints()
		selected, latestPairs := i.measureStyle(source.name, source.listed), source.history.listLatestPairs()
		index, err := source.listed.HashPairs(ctx, func(id uint64) bool { return latestPairs[id] != nil },
			i.buildLoadOptions(selected.ImageSize, source.importing.meter, StageImport))
		if err == nil && ComputeRevision(pairfiles.ListIDs(index.Entries)) == source.history.getLatestChange().Revision {
			index.DistinctSketchCount = len(latestPairs) // A training counts them again.
			confirmed = newRevision(source.listed, index, source.history, selected.GetName())
			confirmed.isProvisional = true
		}
		return err
	}, func(target *style) {
		target.revision, target.hasHashedPairs = confirmed, true
		target.verifyRevision()
	})
}

// newRevision takes the history that ends with index.
func newRevision(snapshot StyleSnapshot, index *pairfiles.Index, content *history, defaultModel string) *revision {
	created := &revision{
		number: ComputeRevision(pairfiles.ListIDs(index.Entries)), snapshot: snapshot, index: index, defaultModel: defaultModel,
		isIntact: content.listIntactRevisions(), entriesByID: map[uint64]pairfiles.Entry{}, importTime: time.Now(),
	}
	for _, entry := range index.Entries {
		created.entriesByID[entry.ID] = entry
	}
	return created
}

func (i importer) startDecoding(target *style) {
	name, listed, files, meter := target.name, target.listed, target.sampleFiles, target.importing.meter
	target.decodedContentSum = target.contentSum
	i.startImportActivity(target, func(ctx context.Context) error {
		return i.decodeFiles(ctx, listed, files, i.buildLoadOptions(i.measureStyle(name, listed).ImageSize, meter, StageImport))
	}, func(target *style) { target.decodedScanNumber = i.requestScan() })
}

func (i importer) startImport(target *style, unreadablePaths map[string]pairfiles.Problem) {
	target.decodedScanNumber = 0
	source := *target
	var imported *revision
	var extended *history
	i.startImportActivity(target, func(ctx context.Context) (err error) {
		if err = checkPairsReadable(source.history, unreadablePaths); err == nil {
			imported, extended, err = i.importRevision(ctx, &source)
		}
		return err
	}, func(target *style) {
		if imported == nil {
			target.minSamplePairCount, target.decodedScanNumber = 2*source.sampleLimit, i.requestScan()
			return
		}
		if !target.isImported() || target.revision.number != imported.number {
			i.config.Logger.Info("data set loaded", "style", target.name, "revision", imported.number,
				"pair_count", len(imported.index.Entries), "problem_count", len(imported.index.Problems))
			if problem := checkSketchCount(imported.index.DistinctSketchCount); problem != nil {
				i.config.Logger.Error("training is paused", "style", target.name, "reason", problem)
			}
		}
		target.revision = imported
		target.setHistory(extended)
		target.verifyRevision()
	})
}

// importRevision returns the revision of source.snapshot, and the history that ends with it once that is durable. It returns neither if
// the sample must grow, because most of its pairs are skipped or repeat a sketch.
func (i importer) importRevision(ctx context.Context, source *style) (*revision, *history, error) {
	selected := i.measureStyle(source.name, source.snapshot) // A partner may request a mix during the import.
	index, err := source.snapshot.Import(ctx, i.buildLoadOptions(selected.ImageSize, source.importing.meter, StageImport))
	if err == nil {
		err = checkPairsReadable(source.history, index.UnreadablePaths)
	}
	if source.unsampledPairCount > source.sparePairCount {
		i.saveFingerprints() // The import has hashed the retained pairs.
	}
	if err != nil || (source.unsampledPairCount > 0 && index.SidesProblem == "" &&
		index.DistinctSketchCount < max(dataset.MinPairCount, i.config.countSamplePairs(selected.ImageSize)/2)) {
		return nil, nil, err
	}
	if measured := i.measureStyle(source.name, source.snapshot); measured.ImageSize > selected.ImageSize {
		return i.importRevision(ctx, source) // The files were unreadable at the first measurement.
	}
	findPredecessor := i.config.Decisions.GetPolicy().Membership.NewPredecessorFinder()
	extended := source.history.addRevision(index.Entries, findPredecessor)
	imported := newRevision(source.snapshot, index, extended, selected.GetName())
	imported.fingerprint, imported.isComplete = source.fingerprint, source.unsampledPairCount == 0
	if extended == source.history {
		return imported, extended, nil
	}
	if len(index.Entries) > 0 && len(extended.getLatestChange().Removed) > 0 {
		// The default model's base is replaced by the training that follows. Until then, the pairs may still return.
		retainedModel := imported.defaultModel
		if index.DistinctSketchCount < dataset.MinPairCount {
			retainedModel = "" // No training follows.
		}
		if err := i.config.removeBases(source.name, retainedModel); err != nil {
			return nil, nil, err
		}
	}
	return imported, extended, extended.storeLatestChange(i.config.Records, source.name)
}

// checkPairsReadable fails if a pair of the last import is at or below one of unreadablePaths. It would otherwise count as deleted,
// and mixes would go on without it.
func checkPairsReadable(previous *history, unreadablePaths map[string]pairfiles.Problem) error {
	if len(unreadablePaths) == 0 {
		return nil
	}
	var first *pairfiles.Problem
	for photoPaths := range maps.Values(previous.listLatestPairs()) {
		for name := photoPaths[0]; name != "."; name = path.Dir(name) {
			if problem, isUnreadable := unreadablePaths[name]; isUnreadable && (first == nil || problem.Path < first.Path) {
				first = &problem
			}
		}
	}
	if first == nil {
		return nil
	}
	return fmt.Errorf("%q had pairs and cannot be read: %s; restore or remove it", first.Path, first.Reason)
}

func checkSketchCount(distinctCount int) error {
	if distinctCount >= dataset.MinPairCount {
		return nil
	}
	return fmt.Errorf("the data set has %d distinct sketches, and the agent uploads nothing from fewer than %d",
		distinctCount, dataset.MinPairCount)
}
