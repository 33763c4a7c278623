package decisions

import (
	"context"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// pollInterval bounds how late an agent adopts a restriction from a home that is not connected to it.
const pollInterval = 5 * time.Second

// RunPollLoop requests a synchronization whenever hasAbsentHome returns true, until ctx ends. The owner can restrict in such a home, and the
// coordinator announces no commit.
func (l *Log) RunPollLoop(ctx context.Context, hasAbsentHome func() bool) {
	for clock.Sleep(ctx, pollInterval) == nil {
		if hasAbsentHome() && l.GetPolicy().IsSynchronized {
			l.RequestSynchronization()
		}
	}
}
