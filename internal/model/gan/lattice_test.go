package gan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// patternDrawer returns the ink of a periodic pattern. It draws that at a random offset, in a model of 128 pixels.
type patternDrawer func(x, y int) float32

func (patternDrawer) ListParameters() nn.Parameters { return nil }

func (d patternDrawer) Draw(prepared []uint8, seed uint64) []uint8 {
	return plane.EncodeBytes(d.drawPlane(128, seed).MultiplyValues(plane.DecodeChannel(prepared, 128, 0)))
}

func (d patternDrawer) drawPlane(size int, seed uint64) plane.Plane {
	random := rand.New(rand.NewPCG(seed, 1))
	offsetX, offsetY := random.IntN(size), random.IntN(size)
	return plane.Generate(size, size, func(x, y int) float32 { return d(x+offsetX, y+offsetY) })
}

func (d patternDrawer) measureSpectrum(size int) *network.Spectrum {
	spectrum, meter, shape := network.NewSpectrum(size), network.NewSpectrumMeter(size), nn.NewShape(1, size, size, 1)
	for seed := range uint64(32) {
		meter.AddSketches(nn.NewConstant(shape, d.drawPlane(size, 2*seed).Values), nn.NewConstant(shape, d.drawPlane(size, 2*seed+1).Values), 1)
	}
	spectrum.Train(meter)
	return spectrum
}

func drawChecks(x, y int) float32 { return 0.55 * float32((x/12+y/12)%2) }

func drawDots(x, y int) float32 {
	return 0.8 * plane.ConvertBool(math.Hypot(float64(x%16)-7.5, float64(y%16)-7.5) < 3.5)
}

// drawStaggeredDots draws a nearly hexagonal lattice with the frequencies (4, 2) and (-4, 3) per 48 pixels.
func drawStaggeredDots(x, y int) float32 {
	const radius = 2.8
	_, first := math.Modf(float64(4*x+2*y) / 48)
	_, second := math.Modf(float64(-4*(x%48-48)+3*y) / 48)
	distance := math.Inf(1)
	for corner := range 4 {
		u, v := first-float64(corner%2), second-float64(corner/2)
		distance = min(distance, 2.4*math.Hypot(3*u-2*v, 4*u+4*v))
	}
	return 0.9 * plane.Clamp(float32(radius+0.5-distance), 0, 1)
}

func drawCrossHatch(x, y int) float32 { return plane.ConvertBool(x%8 == 0 || y%8 == 0) }

func newTinyColorWorkspace(t *testing.T) *workspace {
	config, _ := GetConfig("sketch128-v3")
	config.GeneratorStepCount, config.CropSize = 5, 16
	w := config.acquireWorkspace(1, 0)
	t.Cleanup(w.releaseTape)
	return w
}

// newFilledSamples returns samples whose garments fill the image, with the sketches of style.
func newFilledSamples(config *Config, style drawer, count int) *sampleSet {
	samples := config.newSampleSet(count, config.ImageSize)
	copy(samples.photos, slices.Repeat([]uint8{255}, len(samples.photos)))
	for index := range samples.getCount() {
		copy(samples.getSketch(index), style.Draw(samples.getPhoto(index), uint64(100+index)))
	}
	return samples
}

func TestPartnerGeneratorHoldsChecksInOnePlane(t *testing.T) {
	t.Parallel()
	w := newTinyColorWorkspace(t)
	deposit := w.initializeDeposit()
	deposit.Spectrum = patternDrawer(drawChecks).measureSpectrum(w.PlaneSize)
	generator, err := w.trainPartnerGenerator(t.Context(), fittedDeposit{Deposit: deposit}, w.newSampleSet(minPairCount, w.ImageSize))
	require.NoError(t, err)
	expected := plane.Generate(w.PlaneSize, w.PlaneSize, func(x, y int) float32 { return drawChecks(x, y) - 0.275 })
	actual := plane.Plane{Width: w.PlaneSize, Height: w.PlaneSize, Values: generator.Planes.Values[:len(expected.Values)]}
	require.Greater(t, matchPeriods(expected, actual), float32(0.95))
}

func TestLatticeHasTheShapeAndSignOfItsPattern(t *testing.T) {
	t.Parallel()
	w := newTinyColorWorkspace(t)
	for name, pattern := range map[string]patternDrawer{
		"checks":             drawChecks,
		"dots":               drawDots,
		"staggered dots":     drawStaggeredDots,
		"white dots on dark": func(x, y int) float32 { return 0.8 - drawDots(x, y) },
		"dark dots on gray":  func(x, y int) float32 { return 0.3 + 0.7*drawDots(x, y) },
	} {
		lattice, isFound := pattern.measureSpectrum(w.PlaneSize).FindLattice()
		require.True(t, isFound, name)
		ink := pattern.drawPlane(w.PlaneSize, 0)
		sign := w.selectLatticeSign(lattice, w.subtractMeanEmbedding(ink, make([]float32, network.EmbeddingSize)))
		meanInk := ink.ComputeMean()
		expected := ink.MapValues(func(value float32) float32 { return value - meanInk })
		require.Greater(t, matchPeriods(expected, lattice.MapValues(func(value float32) float32 { return sign * value })), float32(0.9), name)
	}
}

