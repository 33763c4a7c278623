package localapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestWaitingMixResumesByItselfOnlyIfNoOwnerIsNeeded(t *testing.T) {
	explainWait := func(member *apiv1.MemberStatus) string {
		member.IsAwaited = true
		return explainState(&apiv1.Mix{
			Spec:   &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "b"}}}},
			Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_WAITING, Members: []*apiv1.MemberStatus{member}},
		})
	}
	require.Contains(t, explainWait(&apiv1.MemberStatus{IsOffline: true}), "by itself")
	require.Contains(t, explainWait(&apiv1.MemberStatus{PauseReason: "it is preparing its data set"}), "It resumes by itself.")
	for _, member := range []*apiv1.MemberStatus{{NeedsApproval: true}, {IsStalled: true}, {PauseReason: "its training fails"}} {
		require.NotContains(t, explainWait(member), "by itself")
	}
}

func TestDeadlinesAreGroupedAndNeverLeaveOutTheRequester(t *testing.T) {
	explainDrops := func(dropTimes ...int64) string {
		mix := &apiv1.Mix{Spec: &apiv1.MixSpec{Request: &apiv1.MixRequest{}}, Status: &apiv1.MixStatus{}}
		for index, dropUnixMs := range dropTimes {
			mix.Spec.Request.Cohort = append(mix.Spec.Request.Cohort, &apiv1.Share{Studio: string(rune('a' + index))})
			mix.Status.Members = append(mix.Status.Members, &apiv1.MemberStatus{IsAwaited: true, DropUnixMs: dropUnixMs})
		}
		return explainDeadlines(mix)
	}
	require.Equal(t, " Otherwise b and c are left out in about 1 minute.", explainDrops(0, 1, 1))
	require.Equal(t, " Otherwise the mix fails in about 1 minute.", explainDrops(1, 1, 1))
}
