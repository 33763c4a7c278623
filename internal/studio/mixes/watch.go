package mixes

import (
	"context"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// coalescingDelay postpones the report of a live mix's change. A version must be durable before it is shown, and by then the
// fsync of the round's upload has usually made it so, which saves a second one.
const coalescingDelay = 100 * time.Millisecond

// Watcher is a subscription to changes of mixes. It holds the numbers of changed mixes and no states, so a slow
// reader costs little.
type Watcher struct {
	runner *Runner
	// mix is the watched mix, or 0 for all of the studio's own.
	mix     uint64
	changed map[uint64]struct{}
	// trigger follows any change, and endTrigger a change of a mix that is not live.
	trigger, endTrigger chan struct{}
}

func (r *Runner) notifyWatchersLocked(spec *apiv1.MixSpec) {
	for stream := range r.watchers {
		if stream.mix == spec.GetNumber() || (stream.mix == 0 && r.isRequester(spec)) {
			stream.changed[spec.GetNumber()] = struct{}{}
			lifecycle.SendTrigger(stream.trigger)
			if r.liveMixes[spec.GetNumber()] == nil {
				lifecycle.SendTrigger(stream.endTrigger)
			}
		}
	}
}

// WatchMixes subscribes to one mix, or with 0 to all of the studio's own. The caller must call Close.
func (r *Runner) WatchMixes(mix uint64) *Watcher {
	watcher := &Watcher{
		runner: r, mix: mix, changed: map[uint64]struct{}{},
		trigger: make(chan struct{}, 1), endTrigger: make(chan struct{}, 1),
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.watchers[watcher] = struct{}{}
	return watcher
}

// WaitForChanges returns the numbers of the mixes that have changed since the previous call, in ascending order.
func (w *Watcher) WaitForChanges(ctx context.Context) ([]uint64, error) {
	if err := lifecycle.WaitForTrigger(ctx, w.trigger); err != nil {
		return nil, err
	}
	select {
	case <-w.endTrigger:
	case <-ctx.Done():
	case <-time.After(coalescingDelay):
	}
	w.runner.mutex.Lock()
	defer w.runner.mutex.Unlock()
	defer clear(w.changed)
	return slices.Sorted(maps.Keys(w.changed)), nil
}

// Close ends the subscription.
func (w *Watcher) Close() {
	w.runner.mutex.Lock()
	defer w.runner.mutex.Unlock()
	delete(w.runner.watchers, w)
}
