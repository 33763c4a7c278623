package gan

import "github.com/sketchmix/sketchmix/internal/nn"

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
