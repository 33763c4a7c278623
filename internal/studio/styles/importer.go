package styles

import (
	"context"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// importer decodes a style's new files, so that a scan can assign their pairs, and then makes a revision of the assigned pairs.
type importer struct{ *state }

func getFingerprintPath(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), "fingerprints-v1")
}

// readFingerprints returns an empty cache if the file is unusable.
func readFingerprints(home string) *dataset.Fingerprints {
	encoded, _ := blobfile.Read(getFingerprintPath(home))
	return dataset.DecodeFingerprints(encoded)
}

func (i importer) reconcileImports(next *view) {
	for _, target := range next.listStyles() {
		isAwaited := false
		for key := range next.waiterCounts {
			isAwaited = isAwaited || key.styleName == target.name ||
				(target.hasUndecodedSketch && next.findStyle(key.styleName).pendingPairCount > 0 && policy.IsWider(next.getSharing(), key.styleName, target.name))
		}
		target.importing.isAwaited.Store(isAwaited)
		i.reconcileImport(next, target)
	}
}

// reconcileImport imports a style whose files have changed or could not all be read.
func (i importer) reconcileImport(next *view, target *style) {
	isImported := target.snapshot != nil && !target.hasChanged()
	if isImported && target.revision.index.ReadErrorCount == 0 {
		target.importing.problem = "" // The files that an import could not read are back unchanged.
	}
	if next.finishedScanCount >= target.decodedScanNumber && !target.hasUndecodedFile {
		target.decodedScanNumber = 0
	}
	switch {
	case target.snapshot == nil || !target.importing.canStart() || next.finishedScanCount < target.decodedScanNumber:
	case target.hasUndecodedFile && (target.decodedScanNumber == 0 || target.awaitsOtherStyle || target.snapshot.GetPairCount() == 0):
		// Decoding and importing alternate, so that continuous additions do not postpone the import.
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

func (i importer) startDecoding(target *style) {
	name, listed, meter := target.name, target.listed, target.importing.meter
	i.startImportActivity(target, func(ctx context.Context) error {
		options := i.buildLoadOptions(i.measureStyle(name, listed).ImageSize, meter, StageImport)
		// More widely shared styles wait only for the sketches.
		err := listed.DecodeNewFiles(ctx, i.fingerprints, options, func() { i.requestScan() })
		_ = blobfile.WriteUnsynced(getFingerprintPath(i.config.Home), i.fingerprints.Encode()) // Its loss costs only time.
		return err
	}, func(target *style) { target.decodedScanNumber = i.requestScan() })
}

func (i importer) startImport(target *style, unreadablePaths map[string]dataset.Problem) {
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
		if target.revision == nil || target.revision.number != imported.number {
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

// importRevision returns the revision of source.snapshot, and the history that ends with it once that is durable.
func (i importer) importRevision(ctx context.Context, source *style) (*revision, *history, error) {
	selected := i.measureStyle(source.name, source.snapshot) // A partner may request a mix during the import.
	index, err := source.snapshot.Import(ctx, i.buildLoadOptions(selected.ImageSize, source.importing.meter, StageImport))
	if err == nil {
		err = checkPairsReadable(source.history, index.UnreadablePaths)
	}
	if err != nil {
		return nil, nil, err
	}
	if measured := i.measureStyle(source.name, source.snapshot); measured.ImageSize > selected.ImageSize {
		return i.importRevision(ctx, source) // The files were unreadable at the first measurement.
	}
	findPredecessor := i.config.Decisions.GetPolicy().Membership.NewPredecessorFinder()
	extended := source.history.addRevision(index.Entries, findPredecessor)
	imported := &revision{
		number: ComputeRevision(dataset.ListIDs(index.Entries)), snapshot: source.snapshot, fingerprint: source.fingerprint, index: index,
		defaultModel: selected.GetName(), isIntact: extended.listIntactRevisions(), entriesByID: map[uint64]dataset.Entry{}, importTime: time.Now(),
	}
	for _, entry := range index.Entries {
		imported.entriesByID[entry.ID] = entry
	}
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
func checkPairsReadable(previous *history, unreadablePaths map[string]dataset.Problem) error {
	if len(unreadablePaths) == 0 {
		return nil
	}
	var first *dataset.Problem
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
