package studio

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/lease"
)

// A worker has a slot only during a poll, and misses each task that is offered between two polls.
func TestWorkerPollOutlastsChangesThatLeaveTheBasesUnchanged(t *testing.T) {
	studio := startStudiosWithWorkerPort(t, nil)
	polling, startTime := studio.addWorker("desk"), time.Now()
	polling.startWorker()
	polling.waitUntilOnline()
	for range 200 {
		_ = studio.agent.compute.Styles.WaitForNewScan(studio.ctx)
		if slotCount := polling.getStatus().GetSlotCount(); time.Since(startTime) < lease.PollTimeout {
			require.EqualValues(t, 1, slotCount)
		}
	}
}
