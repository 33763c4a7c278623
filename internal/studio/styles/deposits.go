package styles

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// ClassifySources is CheckSourcesOnDisk for the latest scan, without any wait. Neither result is set while a scan or an import has yet to
// show which pairs exist. A pair with a changed file counts as edited before its decoding, which can wait for the active hours.
func (g *uploadGuard) ClassifySources(styleName string, sources []*apiv1.PairSource) (isValid, isInvalid bool) {
	current := g.getView()
	if slices.ContainsFunc(sources, func(source *apiv1.PairSource) bool { return current.findStyle(source.GetStyle()).hasChangedPair() }) {
		return false, true
	}
	result := current.validateUpload(styleName, sources)
	return result == sourcesValid, result == sourcesInvalid
}

// hasChangedPair reports whether a pair of the last import has a file that has yet to be decoded.
func (s *style) hasChangedPair() bool {
	if len(s.undecodedPaths) == 0 {
		return false
	}
	for _, photoPaths := range s.history.listLatestPairs() {
		if slices.ContainsFunc(photoPaths, func(photoPath string) bool { return s.undecodedPaths[photoPath] }) {
			return true
		}
	}
	return false
}

// RequireBase starts the one-time training of a model if the style has no valid base, and gives it and its updates precedence until
// ctx ends.
func (p *preparer) RequireBase(ctx context.Context, modelName, styleName string) {
	_, _ = p.waitForWork(ctx, baseKey{modelName, styleName}, func(*view) bool { return false })
}

// FollowChanges scans soon after the watcher or a directory shows a change, whenever isNeeded is true, until ctx ends. The periodic
// scan of a large data set would leave a deposit usable for half a minute after one of its pairs was deleted.
func (g *uploadGuard) FollowChanges(ctx context.Context, isNeeded func() bool) {
	// Files that keep changing cause scans in at most a tenth of the time.
	const minInterval, intervalFactor = 250 * time.Millisecond, 10
	for interval := minInterval; clock.Sleep(ctx, interval) == nil; {
		startTime := time.Now()
		if isNeeded() {
			_ = g.waitForCurrentScan(ctx) // It fails only when ctx ends.
		}
		interval = max(minInterval, min(g.config.MaxScanInterval, intervalFactor*time.Since(startTime)))
	}
}
