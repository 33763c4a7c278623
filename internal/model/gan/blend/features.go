package blend

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// binCount overlapping ranges of the guide separate the backdrop, both sides of the outline and the interior.
const binCount = 6

// ExteriorGuide is the guide half a pixel outside the outline. Ink that is added beyond it only widens the line.
const ExteriorGuide = 0.35

// MatchFeatures changes the cross-fade by gradient descent until its filter responses are the weighted mean of the layers'.
// That restores the textures that a cross-fade weakens. It is for images whose strokes are too narrow for TransportInk.
// Responses are compared after averaging over a neighborhood, and over the pixels with similar values of guide, from 0 to 1.
// A pixel whose guide is below minGuide gains no ink.
func MatchFeatures(layers []Layer, guide plane.Plane, minGuide float32, filters *network.SketchFilters) plane.Plane {
	const stepCount, momentum, rate = 16, 0.7, 0.12
	// The weights are those of the neighborhoods and of the distance from the cross-fade. A weaker anchor adds noise.
	const localWeight, anchorWeight = 0.2, 0.2
	// The widest filters respond mostly to the outline, whose contrast a blend of two line widths need not keep.
	const wideFilterWeight = 0.2
	channelWeights := nn.NewConstant(nn.NewShape(1, 1, 1, network.EmbeddingSize), slices.Repeat([]float32{1}, network.EmbeddingSize))
	for channel := range network.WideChannelCount {
		channelWeights.Values[network.ToneChannelCount+channel] = wideFilterWeight
	}
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	mean, taps := CrossFade(layers), nn.NewGaussianTaps(1.5)
	target := make([]float32, len(mean.Values)*network.EmbeddingSize)
	for _, layer := range layers {
		nn.AddScaledValues(target, filters.ComputeResponses(tape, wrapPlane(tape, layer.Ink)).Values, layer.Weight)
	}
	ink, velocity := slices.Clone(mean.Values), make([]float32, len(mean.Values))
	for step := range stepCount {
		tape.Reset()
		sketch := tape.NewVariable(nn.NewShape(1, mean.Height, mean.Width, 1))
		copy(sketch.Values, ink)
		responses := filters.ComputeResponses(tape, sketch)
		residuals := tape.NewInput(responses.Shape)
		nn.CombineValues(residuals.Values, responses.Values, 1, target, -1)
		residuals = tape.ScaleChannels(residuals, channelWeights)
		addBinMeans(tape.GetGradients(responses), residuals.Values, guide)
		nn.AddScaledValues(tape.GetGradients(responses), tape.Blur(residuals, taps).Values, localWeight)
		tape.Backpropagate()
		stepSize := rate * min(1, 2-2*float32(step)/stepCount)
		for i, gradient := range tape.GetGradients(sketch) {
			velocity[i] = momentum*velocity[i] + gradient + anchorWeight*(ink[i]-mean.Values[i])
			ink[i] = plane.Clamp(ink[i]-stepSize*velocity[i], 0, 1)
			if guide.Values[i] < minGuide {
				ink[i] = min(ink[i], mean.Values[i])
			}
		}
	}
	return plane.Plane{Width: mean.Width, Height: mean.Height, Values: ink}
}

// addBinMeans adds to each pixel of sums the mean of residuals over the pixels with a similar value of guide.
func addBinMeans(sums, residuals []float32, guide plane.Plane) {
	type vector = [network.EmbeddingSize]float32
	var totals [binCount + 1]vector
	var areas [binCount + 1]float32
	findBin := func(value float32) (bin int, upperShare float32) {
		position := value * (binCount - 1)
		return int(position), position - float32(int(position))
	}
	for index, value := range guide.Values {
		bin, share := findBin(value)
		areas[bin], areas[bin+1] = areas[bin]+1-share, areas[bin+1]+share
		lower, upper := &totals[bin], &totals[bin+1]
		for channel, residual := range (*vector)(residuals[index*network.EmbeddingSize:]) {
			lower[channel] += (1 - share) * residual
			upper[channel] += share * residual
		}
	}
	for index, value := range guide.Values {
		bin, share := findBin(value)
		lower, upper, lowerScale, upperScale := &totals[bin], &totals[bin+1], (1-share)/(areas[bin]+1), share/(areas[bin+1]+1)
		pixel := (*vector)(sums[index*network.EmbeddingSize:])
		for channel := range pixel {
			pixel[channel] += lowerScale*lower[channel] + upperScale*upper[channel]
		}
	}
}
