package events

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestReportedEventOutlastsAnImmediatePowerLoss(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	agent.detector.ReportEvent("holder_revoked", "")
	agent.cutPower()
	require.Equal(t, []string{"holder_revoked"}, detectKinds(agent, 0, Condition{}))
}

func TestHangingRetryDelaysNoNewEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := openTestAgent(t, "a", t.TempDir())
		hook, err := agent.log.OpenHook("mail", nil, nil)
		require.NoError(t, err)
		deliveryTimes := make(chan time.Time, 1)
		hook.deliverEvent = func(ctx context.Context, event *apiv1.StudioEvent) error {
			if event.GetMessage() == "hangs" {
				_ = clock.Sleep(ctx, hookTimeout)
				return os.ErrDeadlineExceeded
			}
			deliveryTimes <- time.Now()
			return nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- hook.Run(ctx) }()
		agent.appendProblems(1, "hangs")
		time.Sleep(hookTimeout + 2*minRetryDelay)
		eventTime := time.Now()
		agent.appendProblems(1, "")
		delay := (<-deliveryTimes).Sub(eventTime)
		cancel()
		require.NoError(t, <-result)
		require.Zero(t, delay)
	})
}

func TestFollowerGetsEveryEventOfABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := openTestAgent(t, "a", t.TempDir())
		require.NoError(t, agent.store.PutHookState(&storepb.HookState{IsDisabled: true}))
		agent.log.KeepNextEvents()
		agent.appendProblems(MaxEventCount+10, "")
		agent.appendProblems(MaxEventCount, "")
		require.Len(t, agent.listNewEvents(), 2*MaxEventCount+10)

		time.Sleep(followerTimeout + time.Second)
		agent.appendProblems(1, "")
		agent.lastSequence = 0
		require.Len(t, agent.listNewEvents(), MaxEventCount)
		response, err := agent.log.ListEvents(t.Context(), 5)
		require.NoError(t, err)
		require.Equal(t, response.GetEvents()[0].GetSequence()-1, response.GetPrunedSequence())
	})
}
