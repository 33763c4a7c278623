package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func TestRecoveryInACopyLeavesTheCompleteHomeCurrent(t *testing.T) {
	t.Parallel()
	deletePair := func(home *Log) { home.deletePair('x') }
	addPair := func(home *Log) {
		waiting := buildAssignment(membershippb.Status_STATUS_WAITING, 'z').GetAssignments() // A scan does not repeat an unchanged style.
		requireNoError(home.Restrict(&policypb.Record{Membership: &membershippb.Change{Assignments: waiting}}))
		requireNoError(home.admitPairs('z'))
	}
	for name, test := range map[string]struct{ decide, scan func(*Log) }{
		"narrowing":   {decide: func(home *Log) { requireNoError(home.shareWith()) }},
		"hold":        {decide: func(home *Log) { requireNoError(home.Restrict(policy.BuildHold(true))) }},
		"offline use": {decide: func(home *Log) { requireNoError(home.SetOfflineUse(t.Context(), "owner", new(""), false)) }},
		"pause":       {decide: func(home *Log) { requireNoError(home.Restrict(home.GetPolicy().BuildPause())) }},
		"deletion":    {deletePair, deletePair},
		"addition":    {addPair, addPair},
	} {
		coordinator, complete := startSharingHome(t)
		copied := coordinator.openLog(complete.copyRecords())
		test.decide(complete)
		complete.requireConfirmation(t)
		expected := coordinator.point
		if copied.requireConfirmation(t); test.scan != nil {
			test.scan(copied)
			copied.requireConfirmation(t)
			require.NoError(t, copied.checkMixUpload(), name)
		}
		require.Same(t, expected, coordinator.point, name)
		complete.requireConfirmation(t)
		require.True(t, complete.GetPolicy().IsCurrent(), name)
	}
}

func TestAdoptedRestrictionUndoesNoLaterDecision(t *testing.T) {
	t.Parallel()
	coordinator, complete := startSharingHome(t)
	stale := coordinator.openLog(complete.copyRecords())
	require.NoError(t, complete.shareWith())
	require.NoError(t, complete.Restrict(complete.GetPolicy().BuildPause()))
	complete.requireConfirmation(t)
	require.NoError(t, stale.readPoint(t.Context())) // It stops before its report.
	require.True(t, stale.GetPolicy().IsPaused())
	require.NoError(t, complete.Restrict(complete.GetPolicy().BuildResume()))
	require.NoError(t, complete.shareWith("a"))
	stale.requireConfirmation(t)
	merged := coordinator.openLog(append(stale.copyRecords(), complete.copyRecords()...))
	merged.requireConfirmation(t)
	require.NoError(t, merged.checkMixUpload())
}

func TestAdoptedRestrictionReplacesOneThatARollbackHasLost(t *testing.T) {
	t.Parallel()
	coordinator, lost := startSharingHome(t)
	stale, backup := coordinator.openLog(lost.copyRecords()), coordinator.point
	require.NoError(t, lost.shareWith())
	lost.requireConfirmation(t)
	stale.requireConfirmation(t)
	coordinator.rollBack(backup)
	stale.requireConfirmation(t)
	require.False(t, coordinator.point.GetSharing().IsShared())
}

func TestJoinSharesAgainAfterAnUncommittedLeave(t *testing.T) {
	t.Parallel()
	for _, isStale := range []bool{false, true} {
		coordinator, home := startSharingHome(t)
		require.NoError(t, home.setStyleSharing(t, "", &apiv1.Sharing{Studios: []string{"a"}, RequiresApproval: true}))
		if home.requireConfirmation(t); isStale {
			coordinator.enrollKey([]string{"a"}, false)
			home = coordinator.joinLog("second", nil)
		}
		home.leaveConsortium()
		coordinator.enrollKey(partners, true)
		joined := coordinator.joinLog("third", home.copyRecords())
		joined.requireConfirmation(t)
		for _, sharing := range []*apiv1.Sharing{joined.GetPolicy().Sharing, coordinator.point.GetSharing()} {
			require.Equal(t, partners, sharing.GetStudios())
			require.True(t, sharing.GetRequiresApproval())
		}
	}
}
