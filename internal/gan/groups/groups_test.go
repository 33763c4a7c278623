package groups

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/phototest"
)

func drawTwoHands(thinCount, thickCount int) *dataset.Pairs {
	pairs, thick := phototest.DrawPairs(1, thinCount, 48, 1, false), phototest.DrawPairs(2, thickCount, 48, 3, false)
	pairs.Photos, pairs.Sketches = append(pairs.Photos, thick.Photos...), append(pairs.Sketches, thick.Sketches...)
	return pairs
}

func TestTwoPensAreTwoGroups(t *testing.T) {
	groups := FindGroups(drawTwoHands(30, 50))
	require.Len(t, groups, 2)
	require.Len(t, groups[0], 50)
	require.Equal(t, 30, slices.Min(groups[0]))
}

func TestOneHandIsNotSplit(t *testing.T) {
	for name, pairs := range map[string]*dataset.Pairs{
		"one pen": drawTwoHands(100, 0), "three outliers": drawTwoHands(100, 3),
		"identical sketches": dataset.NewPairs(50, 16), "no sketches": {},
	} {
		require.Nil(t, FindGroups(pairs), name)
		require.Same(t, pairs, SelectOneHand(pairs), name)
	}
}

func TestSelectOneHandTakesTheLargestGroupButNeverLessThanTheMinimum(t *testing.T) {
	const count = dataset.MinPairCount + 20
	require.Equal(t, drawTwoHands(count, 0), SelectOneHand(drawTwoHands(count, 30)))
	require.GreaterOrEqual(t, SelectOneHand(drawTwoHands(count/2, count/2)).CountDistinctSketches(), dataset.MinPairCount)
}

func TestOtherHandShareIsThatOfThePairsThatFillASmallGroup(t *testing.T) {
	require.InDelta(t, 0.3, MeasureOtherHandShare(drawTwoHands(dataset.MinPairCount*3/4, 40)), 0.06)
	require.Zero(t, MeasureOtherHandShare(drawTwoHands(dataset.MinPairCount+20, 40)))
	require.Zero(t, MeasureOtherHandShare(drawTwoHands(30, 0)))
}
