package network

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

const testPlaneSize = 48

// trainTestSpectrum measures sketches whose ink is at the pixels that isInk selects for a random phase.
func trainTestSpectrum(random *rand.Rand, isInk func(x, y, phase int) bool) (*Spectrum, *SpectrumMeter) {
	drawSketch := func() *nn.Tensor {
		phase := random.IntN(testPlaneSize)
		ink := plane.Generate(testPlaneSize, testPlaneSize, func(x, y int) float32 { return plane.ConvertBool(isInk(x, y, phase)) })
		return nn.NewConstant(nn.NewShape(1, testPlaneSize, testPlaneSize, 1), ink.Values)
	}
	spectrum, meter := NewSpectrum(testPlaneSize), NewSpectrumMeter(testPlaneSize)
	for range 20 {
		meter.AddSketches(drawSketch(), drawSketch(), 1)
	}
	spectrum.Train(meter)
	return spectrum, meter
}

func TestHatchGetsAPlaneOfThinStraightLines(t *testing.T) {
	random, planes := rand.New(rand.NewPCG(1, 1)), nn.NewParameter("planes", nn.NewShape(planeCount, testPlaneSize, testPlaneSize, 1))
	spectrum, _ := trainTestSpectrum(random, func(x, y, phase int) bool { return (x+7*y+phase)%8 == 0 })
	hatches := spectrum.SamplePlanes(planes, random)
	values := planes.Values[:testPlaneSize*testPlaneSize]
	require.Zero(t, slices.Max(planes.Values[len(values):]), "a hatch has no noise")
	values[0] = 0 // A gap in a line
	hatches[0].StraightenLines()
	threshold := slices.Max(values) / 2
	for i, value := range values {
		require.Equal(t, (i%testPlaneSize+7*(i/testPlaneSize))%8 == 0, value > threshold, "index %d", i)
	}

	spectrum, _ = trainTestSpectrum(random, func(x, y, phase int) bool { return (x+phase)%8 == 0 || (y+phase)%8 == 0 })
	require.Len(t, spectrum.SamplePlanes(planes, random), planeCount)
	require.Zero(t, slices.Max(planes.Values[2*len(values):]), "a cross-hatch has no noise")

	spectrum, _ = trainTestSpectrum(random, func(_, _, _ int) bool { return random.IntN(8) == 0 })
	require.Empty(t, spectrum.SamplePlanes(planes, random), "stipple is no hatch")
}

func TestLinesOfAFractionalPeriodStayAlike(t *testing.T) {
	const cycleCount = 5
	spectrum, values := NewSpectrum(48), make([]float32, 48*48)
	variances := spectrum.ComputeVariances()
	variances[cycleCount*48] = 1
	hatch := spectrum.extractHatch(values, variances, cycleCount*48)
	for index := range values[:48] {
		values[index]++ // One of the lines is darker.
	}
	hatch.StraightenLines()
	require.InDelta(t, values[0], values[19*48], 0.05)
}

func TestFundamentalIsTheCenterOfAWidePeak(t *testing.T) {
	spectrum := NewSpectrum(testPlaneSize)
	variances := spectrum.ComputeVariances()
	variances[7], variances[8], variances[9] = 0.8, 1, 0.8
	require.Equal(t, 8, spectrum.findFundamental(variances))
}

func TestMissingRandomStrokesAreAPatternLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	stipple, stippleMeter := trainTestSpectrum(random, func(_, _, _ int) bool { return random.IntN(4) == 0 })
	variances := stipple.ComputeVariances()
	require.InDelta(t, 0.75, sumValues(variances)/float32(len(variances)), 0.02, "the variance per unit of ink")
	require.InDelta(t, 0, stippleMeter.MeasurePatternLoss(variances), 0.01)
	_, flatMeter := trainTestSpectrum(random, func(_, _, _ int) bool { return true })
	require.Greater(t, flatMeter.MeasurePatternLoss(variances), 0.7)
}
