package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestWaitingRefreshesDoNotQueueAMixThatHasItsDeposits(t *testing.T) {
	f := newDepositFixture(t)
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: 2}))
	profile := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: 77}}}
	f.requireApplied(&statepb.Command{Studio: "b", Operation: &statepb.Command_SetProfile{SetProfile: profile}})
	f.disconnectStudios("b")
	for range 2 {
		refresh := f.newDepositMix("a", "b")
		refresh.GetCreateMix().IsRefresh = true
		require.Equal(t, waiting, f.requireApplied(refresh).Mix.Status.State)
	}
	mix := f.createDepositMix("a", "b")
	f.advanceTime(state.TickInterval)
	require.EqualValues(t, 1, f.getStatus(mix).Version)
}

func TestMixesThatAwaitALaterApprovalDoNotQueueAnApprovedOne(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(5))
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: 2}))
	for range 2 {
		f.requireApplied(newPause("b", f.createMix("a", "b"), "awaits approval"))
	}
	f.requireApplied(newSetSharing("b", &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}))
	mix := f.createMix("a", "b")
	f.requireApplied(newApprove("b", mix))
	f.advanceTime(state.TickInterval)
	require.Equal(t, running, f.getStatus(mix).State)
}

func TestDropTimeFollowsTheTimeoutAndAnOutage(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(5))
	mix := f.createMix("a", "b")
	f.requireApplied(newPause("b", mix, "paused"))
	getRemainingMs := func() int64 { return f.getStatus(mix).Members[1].DropUnixMs - f.tick.UnixMs }
	require.Equal(t, (72 * time.Hour).Milliseconds(), getRemainingMs())
	f.requireApplied(newSettings(&apiv1.Settings{AbsenceTimeoutMs: 600_000}))
	require.EqualValues(t, 600_000, getRemainingMs())
	f.applyTick(time.Hour)
	require.EqualValues(t, 600_000, getRemainingMs())
}
