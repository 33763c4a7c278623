package partners

import (
	"context"
	"slices"
	"time"

	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// sweepInterval bounds how long a connected agent keeps a style that no mix may reuse.
const sweepInterval = 10 * time.Minute

// RequestSweep makes Run check the kept styles now.
func (l *Learner) RequestSweep() { lifecycle.SendTrigger(l.sweepTrigger) }

// Run deletes the kept styles that no later mix may reuse, until ctx ends.
func (l *Learner) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.sweepTrigger:
		case <-time.After(sweepInterval):
		}
		if err := l.sweepStyles(ctx); ctx.Err() == nil {
			l.logCacheError(err)
		}
	}
}

func (l *Learner) sweepStyles(ctx context.Context) error {
	var origins []uint64
	err := l.cache.removeFiles(func(kept *storepb.KeptStyle) bool {
		origins = append(origins, kept.GetOriginMix())
		isIntact, isKnown := l.config.AreSourcesIntact(kept.GetSources())
		return isKnown && !isIntact
	})
	if err != nil || len(origins) == 0 {
		return err
	}
	ended, err := l.config.Coordinator.ListEndedOrigins(ctx, slices.Compact(slices.Sorted(slices.Values(origins))))
	if len(ended) == 0 {
		return err
	}
	return l.cache.removeFiles(func(kept *storepb.KeptStyle) bool { return slices.Contains(ended, kept.GetOriginMix()) })
}

// DeleteStyles deletes all kept styles, after the studio has left the consortium.
func (l *Learner) DeleteStyles() error {
	return l.cache.removeFiles(func(*storepb.KeptStyle) bool { return true })
}
