package gan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestOnlyAStyleWithRandomStrokesGetsNoise(t *testing.T) {
	t.Parallel()
	config, _ := GetConfig("sketch128-v3")
	config.GeneratorStepCount, config.CropSize = 5, 16
	// These are the contrasts of the styles "fineliner", "pencil" and "charcoal": 0.057, 0.07 and 0.12.
	for logVariance, hasNoise := range map[float32]bool{0.49: false, 0.9: true, 1.97: true} {
		w := config.acquireWorkspace(1, 0)
		deposit := w.initializeDeposit()
		for index := range deposit.Spectrum.LogVariances.Values {
			deposit.Spectrum.LogVariances.Values[index] = logVariance
		}
		generator, err := w.trainPartnerGenerator(t.Context(), fittedDeposit{Deposit: deposit}, config.newSampleSet(minPairCount, 24))
		require.NoError(t, err)
		require.Equal(t, hasNoise, slices.Max(generator.Planes.Values) > 0, "log variance %g", logVariance)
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
