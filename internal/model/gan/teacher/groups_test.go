package teacher

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/groups"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const groupImageSize, outlinedPairCount, filledPairCount = 32, dataset.MinPairCount + 16, 40

// drawShirtPhoto returns the photo of a blue shirt, or of a white one.
func drawShirtPhoto(shirt phototest.Shirt, isWhite bool) []uint8 {
	photo := shirt.DrawPhoto(groupImageSize)
	for channel := range photo {
		if isWhite {
			photo[channel] = photo[channel].Invert().MultiplyValues(shirt.DrawMask(groupImageSize).Invert()).Invert()
		}
	}
	return plane.EncodeBytes(photo...)
}

// drawTwoGroups returns outlines and then filled sketches. If hasRule, exactly the blue shirts are filled.
func drawTwoGroups(hasRule bool) *dataset.Pairs {
	pairs := dataset.NewPairsWithChannels(outlinedPairCount+filledPairCount, groupImageSize, dataset.ColorChannelCount)
	random := rand.New(rand.NewPCG(1, 0))
	for index := range pairs.GetCount() {
		shirt := phototest.SampleShirt(random)
		sketch := shirt.DrawOutline(groupImageSize, 1)
		if index >= outlinedPairCount {
			sketch = shirt.DrawMask(groupImageSize).Dilate(1)
		}
		copy(pairs.GetPhoto(index), drawShirtPhoto(shirt, hasRule && index < outlinedPairCount))
		copy(pairs.GetSketch(index), plane.EncodeBytes(sketch))
	}
	return pairs
}

// measureFill returns the mean ink inside the sketch of a new shirt.
func measureFill(trained *Teacher, isWhite bool) float32 {
	shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.7, Height: 0.7}
	sketch := plane.DecodeBytes(trained.Draw(trained.Finder.Prepare(drawShirtPhoto(shirt, isWhite)), 0), groupImageSize)[0]
	ink, _ := sketch.ComputeWeightedMoments(shirt.DrawMask(groupImageSize).Erode(3))
	return ink
}

func TestTeacherKeepsARuleThatFormsLargeGroups(t *testing.T) {
	t.Parallel()
	pairs := drawTwoGroups(true)
	require.Equal(t, outlinedPairCount, groups.SelectOneHand(pairs).GetCount())
	trained := trainTeacher(t, pairs, Options{StepCount: 120})
	require.Greater(t, measureFill(trained, false), float32(0.7))
	require.Less(t, measureFill(trained, true), float32(0.3))
}

func TestTeacherOfTwoHandsIsThatOfTheLargerOneFromAnyCheckpoint(t *testing.T) {
	t.Parallel()
	pairs, options := drawTwoGroups(false), Options{StepCount: 1}
	expected := trainTeacher(t, groups.SelectOneHand(pairs), options).Encode()
	var fractions []float64
	var checkpoints [][]byte
	options.Report = func(fraction float64, encodeCheckpoint func() []byte) error {
		fractions, checkpoints = append(fractions, fraction), append(checkpoints, encodeCheckpoint())
		return nil
	}
	require.Equal(t, expected, trainTeacher(t, pairs, options).Encode())
	expectedFractions := []float64{0, 0.5}
	require.Equal(t, expectedFractions, fractions)
	for index := range expectedFractions {
		options.Checkpoint, fractions = checkpoints[index], nil
		require.Equal(t, expected, trainTeacher(t, pairs, options).Encode())
		require.Equal(t, expectedFractions[index:], fractions)
	}
}

func drawRuleAndPencil() *dataset.Pairs {
	pairs, pencil := drawTwoGroups(true), phototest.DrawPairs(2, 20, groupImageSize, 1, false)
	for index, value := range pencil.Sketches {
		pencil.Sketches[index] = value / 3
	}
	pairs.Photos, pairs.Sketches = append(pairs.Photos, pencil.Photos...), append(pairs.Sketches, pencil.Sketches...)
	return pairs
}

func TestCheckpointOfTheRuleGroupsSkipsTheTeacherOfAllPairs(t *testing.T) {
	t.Parallel()
	pairs, options := drawRuleAndPencil(), Options{StepCount: 1}
	r, err := newRun(groups.SelectRuleGroups(pairs), options)
	require.NoError(t, err)
	errStopped := errors.New("stopped")
	options.Checkpoint, options.Report = r.encodeCheckpoint(), func(fraction float64, _ func() []byte) error {
		require.InDelta(t, 1.0/3, fraction, 1e-9)
		return errStopped
	}
	_, err = Train(t.Context(), pairs, options)
	require.ErrorIs(t, err, errStopped)
}

func TestTeacherKeepsARuleBesideASecondHand(t *testing.T) {
	t.Parallel()
	trained := trainTeacher(t, drawRuleAndPencil(), Options{StepCount: 120})
	require.Greater(t, measureFill(trained, false), float32(0.7))
	require.Less(t, measureFill(trained, true), float32(0.3))
}
