package blendscore

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

var (
	plainStyle   = synthetic.Style{StrokeWidth: 0.6, Ink: 1}
	hatchedStyle = synthetic.Style{StrokeWidth: 0.8, Ink: 0.8, HorizontalHatch: 0.7}
	tonedStyle   = synthetic.Style{StrokeWidth: 0.8, Ink: 0.55, Tone: 0.35}
)

// shufflePureStyles returns sketches that take turns among the members' pure styles.
func shufflePureStyles(c *cohort) []uint8 {
	pixelCount := c.size * c.size
	shuffled := make([]uint8, len(c.garments)*pixelCount)
	for memberIndex, style := range c.styles {
		pure := c.RenderStyle(style)
		for index := memberIndex; index < len(c.garments); index += len(c.styles) {
			copy(shuffled[index*pixelCount:(index+1)*pixelCount], pure[index*pixelCount:])
		}
	}
	return shuffled
}

func TestEvaluatorSeparatesABlendFromItsFailures(t *testing.T) {
	// The shuffle scores 0.916 and 0.848, because the amplitude of a hatch depends on the size.
	for size, minShuffleError := range map[int]float64{16: 0.9, 32: 0.835} {
		evaluator, err := NewEvaluator([]synthetic.Style{plainStyle, hatchedStyle, tonedStyle}, []float64{1, 1, 1}, size)
		require.NoError(t, err)
		scoreSketches := func(sketches []uint8) Score {
			score, err := evaluator.ScoreSketches(sketches)
			require.NoError(t, err)
			return score
		}
		interpolated := evaluator.RenderInterpolated()
		require.Len(t, evaluator.GetPhotos(), len(interpolated))
		blend := scoreSketches(interpolated)
		require.Less(t, blend.BlendError, 0.12)
		require.Less(t, blend.ShareError, 0.05)
		require.Greater(t, blend.Retrieval, 0.9)
		require.Greater(t, blend.BlendedFraction, 0.95)

		own := scoreSketches(evaluator.RenderStyle(plainStyle))
		require.InDelta(t, 1, own.BlendError, 1e-9)
		require.InDeltaSlice(t, []float64{1, 0, 0}, own.Shares, 1e-3)

		shuffle := scoreSketches(shufflePureStyles(evaluator.cohort))
		require.Greater(t, shuffle.BlendError, minShuffleError)
		require.Less(t, shuffle.BlendedFraction, 0.05)

		require.Less(t, scoreSketches(slices.Concat(interpolated[size*size:], interpolated[:size*size])).Retrieval, 0.05)
		require.Zero(t, scoreSketches(make([]uint8, len(interpolated))).Retrieval)
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	styles := []synthetic.Style{plainStyle, tonedStyle}
	for _, weights := range [][]float64{{1}, {0, 0}, {2, -1}, {1, math.NaN()}, {1, math.Inf(1)}, {1, 0}} {
		_, err := NewEvaluator(styles, weights, 16)
		require.ErrorContains(t, err, "weights")
	}
	_, err := NewEvaluator(styles, []float64{1, 1}, 20)
	require.ErrorContains(t, err, "size 20")
	evaluator, err := NewEvaluator(styles, []float64{1, 1}, 16)
	require.NoError(t, err)
	_, err = evaluator.ScoreSketches(make([]uint8, 256))
	require.ErrorContains(t, err, "expected 32768")
}

func TestBothTestBedMetricsSeparateABlendFromItsFailures(t *testing.T) {
	mix := synthetic.TestBed{Photos: synthetic.VariedPhotos}.SampleMix(1)
	evaluator, err := NewTestBedEvaluator(mix, 16)
	require.NoError(t, err)
	scoreSketches := func(sketches []uint8) []Score {
		score, err := evaluator.ScoreSketches(sketches)
		require.NoError(t, err)
		return []Score{score.Regional, score.Spectral}
	}
	blend := scoreSketches(evaluator.RenderInterpolated())
	own := scoreSketches(evaluator.RenderStyle(mix.Studios[0].Style))
	shuffle := scoreSketches(shufflePureStyles(evaluator.cohort))
	for metricIndex := range blend {
		require.Less(t, blend[metricIndex].ShareError, 0.15)
		require.Greater(t, blend[metricIndex].BlendedFraction, 0.9)
		require.Greater(t, blend[metricIndex].Retrieval, 0.9)
		require.InDelta(t, 1, own[metricIndex].BlendError, 0.06)
		require.Less(t, shuffle[metricIndex].BlendedFraction, 0.1)
	}
	// These values pin the frozen families and metrics. A change to them invalidates every recorded result.
	require.InDeltaSlice(t, []float64{0.0876, 0.0779}, []float64{blend[0].BlendError, blend[1].BlendError}, 0.002)

	regional, spectral, err := evaluator.MeasureStyleError(evaluator.RenderStyle(mix.Studios[1].Style), 1)
	require.NoError(t, err)
	require.Less(t, regional, 0.5)
	require.Less(t, spectral, 0.1)
}

func TestFitSharesRecoversAnExactMix(t *testing.T) {
	members := []descriptorSet{{{1, 0, 5}}, {{0, 1, 5}}, {{1, 1, 4}}}
	expected := []float64{0.5, 0.1, 0.4}
	require.InDeltaSlice(t, expected, fitShares(members, mixSets(members, expected)), 1e-6)
	require.InDeltaSlice(t, []float64{1, 0, 0}, fitShares(members, descriptorSet{{3, -2, 6}}), 1e-6)
}

func TestSeparableTransformsEqualDirectSums(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var ink plane
	for index := range ink {
		ink[index] = random.Float64()
	}
	interior := selectRegion(func(int) bool { return random.IntN(3) == 0 })
	for frequencyIndex, actual := range transformInterior(&ink, interior) {
		wave := newWave(float64(frequencyIndex%gridSize)/gridSize, float64(frequencyIndex/gridSize)/gridSize)
		for _, index := range interior {
			actual -= complex(ink[index]-interior.averagePlane(&ink), 0) * wave[index]
		}
		require.InDelta(t, 0, cmplx.Abs(actual), 1e-9)
	}
	for frequencyIndex, amplitudes := range measureWindowAmplitudes(&ink) {
		wave := newWave(float64(windowFrequencies[frequencyIndex][0])/windowSize,
			float64(windowFrequencies[frequencyIndex][1])/windowSize)
		for index, actual := range amplitudes {
			var sum complex128
			for tap := range windowSize * windowSize {
				x, y := tap%windowSize, tap/windowSize
				sum += complex(ink.getCell(index%gridSize+x-1, index/gridSize+y-1), 0) * wave[y*gridSize+x]
			}
			require.InDelta(t, cmplx.Abs(sum)/16, actual, 1e-9)
		}
	}
}

// newWave returns the complex exponential with the given frequencies in cycles per cell.
func newWave(frequencyX, frequencyY float64) *[cellCount]complex128 {
	var wave [cellCount]complex128
	for index := range wave {
		wave[index] = cmplx.Rect(1, 2*math.Pi*(frequencyX*float64(index%gridSize)+frequencyY*float64(index/gridSize)))
	}
	return &wave
}
