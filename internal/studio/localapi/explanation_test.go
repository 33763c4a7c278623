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
	for _, member := range []*apiv1.MemberStatus{{NeedsApproval: true}, {IsStalled: true}, {PauseReason: "its training fails"}} {
		require.NotContains(t, explainWait(member), "by itself")
	}
}
