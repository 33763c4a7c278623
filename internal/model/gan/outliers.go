package gan

import (
	"context"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// outlierClipper limits what a teacher learns from a pair that it fits much worse than the others, such as one with a logo. A
// deposit copies its teacher closely enough to show such a pair. See journal/leakage.md.
type outlierClipper struct {
	// maxRelativeDistance is the multiple of medianDistance above which an image is an outlier.
	maxRelativeDistance float32
	// medianDistance is the running median of the squared norms of the images' residuals.
	medianDistance float32
}

// clipResiduals scales down each image of residuals whose squared norm is well above the median.
func (c *outlierClipper) clipResiduals(tape *nn.Tape, residuals *nn.Tensor) *nn.Tensor {
	const medianStep = 1.03
	factors, length := tape.NewInput(residuals.Shape), len(residuals.Values)/residuals.BatchSize
	for image := range residuals.BatchSize {
		values := residuals.Values[image*length:][:length]
		distance := nn.ComputeDotProduct(values, values) + 1e-9
		switch {
		case c.medianDistance == 0:
			c.medianDistance = distance
		case distance > c.medianDistance:
			c.medianDistance *= medianStep
		default:
			c.medianDistance /= medianStep
		}
		factor := min(1, c.maxRelativeDistance*c.medianDistance/distance)
		for i := range length {
			factors.Values[image*length+i] = factor
		}
	}
	return tape.Multiply(residuals, factors)
}

// listTypicalSamples returns the indices of the reals that teacher does not fit much worse than the others. The teacher has
// learned a little of such a pair despite the clipping, and shows that in its sketches of similar photos.
func (w *workspace) listTypicalSamples(ctx context.Context, teacher *network.Generator, reals *sampleSet) (indices []int, err error) {
	const maxRelativeError = 3
	distances, exteriorErrors := make([]float32, reals.getCount()), make([]float32, reals.getCount())
	err = w.runSteps(ctx, 0, reals.getCount(), func(index int) {
		tape := w.tape
		tape.ResetForInference()
		pair := reals.loadSample(tape, index)
		drawn := teacher.Generate(tape, pair.photos, w.random)
		residuals := tape.Combine(w.filters.EmbedSketches(tape, drawn), 1, w.filters.EmbedSketches(tape, pair.sketches), -1)
		distances[index] = w.measureDistance(residuals, neighborTaps, 0)
		exteriorErrors[index] = tape.AddSquaredError(computeExteriorResiduals(tape, drawn, pair), nil, 0)
	})
	computeLimit := func(values []float32) float32 { return maxRelativeError * plane.ComputeQuantile(values, 0.5) }
	maxDistance, maxExteriorError := computeLimit(distances), computeLimit(exteriorErrors)
	for index, distance := range distances {
		if isOutlier := distance > maxDistance || exteriorErrors[index] > maxExteriorError; !isOutlier {
			indices = append(indices, index)
		}
	}
	return indices, err
}
