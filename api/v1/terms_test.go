package apiv1

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestCombinedTermsAreTheWeakestThatHoldBoth(t *testing.T) {
	candidates := []*Terms{
		nil, {}, {ForbidsExport: true}, {MaxSharePercent: 30}, {MaxSharePercent: 99}, {EndsWithWithdrawal: true},
		{MaxSharePercent: 30, EndsWithWithdrawal: true},
	}
	for _, first := range candidates {
		for _, second := range candidates {
			combined := CombineTerms(first, second)
			require.True(t, proto.Equal(combined, CombineTerms(second, first)))
			require.Equal(t, min(first.GetMaxShare(), second.GetMaxShare()), combined.GetMaxShare())
			require.Equal(t, !first.IsEmpty() || !second.IsEmpty(), combined.GetForbidsExport())
			isStricter := first.GetMaxShare() < second.GetMaxShare() || first.GetEndsWithWithdrawal() && !second.GetEndsWithWithdrawal() ||
				!first.IsEmpty() && second.IsEmpty()
			require.Equal(t, isStricter, first.IsStricterThan(second), "%v and %v", first, second)
			require.False(t, first.IsStricterThan(combined))
		}
	}
}

func TestPrivateStyleKeepsItsTerms(t *testing.T) {
	sharing := &Sharing{Styles: []*StyleSharing{{Style: "flats", Sharing: &Sharing{IsSharedWithAll: true, Terms: &Terms{MaxSharePercent: 30}}}}}
	require.Equal(t, "no export, at most 30% of a sketch", IntersectSharing(sharing, nil).FindStyle("flats").GetTerms().Describe())
	require.True(t, (&Sharing{IsSharedWithAll: true}).IsWiderThan(sharing.FindStyle("flats")))
}
