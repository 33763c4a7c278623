package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestRoundDoesNotWaitForOfflineMember(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b", "c")
	f.uploadDeltas(mix, "a", "b")
	require.Zero(t, f.getStatus(mix).Version)
	f.disconnectStudios("c")
	require.EqualValues(t, 1, f.getStatus(mix).Version)
	f.requireRoles(mix, running, expected, expected, optional)
}

func TestStalledStudioCostsOneDeadline(t *testing.T) {
	f := newFixture(t, 3, 1)
	mix := f.createMix("a", "b", "c")
	f.uploadDeltas(mix, "a", "b")
	f.advanceTime(roundTimeout)
	f.uploadDeltas(mix, "a", "b", "a", "b")
	status := f.getStatus(mix)
	require.Equal(t, []uint32{3, 0}, []uint32{status.Version, status.RefusedRoundCount})

	later := f.createMix("a", "b", "c")
	f.requireRoles(later, running, expected, expected, optional)
	f.uploadDeltas(mix, "c")
	f.advanceTime(state.TickInterval)
	f.requireRoles(later, running, expected, expected, expected)
}

func TestDeadlineAllowsForQueueUpToCap(t *testing.T) {
	f := newFixture(t, 100, 1)
	f.requireApplied(newSettings(&apiv1.Settings{MaxRoundDurationMs: 100_000}))
	queued, other := f.createMix("a", "b"), f.createMix("b", "c")
	f.uploadDeltas(queued, "a")
	for range 9 {
		f.advanceTime(10 * time.Second)
		f.uploadDeltas(other, "b", "c")
	}
	f.requireRoles(queued, running, delivered, expected)
	f.advanceTime(10 * time.Second)
	require.EqualValues(t, 1, f.getStatus(queued).RefusedRoundCount)
}

func TestWaitingMixRefusesOneRoundAndResumes(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	f.disconnectStudios("b")
	f.advanceTime(10 * roundTimeout)
	f.requireRoles(mix, waiting, standby, expected)
	status := f.getStatus(mix)
	require.True(t, status.Members[1].IsAwaited && status.Members[1].IsOffline)
	require.EqualValues(t, 1, status.RefusedRoundCount)

	f.connectStudio("b", 0)
	f.requireRoles(mix, running, expected, expected)
}

func TestClockJumpRefusesNoRound(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	f.applyTick(time.Hour)
	f.requireRoles(mix, running, expected, expected)
	require.Zero(t, f.getStatus(mix).RefusedRoundCount)
}

func TestCommitStallLeavesStudiosTimeToReconnect(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	f.applyTick(3 * time.Second)
	delete(f.backlogs, "b")
	f.advanceTime(9 * time.Second)
	f.requireRoles(mix, running, expected, expected)
}

func TestLossOfNodeLeavesItsStudiosTimeToReconnect(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	f.reportPresence("lost", "b")
	delete(f.backlogs, "b")
	f.advanceTime(9 * time.Second)
	f.requireRoles(mix, running, expected, expected)
	f.advanceTime(2 * time.Second)
	f.requireRoles(mix, waiting, standby, expected)
}

func TestCatchUpRoundCollectsMissingRows(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.disconnectStudios("d", "e")
	mix := f.createMix("a", "b", "c", "d", "e")
	f.uploadDeltas(mix, "a", "b", "c", "a", "b", "c")
	require.True(t, f.getStatus(mix).IsCatchUp)
	f.requireRoles(mix, waiting, noRole, noRole, noRole, expected, expected)
	f.requireRefused(f.newUpload("a", mix, 1), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
	f.requireRefused(f.newComplete(mix), apiv1.RefusalCode_REFUSAL_CODE_GENERATOR_OUTDATED)

	f.requireApplied(f.newUpload("d", mix, 4))
	f.requireRoles(mix, waiting, noRole, noRole, noRole, noRole, expected)
	f.requireApplied(f.newUpload("e", mix, 5))
	require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, f.requireApplied(f.newComplete(mix)).Mix.Status.State)
	weights := f.readWeights("a", mix)
	require.InDelta(t, 4, weights.GetRow(3)[0], 0.05)
	require.InDelta(t, 5, weights.GetRow(4)[0], 0.05)
}

func TestSkipKeepsQuorumAndFavorsLongestBacklog(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.connectStudio("b", 1000)
	f.connectStudio("c", 9000)
	mix := f.createMix("a", "b", "c")
	f.requireRefused(f.newSkip("b", mix), apiv1.RefusalCode_REFUSAL_CODE_SKIP_DENIED)
	f.requireApplied(f.newSkip("c", mix))
	f.requireRefused(f.newSkip("b", mix), apiv1.RefusalCode_REFUSAL_CODE_SKIP_DENIED)
	f.requireRoles(mix, running, expected, expected, skipped)
	f.uploadDeltas(mix, "a", "b")
	require.EqualValues(t, 1, f.getStatus(mix).Version)

	f.requireApplied(f.newSkip("c", mix))
	f.disconnectStudios("b")
	f.requireRoles(mix, running, expected, optional, expected)
	f.uploadDeltas(mix, "a", "c")
	f.connectStudio("b", 0)
	f.requireRefused(f.newSkip("c", mix), apiv1.RefusalCode_REFUSAL_CODE_SKIP_DENIED)
}

func TestClaimAdmitsOneSender(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	upload := f.newUpload("a", mix, 1)
	first, second := newClaim(upload, 1), newClaim(upload, 2)
	f.requireApplied(first)
	f.requireApplied(first)
	f.requireApplied(newRelease(second))
	f.requireRefused(second, apiv1.RefusalCode_REFUSAL_CODE_UPLOAD_IN_PROGRESS)
	f.requireApplied(newRelease(first))
	f.requireApplied(second)
	f.advanceTime(state.ClaimDuration)
	require.False(t, f.requireApplied(first).IsDelivered)

	f.requireApplied(upload)
	require.True(t, f.requireApplied(second).IsDelivered)
	f.requireRefused(newClaim(f.newUpload("a", mix, 2), 2), apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
}

func TestDeliveryAloneSendsNoNotification(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	for notifiedCount, studio := range []string{"a", "b"} {
		_, changes, err := f.machine.Apply(f.store, []*statepb.Command{f.newUpload(studio, mix, 1)})
		require.NoError(t, err)
		require.Len(t, changes.Mixes, notifiedCount)
	}
}

func TestHeartbeatWithoutBacklogKeepsTheReportedOne(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.connectStudio("a", 7000)
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_Presence{Presence: &statepb.Presence{
		Node: "other", Heartbeats: []*statepb.Heartbeat{{Studio: "a"}},
	}}})
	require.EqualValues(t, 7000, f.machine.GetStudio("a").BacklogMs)
}
