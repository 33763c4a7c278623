package teacher

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// drawSeamedPairs returns freehand pairs whose garments have one seam. The sketches multiply its distance from the center
// by offsetFactor.
func drawSeamedPairs(penWidth, offsetFactor int) *dataset.Pairs {
	const size, pairCount = 128, 6
	pairs, random := dataset.NewPairsWithChannels(pairCount, size, dataset.ColorChannelCount), rand.New(rand.NewPCG(1, 0))
	for index := range pairCount {
		shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.8, Height: 0.7 + 0.1*random.Float64()}
		seamOffset := 16 * (index%3 - 1)
		drawSeam := func(garment phototest.Shirt, offset, width int) plane.Plane {
			left := int(garment.CenterX*size) + offset - width/2
			return garment.DrawMask(size).MultiplyValues(plane.Generate(size, size, func(x, _ int) float32 {
				return plane.ConvertBool(x >= left && x < left+width)
			}))
		}
		photo := plane.MapChannels(shirt.DrawPhoto(size), drawSeam(shirt, seamOffset, 2).Invert().MultiplyValues)
		shirt.CenterX += 0.06 * float64(2*(index%2)-1)
		mask := shirt.DrawMask(size)
		bare := mask.MultiplyValues(mask.Erode(float32(penWidth)).Invert()).Invert()
		bare = bare.MultiplyValues(drawSeam(shirt, offsetFactor*seamOffset, penWidth).Invert())
		copy(pairs.GetPhoto(index), plane.EncodeBytes(photo...))
		copy(pairs.GetSketch(index), plane.EncodeBytes(bare.Invert()))
	}
	return pairs
}

// measureEdgeWeights returns the reward's weight before and after sharpenEdgeReward.
func measureEdgeWeights(t *testing.T, pairs *dataset.Pairs, options Options) (initial, sharpened float32) {
	r, err := newRun(pairs, options)
	require.NoError(t, err)
	require.NoError(t, r.analyzePairs(t.Context()))
	require.NoError(t, r.measureTracing(t.Context()))
	r.scaleToneLoss()
	r.scaleEdgeReward()
	initial = r.edgeWeight
	r.sharpenEdgeReward()
	return initial, r.edgeWeight
}

func TestEdgeRewardDependsOnThePenAndOnTracing(t *testing.T) {
	for name, test := range map[string]struct {
		penWidth, offsetFactor int
		expectedFactor         float32
	}{"thin": {1, 1, thinEdgeFactor}, "thick": {6, 1, 1}, "center line": {1, 0, 0}} {
		initial, sharpened := measureEdgeWeights(t, drawSeamedPairs(test.penWidth, test.offsetFactor), Options{})
		require.InDelta(t, test.expectedFactor, sharpened/initial, 0.01, name)
	}
}

func TestEveryPenThatTracesGetsTheRewardForLines(t *testing.T) {
	washed := drawSeamedPairs(1, 1)
	for index := range washed.GetCount() {
		lines, wash := plane.DecodeBytes(washed.GetSketch(index), washed.Size)[0], 0.1+0.4*float32(index/3)
		sketch := lines.CombineValues(registration.ComputeHull(lines), func(line, inside float32) float32 { return max(line, wash*inside) })
		copy(washed.GetSketch(index), plane.EncodeBytes(sketch))
	}
	for name, pairs := range map[string]*dataset.Pairs{"thin": drawSeamedPairs(1, 1), "thick": drawSeamedPairs(6, 1), "wash": washed} {
		_, weight := measureEdgeWeights(t, pairs, Options{HasLayout: true})
		require.GreaterOrEqual(t, weight, float32(lineEdgeWeight), name)
	}
	_, weight := measureEdgeWeights(t, drawSeamedPairs(1, 0), Options{HasLayout: true})
	require.Zero(t, weight)
}

// countTracingSeamStyles returns how many of 300 styles get an edge reward, although their horizontal seams ignore the photos.
func countTracingSeamStyles() (count int) {
	r, random := &run{options: Options{HasLayout: true}, pairs: selection{Size: 256}}, rand.New(rand.NewPCG(1, 0))
	for range 300 {
		measurements := make([]tracingMeasurement, alignmentSampleCount)
		for index := range measurements {
			for row := range slices.Chunk(measurements[index].inkCells[:], tracingGridSize) {
				ink, edge := random.Float64(), random.Float64()
				for column := range row {
					row[column].ink, row[column].edge, row[column].hasArea = ink, edge, true
				}
			}
		}
		if r.summarizeTracing(measurements).share > 0 {
			count++
		}
	}
	return count
}

func TestHorizontalSeamsRarelyGetTheEdgeReward(t *testing.T) {
	require.Less(t, countTracingSeamStyles(), 10)
}

func TestKnownBugHorizontalSeamsNeverGetTheEdgeReward(t *testing.T) {
	var violation error
	if count := countTracingSeamStyles(); count > 0 {
		violation = fmt.Errorf("%d styles that ignore their photos get a reward for tracing them", count)
	}
	knownbug.ExpectFailure(t, "traced-prints", violation)
}

func createImage(value float32) *nn.Tensor {
	return nn.NewConstant(nn.NewShape(1, 16, 16, 1), slices.Repeat([]float32{value}, 256))
}

func TestEdgeRewardEndsAtTheDarknessOfTheDrawnLines(t *testing.T) {
	fakes, targets, rewards := createImage(0.2), createImage(0), createImage(1).Values
	targets.Values[200], fakes.Values[1], fakes.Values[2], rewards[2] = 0.5, 0.6, 0.6, -1
	newTestShard(new(run)).limitRewards(rewards, fakes, targets, createImage(1))
	require.Equal(t, []float32{1, 0, -1}, rewards[:3])
}

func TestEdgeRewardKeepsGraySeamsAndAWashBesideACuff(t *testing.T) {
	fakes, targets, rewards := createImage(0.4), createImage(0.3), createImage(1).Values
	targets.Values[0], targets.Values[8], targets.Values[128], targets.Values[255] = 0.5, 0.5, 0.5, 1
	copy(fakes.Values, []float32{0.4, 0.6, 0.4, 0.2})
	copy(rewards, []float32{1, 1, -1, -1})
	s := newTestShard(&run{options: Options{HasLayout: true}})
	for range 500 { // The typical line is a running median.
		s.limitRewards(createImage(1).Values, fakes, targets, createImage(1))
		s.mergeLineInks()
	}
	s.limitRewards(rewards, fakes, targets, createImage(1))
	require.Equal(t, []float32{1, 0, -1, 0}, rewards[:4])
}

func TestHatchLowersTheRewardForFaintSeams(t *testing.T) {
	computeWeight := func(hasHatch bool) float32 {
		r, err := newRun(drawSeamedPairs(1, 1), Options{HasLayout: true})
		require.NoError(t, err)
		r.warps, r.tracing, r.hasHatch, r.toneWeight, r.edgeWeight = make([]registration.Warp, 1), tracing{share: 1}, hasHatch, 75, 0.5
		r.sharpenEdgeReward()
		return r.edgeWeight
	}
	require.InDelta(t, 0.5, computeWeight(false), 0.01)
	require.InDelta(t, 0.25, computeWeight(true), 0.01)
}