func TestHatchesAndStippleAreNoLattice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, pattern := range map[string]patternDrawer{
		"blank":       func(int, int) float32 { return 0 },
		"hatch":       func(x, y int) float32 { return plane.ConvertBool((x+y)%8 == 0) },
		"cross-hatch": drawCrossHatch,
		"stipple":     func(int, int) float32 { return plane.ConvertBool(random.IntN(8) == 0) },
	} {
		_, isFound := pattern.measureSpectrum(48).FindLattice()
		require.False(t, isFound, name)
	}
}

func TestPatternOfAnotherShapeIsVisible(t *testing.T) {
	t.Parallel()
	config, _ := GetConfig("sketch128-v3")
	// This sum of two hatches is what a partner drew for checks.
	drawBlurredDots := func(x, y int) float32 {
		return float32(0.275 + 0.137*(math.Cos(math.Pi*float64(x+y)/12)+math.Cos(math.Pi*float64(x-y)/12)))
	}
	drawTriangles := func(x, y int) float32 {
		return 0.8 * plane.ConvertBool(y%16 < 10 && math.Abs(float64(x%16)-7.5) < 0.6*float64(y%16))
	}
	drawDotsWithFaintCorners := func(x, y int) float32 {
		return 0.6*plane.Clamp(float32(4.6-math.Hypot(float64(x%16)-7.5, float64(y%16)-6.5)), 0, 1) + 0.25*drawTriangles(x, y)
	}
	for name, test := range map[string]struct{ style, wrong patternDrawer }{
		"triangles":   {drawTriangles, drawDotsWithFaintCorners},
		"checks":      {drawChecks, drawBlurredDots},
		"cross-hatch": {drawCrossHatch, func(x, _ int) float32 { return drawCrossHatch(x, 1) }},
	} {
		samples, spectrum := newFilledSamples(config, test.style, 3), test.style.measureSpectrum(config.PlaneSize)
		lighter := patternDrawer(func(x, y int) float32 { return 0.8 * test.style(x+5, y) })
		require.False(t, config.comparePatterns(test.style, lighter, samples, spectrum).IsVisible(), name)
		require.True(t, config.comparePatterns(test.style, test.wrong, samples, spectrum).IsVisible(), name)
	}
}

func TestHeldOutErrorOfAWidePatternDoesNotDependOnItsPhase(t *testing.T) {
	t.Parallel()
	const variantCount = 48
	w := newTinyColorWorkspace(t)
	generator := w.newGenerator()
	_, _, output := generator.GetDecoder()
	copy(output.Bias.Values, slices.Repeat([]float32{4}, len(output.Bias.Values)))
	spectrum, samples := patternDrawer(drawChecks).measureSpectrum(w.PlaneSize), w.newSampleSet(minPairCount, 32)
	w.tape.ResetForInference()
	encoded := generator.EncodePhotos(w.tape, w.sampleFixedCrops(samples)).Clone()
	for _, side := range []int{6, 8, 12, 24} {
		generator.FixPlanes(plane.Generate(w.PlaneSize, w.PlaneSize, func(x, y int) float32 { return float32((x/side+y/side)%2*2 - 1) }).Values)
		w.tape.ResetForInference()
		// The targets are 20% above the generator's mean embeddings, so its error is 0.2/1.2.
		targets := w.tape.NewInput(nn.NewShape(fitCropCount, w.CropSize/2, w.CropSize/2, network.EmbeddingSize))
		clear(targets.Values)
		for _, sketches := range generator.GenerateVariants(w.tape, encoded, variantCount, w.random) {
			nn.AddScaledValues(targets.Values, w.filters.EmbedSketches(w.tape, sketches).Values, 1.2/variantCount)
		}
		actual := w.measureDepositFit(w.measureSketches(generator, encoded, spectrum), fittedDeposit{embeddings: targets})
		assert.InDelta(t, 0.2/1.2, actual.Error, 0.07, "checks of %d pixels", side)
	}
}

func TestBothDirectionsOfChecksGetTheSameVariance(t *testing.T) {
	t.Parallel()
	config, _ := GetConfig("sketch128-v3")
	config.DiscriminatorBatchSize, config.CropSize = 1, 48
	style := patternDrawer(drawChecks)
	samples := newFilledSamples(config, style, 32)
	for seed := range uint64(4) {
		p := &pretraining{workspace: config.newWorkspace(seed, 0), base: base{teacher: style, samples: samples, deposit: config.newDeposit()}}
		require.NoError(t, p.withTape(p.trainSpectrum)(t.Context()))
		variances := p.deposit.Spectrum.ComputeVariances()
		require.InDelta(t, 1, variances[2*48+2]/variances[2*48+46], 0.25, "seed %d", seed)
	}
}

func TestLatticeOfCrossesKeepsItsShape(t *testing.T) {
	drawCrosses := patternDrawer(func(x, y int) float32 {
		offsetX, offsetY := math.Abs(float64(x%16)-7.5), math.Abs(float64(y%16)-7.5)
		return plane.ConvertBool(min(offsetX, offsetY) < 1 && max(offsetX, offsetY) < 5)
	})
	lattice, isFound := drawCrosses.measureSpectrum(48).FindLattice()
	require.True(t, isFound)
	ink := drawCrosses.drawPlane(48, 0)
	meanInk := ink.ComputeMean()
	var violation error
	if share := matchPeriods(ink.MapValues(func(value float32) float32 { return value - meanInk }), lattice); share < 0.85 {
		violation = fmt.Errorf("the lattice explains %.2f of the crosses' variance, expected at least 0.85", share)
	}
	knownbug.ExpectFailure(t, "K4", violation)
}
