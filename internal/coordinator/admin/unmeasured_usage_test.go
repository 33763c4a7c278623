package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestUsageCountsTheMixesThatRecordedNone(t *testing.T) {
	totals := map[string]StudioUsage{}
	addUsage(totals, countedDeposits{}, &apiv1.Mix{
		Spec:   &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}}}},
		Status: &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{ContributionCount: 3}}},
	})
	require.Equal(t, StudioUsage{Studio: "a", RequestedMixCount: 1, ContributionCount: 3, UnmeasuredMixCount: 1}, totals["a"])
}
