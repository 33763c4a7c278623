package retired

import "github.com/sketchmix/sketchmix/internal/retired/nn"

// Fractions of the gradient that pass a clamp, so that a saturated part can recover.
const inkLeak, textureLeak = 0.05, 0.1

// silhouetteSpacing is that of the copies of the garment's mask, in frame units.
const silhouetteSpacing = 2

// renderer draws one batch in any style, and computes the style's gradients.
type renderer struct {
	regions *regions
	// seeds determine each image's crops of the noise and of the waves.
	seeds [nn.BatchSize]uint64
	// output is the sketch. A loss sets outputGradient before runBackward.
	output, outputGradient nn.Plane

	// silhouettes are copies of the garment's mask on a 3×3 grid of offsets, which widen the shading filter's reach.
	silhouettes                  nn.Tensor
	noise, rawTextures, textures nn.Tensor
	layers, scratch              nn.Tensor
	unclamped                    nn.Plane
	mixer                        nn.Pointwise
	waveTable                    *waveTable
}

func newRenderer(size int) *renderer {
	return &renderer{
		regions: newRegions(size), waveTable: newWaveTable(size), silhouettes: nn.NewTensor(nn.TapCount, size),
		output: nn.NewPlane(size), outputGradient: nn.NewPlane(size), unclamped: nn.NewPlane(size),
		noise: nn.NewTensor(noisePlaneCount, size), rawTextures: nn.NewTensor(textureCount, size), textures: nn.NewTensor(textureCount, size),
		layers: nn.NewTensor(layerCount, size), scratch: nn.NewTensor(layerCount, size),
	}
}

// setBatch computes the inputs that all styles share.
func (r *renderer) setBatch(g *geometry, seeds *[nn.BatchSize]uint64) {
	r.regions.setGeometry(g)
	r.silhouettes[centerTap].SetRamp(g.distance, 0.5, -0.5)
	spreadCenterPlane(r.silhouettes, silhouetteSpacing*r.output.GetSize()/frameUnits)
	r.seeds = *seeds
	offsetCount := uint64(noiseTableWidth - r.output.GetSize())
	for plane, table := range getNoiseTables(r.output.GetSize()) {
		crops := nn.Crops{RowStride: noiseTableWidth}
		for image, seed := range seeds {
			crops.Values[image] = table[(seed>>32)%offsetCount*noiseTableWidth+(seed>>32)/offsetCount%offsetCount:]
		}
		r.noise[plane].SetCrops(&crops, 1)
	}
}

// runForward sets output.
func (r *renderer) runForward(s *style) {
	r.waveTable.setWaves(s.waves)
	crops := r.waveTable.getCrops(r.waveTable.values, &r.seeds)
	r.rawTextures[0].SetCrops(&crops, 1)
	s.noiseFilters.Forward(r.rawTextures[1:], r.noise)
	r.mixer.Forward(r.layers, r.regions.masks, s.regionWeights.Values)
	r.unclamped.Set(r.layers[baseLayer])
	for index, texture := range r.textures {
		texture.SetClamped(r.rawTextures[index], -1, 1)
		r.addProduct(texture, r.layers[1+index])
	}

	// The inner shading filters 1 - silhouette, up to sign, so that it vanishes far from the outline as the outer one does.
	var innerSum float32
	for i := innerShading; i < len(s.shading.Weights.Values); i += shadingCount {
		innerSum += s.shading.Weights.Values[i]
	}
	shading := r.scratch[1:][:shadingCount]
	s.shading.Forward(shading, r.silhouettes)
	shading[innerShading].SetAffine(shading[innerShading], nn.Broadcast(1), nn.Broadcast(-innerSum))
	r.addProduct(shading[outerShading], r.regions.outside)
	r.addProduct(shading[innerShading], r.regions.inside)
	r.output.SetClamped(r.unclamped, 0, 1)
}

func (r *renderer) addProduct(left, right nn.Plane) {
	r.scratch[0].SetProduct(left, right)
	r.unclamped.SetWeightedSum(r.unclamped, 1, r.scratch[0], 1)
}

// runBackward adds to the gradients of the style of the last runForward.
//
// baseGradient, unless it is nil, reaches only the base and the shading, and ignores the clamp: a pixel loss against
// textures of random phase would otherwise fade them, or hide them below 0.
func (r *renderer) runBackward(s *style, baseGradient *nn.Plane) {
	gradients := r.scratch
	gradient := gradients[baseLayer]
	gradient.Set(r.outputGradient)
	scaleWhereClamped(gradient, r.unclamped, 0, 1, inkLeak)
	for index, texture := range r.textures {
		gradients[1+index].SetProduct(gradient, texture)
		texture.SetProduct(gradient, r.layers[1+index]) // From here on, textures holds their gradients.
		scaleWhereClamped(texture, r.rawTextures[index], -1, 1, textureLeak)
	}
	s.noiseFilters.BackwardParameters(r.noise, r.textures[1:])
	crops := r.waveTable.getCrops(r.waveTable.gradients, &r.seeds)
	r.textures[0].AddToCrops(&crops, 1)
	r.waveTable.runBackward(s.waves)

	if baseGradient != nil {
		gradient.SetWeightedSum(gradient, 1, *baseGradient, 1)
	}
	r.mixer.BackwardParameters(s.regionWeights.Gradients, r.regions.masks, gradients)
	shading := gradients[1:][:shadingCount]
	shading[outerShading].SetProduct(gradient, r.regions.outside)
	shading[innerShading].SetProduct(gradient, r.regions.inside)
	s.shading.BackwardParameters(r.silhouettes, shading)
	_, innerSums := gradient.SumMoments(r.regions.inside)
	for i, innerSum := innerShading, innerSums.Sum(); i < len(s.shading.Weights.Gradients); i += shadingCount {
		s.shading.Weights.Gradients[i] -= innerSum
	}
}

func scaleWhereClamped(gradient, value nn.Plane, low, high, factor float32) {
	gradient.ScaleWhereNegative(value, 1, -low, factor)
	gradient.ScaleWhereNegative(value, -1, high, factor)
}
