package retired

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

// The layers of a style: the base, and then the amplitude of each texture.
const (
	baseLayer = iota
	waveLayer
	grainLayer
	blotchLayer
	layerCount
	textureCount = layerCount - 1
)

// The channels of a style's shading filter.
const (
	outerShading = iota
	innerShading
	shadingCount
)

// style holds the generator's weights for one studio's way of drawing:
//
//	ink = clamp(base + shading + Σ amplitude[k]·clamp(texture[k], -1, 1), 0, 1)
//
// The base and each amplitude are weighted sums of the regions. The textures are a sum of waves and two filtered noises.
type style struct {
	// regionWeights has the shape [region][layer]. Amplitudes are not negative.
	regionWeights *nn.Parameter
	// shading filters the garment's silhouette, which draws cast shadows outside the garment and bands inside it.
	shading      *nn.Convolution
	noiseFilters *nn.Convolution
	waves        *waves
}

// newStyle returns a plain outline with faint textures, from which training starts. Their signs and phases are the same
// in every style, so that similar textures of two members add up in a blend.
func newStyle(imageSize int) *style {
	const lineInk, paperInk, amplitude, noiseGain = 0.8, 0.03, 0.08, 0.25
	s := &style{
		regionWeights: nn.NewParameter(regionCount * layerCount), shading: nn.NewConvolution(nn.TapCount, shadingCount, false),
		noiseFilters: nn.NewConvolution(noisePlaneCount, noisePlaneCount, true), waves: newWaves(imageSize),
	}
	for band, distance := range distanceKnots {
		weights := s.regionWeights.Values[band*layerCount:][:layerCount]
		weights[baseLayer] = paperInk + lineInk*max(1-getMagnitude(distance), 0)
		if band < bandCount-1 {
			weights[waveLayer], weights[grainLayer], weights[blotchLayer] = amplitude, amplitude, amplitude
		}
	}
	for plane := range noisePlaneCount {
		s.noiseFilters.Weights.Values[(plane*nn.TapCount+centerTap)*noisePlaneCount+plane] = noiseGain
	}
	return s
}

func getMagnitude(value float32) float32 { return float32(math.Abs(float64(value))) }

// listTensors returns views of the weights, whose names start with prefix.
func (s *style) listTensors(prefix string) []model.NamedTensor {
	tensors := []model.NamedTensor{
		{Name: prefix + ".region_weights", Shape: []int{regionCount, layerCount}, Values: s.regionWeights.Values},
		{Name: prefix + ".wave_frequencies", Shape: []int{s.waves.getCount(), 2}, Values: s.waves.frequencies.Values},
		{Name: prefix + ".wave_weights", Shape: []int{s.waves.getCount(), 2}, Values: s.waves.weights.Values},
		createFlatTensor(prefix+".wave_bias", s.waves.bias.Values),
	}
	tensors = append(tensors, listConvolutionTensors(prefix+".shading", s.shading)...)
	return append(tensors, listConvolutionTensors(prefix+".noise_filter", s.noiseFilters)...)
}

// createCopy returns a style with the same weights. A style has scratch memory, so each goroutine needs its own.
func (s *style) createCopy(imageSize int) *style {
	copied, tensors := newStyle(imageSize), s.listTensors("")
	for i, tensor := range copied.listTensors("") {
		copy(tensor.Values, tensors[i].Values)
	}
	return copied
}
