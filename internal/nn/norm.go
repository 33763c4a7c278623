package nn

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/nn/kernel"
)

// ConditionalNorm is batch normalization with a scale and a shift per channel and image, followed by a leaky ReLU.
type ConditionalNorm struct {
	// Scales and Shifts have one vector per channel. The caller sets them before Forward.
	Scales, Shifts []Vector
	// ScaleGradients and ShiftGradients are set by Backward.
	ScaleGradients, ShiftGradients []Vector
	// RunningMeans and RunningVariances are moving averages of the batch statistics, with a momentum of 0.1.
	RunningMeans, RunningVariances []float32
	// IsFrozen selects the running statistics instead of those of the batch, and stops their updates.
	IsFrozen bool

	slope float32
	// means and inverseDeviations are the statistics that the last Forward used.
	means, inverseDeviations []float32
}

// NewConditionalNorm returns a layer with scales and running variances of 1. slope is that of the leaky ReLU.
func NewConditionalNorm(channelCount int, slope float32) *ConditionalNorm {
	norm := &ConditionalNorm{
		Scales: make([]Vector, channelCount), Shifts: make([]Vector, channelCount),
		ScaleGradients: make([]Vector, channelCount), ShiftGradients: make([]Vector, channelCount),
		RunningMeans: make([]float32, channelCount), RunningVariances: make([]float32, channelCount),
		slope: slope, means: make([]float32, channelCount), inverseDeviations: make([]float32, channelCount),
	}
	for channel := range channelCount {
		norm.Scales[channel], norm.RunningVariances[channel] = Broadcast(1), 1
	}
	return norm
}

// Forward sets output to the normalized, scaled, shifted and activated input.
func (n *ConditionalNorm) Forward(output, input Tensor) {
	for channel, plane := range input {
		n.updateStatistics(channel, plane)
		scale, shift := n.getAffine(channel)
		kernel.Activate(output[channel].getPixels(), plane.getPixels(), scale, shift, n.slope, plane.getShape())
	}
}

func (n *ConditionalNorm) updateStatistics(channel int, input Plane) {
	const momentum, epsilon = 0.1, 1e-5
	mean, variance := n.RunningMeans[channel], n.RunningVariances[channel]
	if !n.IsFrozen {
		sum, squareSum := input.SumMoments(input)
		count := float32(BatchSize * input.size * input.size)
		mean = sum.Sum() / count
		variance = max(squareSum.Sum()/count-mean*mean, 0)
		n.RunningMeans[channel] += momentum * (mean - n.RunningMeans[channel])
		n.RunningVariances[channel] += momentum * (variance - n.RunningVariances[channel])
	}
	n.means[channel], n.inverseDeviations[channel] = mean, float32(1/math.Sqrt(float64(variance+epsilon)))
}

// getAffine folds the normalization of a channel into its scale and shift.
func (n *ConditionalNorm) getAffine(channel int) (scale, shift Vector) {
	mean, inverseDeviation, scales, shifts := n.means[channel], n.inverseDeviations[channel], &n.Scales[channel], &n.Shifts[channel]
	for image := range BatchSize {
		scale[image] = scales[image] * inverseDeviation
		shift[image] = shifts[image] - scale[image]*mean
	}
	return scale, shift
}

// Backward replaces gradient, that of the last Forward's output, by that of its input.
func (n *ConditionalNorm) Backward(gradient, input Tensor) {
	for channel, plane := range input {
		mean, inverseDeviation := n.means[channel], n.inverseDeviations[channel]
		scale, shift := n.getAffine(channel)
		pixels := gradient[channel].getPixels()
		sum, productSum := kernel.ActivateBackward(pixels, plane.getPixels(), scale, shift, n.slope, plane.getShape())
		scaleGradients := &n.ScaleGradients[channel]
		var meanTerm, varianceTerm float32
		for image := range BatchSize {
			scaleGradients[image] = (productSum[image] - mean*sum[image]) * inverseDeviation
			meanTerm += scale[image] * sum[image]
			varianceTerm += scale[image] * scaleGradients[image]
		}
		n.ShiftGradients[channel] = sum
		var inputScale, offset float32 // The gradient through the batch statistics is input·inputScale + offset.
		if !n.IsFrozen {
			count := float32(BatchSize * plane.size * plane.size)
			inputScale = -varianceTerm * inverseDeviation / count
			offset = -meanTerm/count - inputScale*mean
		}
		kernel.Combine(pixels, pixels, plane.getPixels(), scale, Broadcast(inputScale), Broadcast(offset), plane.getShape())
	}
}
