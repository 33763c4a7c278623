package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Each case starts from an allowed reuse, so every clause of the rule is reached.
func TestReuseNeedsTheConsentOfEveryShaper(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var origin, later []reuseMember
		for index, studio := range rapid.SliceOfNDistinct(rapid.StringMatching("[a-h]"), 1, 5, rapid.ID).Draw(t, "studios") {
			member := reuseMember{
				studio: studio, revision: rapid.Uint64Min(1).Draw(t, "revision"), isActive: true, isDepositStored: true,
				isStanding: rapid.Bool().Draw(t, "isStanding"),
			}
			if origin = append(origin, member); index == 0 || !member.isStanding || rapid.Bool().Draw(t, "isInLaterMix") {
				later = append(later, member)
			}
		}
		target := later[0]
		later = append(later, reuseMember{studio: "newcomer", isActive: true})
		require.True(t, allowsReuse(origin, later, target))

		index := rapid.IntRange(0, len(origin)-1).Draw(t, "index")
		shaper := &origin[index]
		laterIndex := slices.IndexFunc(later, func(member reuseMember) bool { return member.studio == shaper.studio })
		switch rapid.IntRange(0, 6).Draw(t, "violation") {
		case 0:
			shaper.isDepositStored = false
		case 1:
			shaper.isActive = false
		case 2:
			target.revision++
		case 3:
			target.ancestryDigest++
		case 4:
			target.style = "other"
		case 5:
			if shaper.isStanding = false; laterIndex >= 0 {
				later[laterIndex].isActive = false
			}
		case 6:
			if shaper.isStanding = false; laterIndex >= 0 {
				later[laterIndex].style = "other"
			}
		}
		require.False(t, allowsReuse(origin, later, target))
	})
}
