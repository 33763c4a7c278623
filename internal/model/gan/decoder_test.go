package gan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestOnlyAStyleWithRandomStrokesGetsNoise(t *testing.T) {
	t.Parallel()
	config, _ := GetConfig("sketch128-v3")
	config.GeneratorStepCount, config.CropSize = 5, 16
	drawDarkFill := func(int, int) float32 { return 0.7 }
	drawThinLines := func(x, _ int) float32 { return 0.7 * plane.ConvertBool(x%16 < 2) }
	drawBoldLines := func(x, _ int) float32 { return plane.ConvertBool(x%16 < 5) }
	// The log variances give contrasts of 0.057, 0.07 and 0.12.
	for name, test := range map[string]struct {
		logVariance float32
		style       patternDrawer
		hasNoise    bool
	}{
		"fineliner":   {0.49, drawThinLines, false},
		"pencil":      {0.9, drawThinLines, true},
		"grainy fill": {0.9, drawDarkFill, true},
		"marker":      {0.9, drawBoldLines, false},
		"charcoal":    {1.97, drawBoldLines, true},
	} {
		w := config.acquireWorkspace(1, 0)
		deposit := w.initializeDeposit()
		for index := range deposit.Spectrum.LogVariances.Values {
			deposit.Spectrum.LogVariances.Values[index] = test.logVariance
		}
		w.tape.ResetForInference()
		sketch := w.tape.WrapValues(nn.NewShape(1, w.PlaneSize, w.PlaneSize, 1), test.style.drawPlane(w.PlaneSize, 0).Values)
		fitted := fittedDeposit{Deposit: deposit, embeddings: w.filters.EmbedSketches(w.tape, sketch)}
		generator, err := w.trainPartnerGenerator(t.Context(), fitted, config.newSampleSet(minPairCount, 24))
		require.NoError(t, err)
		require.Equal(t, test.hasNoise, slices.Max(generator.Planes.Values) > 0, name)
		require.NotZero(t, slices.Max(generator.ListParameters()[0].Values), "the training has not diverged")
		w.releaseTape()
	}
}

func TestStratifiedCropsVisitEveryCorner(t *testing.T) {
	const size, cropSize = 64, 16
	config, _ := GetConfig("sketch128-v3")
	samples, random, positions := config.newSampleSet(1, size), rand.New(rand.NewPCG(1, 0)), map[[2]int]bool{}
	samples.isStratified = true
	for range 32 {
		top, left := samples.selectCrop(0, cropSize, random)
		positions[[2]int{top, left}] = true
	}
	for _, corner := range [][2]int{{0, 0}, {0, size - cropSize}, {size - cropSize, 0}, {size - cropSize, size - cropSize}} {
		require.Contains(t, positions, corner)
	}
}

func TestSpectralLossIsWeakerForAHatchAndStrongerForGrain(t *testing.T) {
	config, _ := GetConfig("sketch128-v3")
	random := rand.New(rand.NewPCG(1, 1))
	getWeight := func(style patternDrawer) float32 {
		return config.planShortTraining(style.measureSpectrum(config.PlaneSize)).spectrumWeight
	}
	stippleWeight := getWeight(func(int, int) float32 { return plane.ConvertBool(random.IntN(8) == 0) })
	require.Less(t, getWeight(drawCrossHatch), stippleWeight)
	require.Greater(t, getWeight(func(int, int) float32 { return 0.4 + 0.15*random.Float32() }), 5*stippleWeight)
}

func TestCriticIsStrongerForADisplacedSeamThanForAHatch(t *testing.T) {
	config, _ := GetConfig("sketch128-v3")
	getWeight := func(period int) float32 {
		style := patternDrawer(func(x, _ int) float32 { return plane.ConvertBool(x%period < 2) })
		spectrum := style.measureSpectrum(48)
		clear(spectrum.LogVariances.Values[:4]) // A seam moves by a few pixels, so the lowest frequencies do not vary.
		return config.planShortTraining(spectrum).criticWeightFactor
	}
	require.Greater(t, getWeight(48), 2*getWeight(12))
}
