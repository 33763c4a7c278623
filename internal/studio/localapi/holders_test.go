package localapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestHolderHasTheLaxestTermsOfTheMixesThatStillDraw(t *testing.T) {
	type heldMix struct {
		terms       *apiv1.Terms
		hasUseEnded bool
	}
	ending := &apiv1.Terms{ForbidsExport: true, MaxSharePercent: 50, EndsWithWithdrawal: true}
	limited := &apiv1.Terms{ForbidsExport: true, MaxSharePercent: 20}
	for _, example := range []struct {
		first, second heldMix
		expected      string
		hasUseEnded   bool
	}{
		{heldMix{ending, true}, heldMix{ending, true}, ending.Describe(), true},
		{heldMix{ending, true}, heldMix{limited, false}, limited.Describe(), false},
		{heldMix{ending, true}, heldMix{}, "", false},
		{heldMix{ending, false}, heldMix{}, "", false},
		{heldMix{ending, false}, heldMix{limited, false}, "no export, at most 50% of a sketch", false},
		{heldMix{&apiv1.Terms{ForbidsExport: true}, false}, heldMix{limited, false}, "no export", false},
	} {
		for _, order := range [][]heldMix{{example.first, example.second}, {example.second, example.first}} {
			holder := &apiv1.StyleHolder{}
			for _, mix := range order {
				addHolderTerms(holder, mix.terms, mix.hasUseEnded)
				holder.MixCount++
			}
			require.Equal(t, []any{example.expected, example.hasUseEnded}, []any{holder.GetTerms().Describe(), holder.GetHasUseEnded()})
		}
	}
}
