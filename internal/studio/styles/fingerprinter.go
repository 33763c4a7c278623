package styles

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
)

// fingerprintSaveInterval bounds the decoding that a crash loses.
const fingerprintSaveInterval = time.Minute

// fingerprinter decodes the files that training does not read and membership needs. It keeps no pixels.
type fingerprinter struct{ *state }

func getFingerprintPath(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), "fingerprints-v1")
}

// readFingerprints returns an empty cache if the file is unusable.
func readFingerprints(home string) *pairfiles.Fingerprints {
	encoded, _ := blobfile.Read(getFingerprintPath(home))
	fingerprints := pairfiles.DecodeFingerprints(encoded)
	fingerprints.DiscardIncompleteDecodings()
	return fingerprints
}

func (s *state) saveFingerprints() {
	if s.fingerprints != nil {
		s.saveMutex.Lock()
		defer s.saveMutex.Unlock()
		_ = blobfile.WriteUnsynced(getFingerprintPath(s.config.Home), s.fingerprints.Encode()) // Its loss costs only time.
	}
}

// decodeFiles requests a scan after the last sketch, because more widely shared styles wait only for the sketches.
func (s *state) decodeFiles(ctx context.Context, listed *pairfiles.Style, files []pairfiles.PendingFile, options pairfiles.LoadOptions) error {
	defer s.saveFingerprints()
	var sketchCount, savedIntervalCount atomic.Int64
	sketchCount.Store(int64(len(listSketches(files))))
	startTime := time.Now()
	return listed.DecodeFiles(ctx, files, s.fingerprints, options, func(file pairfiles.PendingFile) {
		if file.MayBeSketch() && sketchCount.Add(-1) == 0 {
			s.requestScan()
		}
		if count := int64(time.Since(startTime) / fingerprintSaveInterval); savedIntervalCount.Swap(count) < count {
			s.saveFingerprints()
		}
	})
}

// blocksStyle reports whether the uploads of a style, and the admission of its pairs, wait for sketches of blocker.
func (v *view) blocksStyle(blocker *style, styleName string) bool {
	if blocker.unknownSketchCount == 0 {
		return false
	}
	current := v.config.Decisions.GetPolicy()
	own := current.GetConsent(styleName)
	return (blocker.hasUnknownHeldSketch && own.IsShared()) || own.IsWiderThan(current.GetConsent(blocker.name))
}

// isBlocked reports whether a style waits for the fingerprints of any sketch.
func (v *view) isBlocked(styleName string) bool {
	for _, blocker := range v.styles {
		if v.blocksStyle(blocker, styleName) {
			return true
		}
	}
	return false
}

func (v *view) blocksAnyStyle(blocker *style) bool {
	for _, other := range v.styles {
		if other.countProposedPairs() > 0 && v.blocksStyle(blocker, other.name) {
			return true
		}
	}
	return false
}

// blocksWaiter reports whether a call waits for a style that waits for sketches of blocker.
func (v *view) blocksWaiter(blocker *style) bool {
	for key := range v.waiterCounts {
		if v.blocksStyle(blocker, key.styleName) {
			return true
		}
	}
	return false
}

// measureBlockers follows the sketches for which any style waits.
func (f fingerprinter) measureBlockers(next *view) {
	unknownCount := 0
	for _, target := range next.styles {
		if next.blocksAnyStyle(target) {
			unknownCount += target.unknownSketchCount
		}
	}
	if unknownCount == 0 {
		next.maxBlockingSketchCount = 0
		f.blockerMeter.resetProgress(StageFingerprint)
	} else if unknownCount != next.blockingSketchCount {
		next.maxBlockingSketchCount = max(next.maxBlockingSketchCount, unknownCount)
		f.blockerMeter.reportProgress(StageFingerprint, 1-float64(unknownCount)/float64(next.maxBlockingSketchCount))
	}
	next.blockingSketchCount, next.blockerProgress = unknownCount, f.blockerMeter.getProgress()
}

// reconcileFingerprints gives the sketches for which a style waits the precedence of an import. All other files take idle slots.
func (f fingerprinter) reconcileFingerprints(next *view) {
	f.measureBlockers(next)
	for _, target := range next.listStyles() {
		kind := apiv1.TaskFingerprint
		if len(target.otherFiles) > 0 && target.otherFiles[0].MayBeSketch() && next.blocksAnyStyle(target) {
			kind = apiv1.TaskImport
		}
		target.fingerprinting.isAwaited.Store(kind == apiv1.TaskImport && next.blocksWaiter(target))
		switch {
		case target.fingerprinting.cancel != nil:
			if kind != target.fingerprintKind || len(target.otherFiles) == 0 {
				target.fingerprinting.cancel()
			}
		case len(target.otherFiles) == 0:
			target.fingerprinting.problem = ""
		case target.fingerprinting.canStart() && next.finishedScanCount >= target.fingerprintedScanNumber:
			f.startFingerprinting(target, kind)
		}
	}
}

func (f fingerprinter) startFingerprinting(target *style, kind string) {
	name, listed, files, meter := target.name, target.listed, target.otherFiles, target.fingerprinting.meter
	if target.fingerprintKind = kind; kind == apiv1.TaskImport {
		files = listSketches(files)
	}
	f.startActivity(&target.fingerprinting, StageFingerprint, kind, func(ctx context.Context) error {
		options := f.buildLoadOptions(f.measureStyle(name, listed).ImageSize, meter, StageFingerprint)
		options.Cache = nil
		return f.decodeFiles(ctx, listed, files, options)
	}, func(next *view, _ bool) *activity {
		next.styles[name].fingerprintedScanNumber = f.requestScan()
		return &next.styles[name].fingerprinting
	})
}
