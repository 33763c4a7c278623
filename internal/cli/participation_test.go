package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestStudioHasNotLeftAMixThatEndedBeforeItsVeto(t *testing.T) {
	member := &apiv1.MemberStatus{ContributionCount: 3}
	status := &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_RUNNING, Members: []*apiv1.MemberStatus{{}, member}}
	spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}}
	mix := &apiv1.LocalMix{Mix: &apiv1.Mix{Spec: spec, Status: status}, IsVetoed: true}
	require.Equal(t, "left after 3 rounds", describeParticipation(mix, "b"))
	status.State = apiv1.MixState_MIX_STATE_COMPLETE
	require.Equal(t, "3 rounds, ended before the veto", describeParticipation(mix, "b"))
	status.State, member.DropReason = apiv1.MixState_MIX_STATE_FAILED, "its owner vetoed the mix"
	require.Equal(t, "left after 3 rounds", describeParticipation(mix, "b"))
}

func TestReuseIsAttributedToTheMixAndNotToTheDeposit(t *testing.T) {
	mix := &apiv1.LocalMix{Mix: &apiv1.Mix{Usage: &apiv1.MixUsage{ReuseCount: 1, ReusingMixes: []uint64{2}}}}
	require.Equal(t, "deposit used, and a generator of this mix reused in mix 2", describeDepositUse(mix, &apiv1.MemberStatus{}))
	mix.Mix.Usage = &apiv1.MixUsage{ReuseCount: 2, ReusingMixes: []uint64{2, 5}}
	require.Contains(t, describeDepositUse(mix, &apiv1.MemberStatus{}), "reused in mix 2, 5")
}

func TestMixOfDepositsShowsAnApprovalAndNoRounds(t *testing.T) {
	member := &apiv1.MemberStatus{ContributionCount: 1}
	status := &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_WAITING, Members: []*apiv1.MemberStatus{{}, member}}
	spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{UsesDeposits: true, Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}}
	mix := &apiv1.LocalMix{Mix: &apiv1.Mix{Spec: spec, Status: status}, NeedsApproval: true}
	require.Equal(t, "deposit used, and its replacement needs your approval", describeParticipation(mix, "b"))
	member.ContributionCount, mix.IsVetoed = 0, true
	require.Equal(t, "left, no deposit used", describeParticipation(mix, "b"))
}
