package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestUsageCountsADepositOfFeatureLevel4Once(t *testing.T) {
	totals, counted := map[string]StudioUsage{}, countedDeposits{}
	for _, depositUnixMs := range []int64{10, 10, 20, 10} {
		addUsage(totals, counted, &apiv1.Mix{
			Spec:   &apiv1.MixSpec{FeatureLevel: 4, Request: &apiv1.MixRequest{UsesDeposits: true, Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}},
			Status: &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{}, {ContributionCount: 1, DepositUnixMs: depositUnixMs}}},
			Usage:  &apiv1.MixUsage{AcceptedBytes: []uint64{0, 100}},
		})
	}
	require.Equal(t, StudioUsage{Studio: "b", PartnerMixCount: 4, ContributionCount: 4, AcceptedBytes: 200}, totals["b"])
}
