package retired

import (
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	// A style's layers are its base and the amplitudes of its three textures: a sum of waves and two filtered noises.
	layerCount = 4
	// The shading filter has one output for outside the garment and one for inside.
	shadingCount = 2
)

// style draws clamp(base + shading + Σ amplitude[k]·clamp(texture[k], -1, 1), 0, 1). The base and each amplitude are weighted
// sums of the regions, and the shading filters the garment's silhouette.
type style struct {
	regionWeights, shadingWeights, noiseWeights, noiseBiases []float32
	waves                                                    waves
}

// newStyle returns a style of zeros and views of its weights, whose names start with prefix.
func newStyle(imageSize int, prefix string) (s style, tensors []model.NamedTensor) {
	addTensor := func(name string, shape ...int) []float32 {
		count := 1
		for _, length := range shape {
			count *= length
		}
		tensors = append(tensors, model.NamedTensor{Name: prefix + "." + name, Shape: shape, Values: make([]float32, count)})
		return tensors[len(tensors)-1].Values
	}
	waveCount := wavesPerScale * min(imageSize/frameUnits, 2)
	s.regionWeights = addTensor("region_weights", regionCount, layerCount)
	s.waves.frequencies, s.waves.weights = addTensor("wave_frequencies", waveCount, 2), addTensor("wave_weights", waveCount, 2)
	s.waves.bias, s.shadingWeights = addTensor("wave_bias", 1), addTensor("shading.weight", tapCount, 3, 3, shadingCount)
	s.noiseWeights = addTensor("noise_filter.weight", noisePlaneCount, 3, 3, noisePlaneCount)
	s.noiseBiases = addTensor("noise_filter.bias", noisePlaneCount)
	return s, tensors
}

func (s style) drawSketch(r *regions, seed uint64) plane.Plane {
	size := r.distance.Width
	layers := mixPlanes(r.masks, s.regionWeights, make([]float32, layerCount))
	textures := mixPlanes(listTaps(1, cropNoise(size, seed)...), s.noiseWeights, s.noiseBiases)
	ink := layers[0]
	for index, texture := range append([]plane.Plane{s.waves.drawWaves(size, seed)}, textures...) {
		ink = addScaled(ink, clampPlane(texture, -1, 1).MultiplyValues(layers[1+index]), 1)
	}

	// Copies of the silhouette, 2 frame units apart, widen the filter's reach.
	silhouettes := listTaps(2*size/frameUnits, applyRamp(r.distance, 0.5, -0.5))
	shading := mixPlanes(listTaps(1, silhouettes...), s.shadingWeights, make([]float32, shadingCount))
	// The inner shading filters 1 - silhouette, up to sign, so that it vanishes far from the outline as the outer one does.
	var innerSum float32
	for i := 1; i < len(s.shadingWeights); i += shadingCount {
		innerSum += s.shadingWeights[i]
	}
	ink = addScaled(ink, shading[0].MultiplyValues(r.outside), 1)
	return clampPlane(addScaled(ink, applyAffine(shading[1], 1, -innerSum).MultiplyValues(r.inside), 1), 0, 1)
}
