package styles

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// ClassifySources is CheckSourcesOnDisk for the latest scan, without any wait. isInvalid is also set if the agent cannot show that every pair
// of sources is unchanged. Neither result is set while those pairs only await an import, or their file system is unmounted.
func (g *uploadGuard) ClassifySources(styleName string, sources []*apiv1.PairSource) (isValid, isInvalid bool) {
	current := g.getView()
	if slices.ContainsFunc(sources, func(source *apiv1.PairSource) bool {
		index := current.findStyle(source.GetStyle()).pairIndex
		return current.presence != nil && (index == nil || !index.isIntact[source.GetRevision()] || current.getPairStatus(source.GetStyle()) == pairsMissing)
	}) {
		return false, true
	}
	result := current.validateUpload(styleName, sources)
	return result == sourcesValid, result == sourcesInvalid
}

// ListUncheckedStyles returns the styles whose latest revision has a pair that is deleted, edited, moved or unreadable.
func (g *uploadGuard) ListUncheckedStyles() (names []string) {
	current := g.getView()
	for _, target := range current.listStyles() {
		if current.getPairStatus(target.name) == pairsMissing {
			names = append(names, target.name)
		}
	}
	return names
}

// RequireBase starts the one-time training of a model if the style has no valid base, and gives it and its updates precedence until
// ctx ends.
func (p *preparer) RequireBase(ctx context.Context, modelName, styleName string) {
	_, _ = p.waitForWork(ctx, baseKey{modelName, styleName}, func(*view) bool { return false })
}

// FollowChanges scans soon after the watcher or a directory shows a change, whenever isNeeded is true, until ctx ends. The periodic
// scan of a large data set would leave a deposit usable for half a minute after one of its pairs was deleted.
func (g *uploadGuard) FollowChanges(ctx context.Context, isNeeded func() bool) {
	var pacer checkPacer
	for interval := minCheckInterval; clock.Sleep(ctx, interval) == nil; {
		startTime := time.Now()
		if isNeeded() {
			_ = g.waitForCurrentScan(ctx) // It fails only when ctx ends.
		}
		interval = pacer.computeInterval(time.Since(startTime), g.config.MaxScanInterval)
	}
}

const minCheckInterval = 250 * time.Millisecond

// checkPacer keeps the scans of files that keep changing to a tenth of the time, and delays none of the first few.
type checkPacer struct {
	// owedDuration is the idle time that the checks so far require, less that of the intervals.
	owedDuration time.Duration
}

// computeInterval returns the time that follows a check of checkDuration.
func (p *checkPacer) computeInterval(checkDuration, maxInterval time.Duration) time.Duration {
	const intervalFactor, maxOwedDuration = 10, 15 * time.Second
	p.owedDuration += min(maxInterval, intervalFactor*checkDuration)
	interval := max(minCheckInterval, p.owedDuration-maxOwedDuration)
	p.owedDuration = max(0, p.owedDuration-interval)
	return interval
}
