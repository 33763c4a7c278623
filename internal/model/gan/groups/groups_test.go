package groups

import (
	"image"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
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

func TestSelectOneHandTakesTheLargestGroupOrTheMinimum(t *testing.T) {
	const count = dataset.MinPairCount + 20
	require.Equal(t, drawTwoHands(count, 0), SelectOneHand(drawTwoHands(count, 30)))
	require.GreaterOrEqual(t, SelectOneHand(drawTwoHands(count/2, count/2)).CountDistinctSketches(), dataset.MinPairCount)
}

func TestOtherHandShareIsThatOfThePairsThatFillASmallGroup(t *testing.T) {
	drawThinOutline := func([]uint8, uint64) []uint8 { return drawTwoHands(1, 0).Sketches }
	require.InDelta(t, 0.3, MeasureOtherHandShare(drawTwoHands(dataset.MinPairCount*3/4, 40), drawThinOutline), 0.06)
	require.Zero(t, MeasureOtherHandShare(drawTwoHands(dataset.MinPairCount+20, 40), drawThinOutline))
	require.Zero(t, MeasureOtherHandShare(drawTwoHands(30, 0), drawThinOutline))
}

func TestGroupsThatThePhotosDetermineAreOneHand(t *testing.T) {
	const thinCount = dataset.MinPairCount * 3 / 4
	pairs := drawTwoHands(thinCount, 40)
	thin, thick := pairs.GetSketch(0), pairs.GetSketch(thinCount)
	drawMemorized := func(photo []uint8, _ uint64) []uint8 {
		for index := range pairs.GetCount() {
			if slices.Equal(photo, pairs.GetPhoto(index)) {
				return pairs.GetSketch(index)
			}
		}
		return thin
	}
	require.Greater(t, MeasureOtherHandShare(pairs, drawMemorized), 0.2)

	clear(pairs.Photos[thinCount*len(pairs.GetPhoto(0)):])
	drawByRule := func(photo []uint8, _ uint64) []uint8 {
		if slices.Max(photo) == 0 {
			return thick
		}
		return thin
	}
	require.Zero(t, MeasureOtherHandShare(pairs, drawByRule))
}

func TestSimilarGroupsAreNotOtherHands(t *testing.T) {
	const darkCount = dataset.MinPairCount * 3 / 4
	pairs := drawTwoHands(darkCount+40, 0)
	for index := darkCount * len(pairs.GetSketch(0)); index < len(pairs.Sketches); index++ {
		pairs.Sketches[index] = min(pairs.Sketches[index], 240)
	}
	require.Len(t, FindGroups(pairs), 2)
	require.Zero(t, MeasureOtherHandShare(pairs, func([]uint8, uint64) []uint8 { return pairs.GetSketch(0) }))
}

func TestPhaseOfAHatchDoesNotSplitAHand(t *testing.T) {
	t.Parallel()
	const size, pairCount, period = 2 * maxDescriptorSize, 40, 8
	for _, direction := range []image.Point{{1, 0}, {0, 1}, {1, 1}} {
		pairs, random := dataset.NewPairs(pairCount, size), rand.New(rand.NewPCG(1, 0))
		for index := range pairCount {
			mask := phototest.SampleShirt(random).DrawMask(size)
			interior := mask.Erode(2)
			copy(pairs.GetSketch(index), plane.EncodeBytes(plane.Generate(size, size, func(x, y int) float32 {
				return mask.GetPixel(x, y) - interior.GetPixel(x, y)*plane.ConvertBool((direction.X*x+direction.Y*y+index)%period >= 2)
			})))
		}
		require.Nil(t, FindGroups(pairs), direction)
	}
}

func TestPairsInPartsHaveTheSameGroups(t *testing.T) {
	pairs, finder := drawTwoHands(30, 50), new(Finder)
	require.Nil(t, finder.FindGroups())
	var indices []int
	for index := range pairs.GetCount() {
		indices = append(indices, index)
	}
	for part := range slices.Chunk(indices, 7) {
		finder.AddPairs(pairs.SelectPairs(part))
	}
	require.Equal(t, FindGroups(pairs), finder.FindGroups())
}
