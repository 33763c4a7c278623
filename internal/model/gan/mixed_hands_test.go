package gan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestVerdictReportsATeacherOfSeveralHands(t *testing.T) {
	for _, modelName := range []string{"sketch32-v2", "sketch128-v2"} {
		config := getShortConfig(modelName)
		config.SampleCount, config.MaxPairCount, config.TeacherStepCount = minPairCount, dataset.MinPairCount, dataset.MinPairCount
		if config.isColor() {
			config.TeacherStepCount = 2
		}
		pairs, thick := phototest.DrawPairs(1, 12, config.ImageSize, 1, false), phototest.DrawPairs(2, 12, config.ImageSize, 5, false)
		pairs.Photos, pairs.Sketches = append(pairs.Photos, thick.Photos...), append(pairs.Sketches, thick.Sketches...)
		pairs = pairs.ConvertChannels(dataset.GetModelChannelCount(config.ImageSize))
		warnings := pretrainBase(t, config, pairs, &apiv1.PretrainTask{Seed: 1}).GetWarnings()
		require.Len(t, warnings, 1, modelName)
		require.Contains(t, warnings[0], "several hands", modelName)
	}
}

func TestGrayTeacherKeepsARuleButNotASecondHand(t *testing.T) {
	t.Parallel()
	const size, outlinedCount, filledCount = 32, 80, 40
	config := getShortConfig("sketch32-v3")
	config.MaxPairCount, config.TeacherStepCount = outlinedCount+filledCount, 200
	drawPhoto := func(shirt phototest.Shirt, isDark bool) []uint8 {
		return plane.EncodeBytes(shirt.DrawMask(size).MapValues(func(share float32) float32 {
			return 0.5 + share*(0.4-0.8*plane.ConvertBool(isDark))
		}))
	}
	for _, hasRule := range []bool{true, false} {
		pairs, random := dataset.NewPairs(config.MaxPairCount, size), rand.New(rand.NewPCG(1, 0))
		for index := range pairs.GetCount() {
			shirt, isFilled := phototest.SampleShirt(random), index >= outlinedCount
			sketch := shirt.DrawOutline(size, 1)
			if isFilled {
				sketch = shirt.DrawMask(size).Dilate(1)
			}
			copy(pairs.GetPhoto(index), drawPhoto(shirt, hasRule && isFilled || !hasRule && index%2 == 0))
			copy(pairs.GetSketch(index), plane.EncodeBytes(sketch))
		}
		view, err := config.InspectBase(pretrainBase(t, config, pairs, &apiv1.PretrainTask{Seed: 1}).GetBase())
		require.NoError(t, err)
		shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.7, Height: 0.7}
		for _, isDark := range []bool{true, false} {
			sketch := plane.DecodeBytes(view.Draw(view.Prepare(drawPhoto(shirt, isDark)), 0), size)[0]
			ink, _ := sketch.ComputeWeightedMoments(shirt.DrawMask(size).Erode(3))
			require.InDelta(t, plane.ConvertBool(hasRule && isDark), ink, 0.15, "hasRule %t, isDark %t", hasRule, isDark)
		}
	}
}
