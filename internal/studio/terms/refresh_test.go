package terms_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
)

// refreshUnder sets the terms of lagos, and returns the refresh of mix once that has completed.
func (s *testStudio) refreshUnder(lagos *testStudio, terms *apiv1.Terms, mix, id string) *apiv1.LocalMix {
	lagos.shareUnder(true, terms)
	coordinatortest.WaitUntil(s.t, "the catalogue has the terms", func() bool {
		partners := studiotest.CallMethod(s.t, s.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()
		return partners[0].GetProfile().GetStyles()[0].GetTerms().GetMaxShare() == terms.GetMaxShare()
	})
	for range 2 { // A repeated call finds its mix.
		studiotest.CallMethod(s.t, s.RepeatMix, &apiv1.RepeatMixRequest{Mix: mix, Id: id})
	}
	s.RequireFinalState(id, apiv1.MixState_MIX_STATE_COMPLETE)
	return studiotest.CallMethod(s.t, s.GetMix, &apiv1.MixSelector{Mix: id})
}

func TestRefreshReturnsToTheRequestedWeights(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	paris.completeMix("first", listShares(0.6))
	limited := paris.refreshUnder(lagos, &apiv1.Terms{MaxSharePercent: 10}, "first", "second")
	require.InDelta(t, 0.1, limited.GetStyles()[1].GetWeight(), apiv1.ShareTolerance)
	require.InDelta(t, 0.6, limited.GetStyles()[1].GetRequestedWeight(), apiv1.ShareTolerance)
	require.Contains(t, limited.GetExplanation(), "lowered its share from 60%")
	require.InDelta(t, 0.3, paris.refreshUnder(lagos, strictTerms, "second", "third").GetStyles()[1].GetWeight(), apiv1.ShareTolerance)
	paris.refreshUnder(lagos, &apiv1.Terms{}, "third", "coats")
	paris.requireShownShares(0.4, 0.6)
}

func TestRefreshOfAMixWithoutWeightsReturnsToEqualShares(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	lagos.shareUnder(true, strictTerms)
	paris.completeMix("first", []*apiv1.StudioWeight{{Studio: "lagos"}})
	paris.refreshUnder(lagos, &apiv1.Terms{}, "first", "coats")
	paris.requireShownShares(0.5, 0.5)
}

func TestReusedCatalogEntryLowersNoWeight(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	paris.completeMix("first", listShares(0.6))
	for _, terms := range []*apiv1.Terms{{MaxSharePercent: 10}, {MaxSharePercent: 20}, {}} {
		lagos.shareUnder(true, terms)
		coordinatortest.WaitUntil(t, "a plan has at most the allowed share", func() bool {
			plan := studiotest.CallMethod(t, paris.PlanRepeatedMix, &apiv1.RepeatMixRequest{Mix: "first", Id: "second"})
			expected := min(0.6, terms.GetMaxShare())
			require.Greater(t, plan.GetWeights()[1].GetWeight(), expected-apiv1.ShareTolerance)
			return plan.GetWeights()[1].GetWeight() < expected+apiv1.ShareTolerance
		})
	}
}

func TestRefreshJustAfterStricterTermsLowersTheWeight(t *testing.T) {
	studios := startStudios(t, "paris", "lagos")
	paris, lagos := studios[0], studios[1]
	paris.completeMix("first", listShares(0.6))
	request := &apiv1.RepeatMixRequest{Mix: "first", Id: "second"}
	studiotest.CallMethod(t, paris.PlanRepeatedMix, request)
	lagos.shareUnder(true, &apiv1.Terms{MaxSharePercent: 20})
	require.InDelta(t, 0.2, studiotest.CallMethod(t, paris.RepeatMix, request).GetStyles()[1].GetWeight(), apiv1.ShareTolerance)
}
