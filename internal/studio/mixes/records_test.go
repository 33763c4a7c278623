package mixes

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestDropIsProgressThatMustBeDurableBeforeItIsShown(t *testing.T) {
	runner := newRunnerWithStore(t, "b")
	runner.config.OnChange = func(_, _ *storepb.MixRecord, _ bool) []*storepb.Event { return nil }
	for _, dropReason := range []string{"", "the requester finished without it"} {
		earlierCount := runner.progressWriteCount
		require.NoError(t, runner.saveRecordLocked(&storepb.MixRecord{Mix: &apiv1.Mix{
			Spec: &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}},
			Status: &apiv1.MixStatus{
				State: apiv1.MixState_MIX_STATE_WAITING, Members: []*apiv1.MemberStatus{{}, {DropReason: dropReason}},
			},
		}}))
		require.Greater(t, runner.progressWriteCount, earlierCount)
	}
}

func TestOutcomeKeepsTheDropThatARemovedStudioHasShown(t *testing.T) {
	failed := apiv1.MixState_MIX_STATE_FAILED
	held := &apiv1.MixStatus{State: failed, Version: 4, Members: []*apiv1.MemberStatus{{}, {DropReason: "left the consortium"}}}
	reported := &apiv1.MixStatus{State: failed, Version: 5, Reason: "recovered", Members: []*apiv1.MemberStatus{{}, {}}}
	merged := mergeFinalStatus(held, reported)
	require.Equal(t, "left the consortium", merged.GetMembers()[1].GetDropReason())
	require.Equal(t, "recovered", merged.GetReason())
	require.EqualValues(t, 5, merged.GetVersion())
	reported.State = apiv1.MixState_MIX_STATE_COMPLETE
	require.True(t, mergeFinalStatus(held, reported).GetMembers()[1].IsActive(), "the generator has this member's style")
}

func TestFailureKeepsTheApprovalAndTheRoundsThatARestoreHasLost(t *testing.T) {
	reported := &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_FAILED, Members: []*apiv1.MemberStatus{
		{ContributionCount: 2}, {NeedsApproval: true}, {NeedsApproval: true}, {NeedsApproval: true},
	}}
	held := &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_RUNNING, Version: 4, Members: []*apiv1.MemberStatus{
		{ContributionCount: 1}, {ContributionCount: 4, StyleRevision: 7}, {}, {NeedsApproval: true},
	}}
	members := mergeFinalStatus(held, reported).GetMembers()
	require.EqualValues(t, 2, members[0].GetContributionCount())
	for index := 1; index < len(members); index++ {
		require.EqualExportedValues(t, held.GetMembers()[index], members[index])
	}
}
