package external

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
)

// measureLoss returns how long a trainer that is silent after act keeps its task beside an idle one.
func (f *fixture) measureLoss(act func(*apiv1.Lease)) time.Duration {
	leases, result := f.startPoll(false), make(chan error)
	go func() {
		_, err := f.runTask(f.t.Context(), lease.Task{Queue: f.getHolder().Queue})
		result <- err
	}()
	granted, startTime := <-leases, time.Now()
	act(granted)
	for idle := f.startPoll(false); ; idle = f.startPoll(false) {
		select {
		case err := <-result:
			require.ErrorIs(f.t, err, lease.ErrLost)
			duration := time.Since(startTime)
			<-idle
			return duration
		case <-idle:
		}
	}
}

func TestOnlyARecentSilenceExtendsTheAllowedOne(t *testing.T) {
	testWithTrainer(t, func(t *testing.T, f *fixture) {
		f.layout.GetManifest().RoundTimeoutMs = uint64(time.Hour.Milliseconds())
		requireSilence := func(expected time.Duration) {
			require.InDelta(t, expected.Seconds(), f.measureLoss(func(*apiv1.Lease) {}).Seconds(), lease.HeartbeatInterval.Seconds())
		}
		for range 5 {
			f.measureLoss(f.disconnectTrainer)
		}
		requireSilence(lease.HeartbeatTimeout)
		requireSilence(2 * lease.HeartbeatTimeout)
		requireSilence(4 * lease.HeartbeatTimeout)
		time.Sleep(2 * silenceMemoryDuration)
		requireSilence(lease.HeartbeatTimeout)
	})
}
