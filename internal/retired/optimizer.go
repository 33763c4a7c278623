package retired

import "github.com/sketchmix/sketchmix/internal/retired/nn"

// Adam's decays and a style's learning rates. journal/generator-design.md has the sweeps.
const (
	adamMeanDecay, adamSquareDecay = 0.7, 0.99

	regionRate, shadingRate, noiseRate, frequencyRate, waveRate = 0.05, 0.004, 0.05, 0.025, 0.05
	// Regions that overlap the distance bands learn slower, so that the bands explain what they can.
	overlapBaseRateFactor, overlapAmplitudeRateFactor = 0.5, 0.3
)

// L1 penalties, which keep a style free of marks that its statistics do not call for. Noise costs more than waves,
// since it can imitate the statistics of a hatch but does not look like one.
const (
	overlapPenalty, wavePenalty, noisePenalty = 0.01, 0.01, 0.03
	// shadingShrinkage is the fraction of the learning rate by which a step moves each shading weight towards 0.
	shadingShrinkage = 0.1
)

// styleOptimizer updates a style with one Adam optimizer per learning rate.
type styleOptimizer struct {
	style                                                          *style
	regionWeights, shading, noiseFilters, frequencies, waveWeights *nn.Adam
}

func newAdam(parameters ...*nn.Parameter) *nn.Adam {
	return nn.NewAdam(parameters, adamMeanDecay, adamSquareDecay)
}

func newStyleOptimizer(s *style) *styleOptimizer {
	return &styleOptimizer{
		style: s, regionWeights: newAdam(s.regionWeights), shading: newAdam(s.shading.Weights), noiseFilters: newAdam(s.noiseFilters.GetParameters()...),
		frequencies: newAdam(s.waves.frequencies), waveWeights: newAdam(s.waves.weights, s.waves.bias),
	}
}

// runScheduledStep takes one of stepCount steps from a new style. The rates are constant over the first half and then
// fall linearly. In between, the waves are reduced to a few.
func (o *styleOptimizer) runScheduledStep(step, stepCount int) {
	const pruningPeriod = 8
	fraction := float32(step) / float32(stepCount)
	o.runStep(min(1, 2*(1-fraction)), fraction)
	if fraction > 0.25 && fraction < 0.7 && step%pruningPeriod == 0 {
		o.style.waves.pruneWaves()
	}
}

// runStep applies and clears the gradients. rateFactor scales every learning rate, and fraction is the completed part
// of the schedule.
func (o *styleOptimizer) runStep(rateFactor, fraction float32) {
	// Regions join from general to specific. A fill that is shared among the photo's levels would follow its brightness.
	activeRegionCount := regionCount
	if fraction < 0.15 {
		activeRegionCount = bandCount
	} else if fraction < 0.35 {
		activeRegionCount = shapeRegionCount
	}
	o.updateRegionWeights(rateFactor, activeRegionCount)
	o.shading.Step(rateFactor * shadingRate)
	shrinkage := rateFactor * shadingRate * shadingShrinkage
	for i, weight := range o.style.shading.Weights.Values {
		o.style.shading.Weights.Values[i] -= min(max(weight, -shrinkage), shrinkage)
	}
	o.noiseFilters.Step(rateFactor * noiseRate)

	waves := o.style.waves
	var isRemoved [maxWaveCount]bool
	for wave := range waves.getCount() {
		isRemoved[wave] = waves.getAmplitude(wave) == 0
	}
	o.frequencies.Step(rateFactor * frequencyRate)
	o.waveWeights.Step(rateFactor * waveRate)
	for wave := range waves.getCount() {
		if isRemoved[wave] { // Adam's momentum would bring it back.
			waves.scaleWave(wave, 0)
		}
	}
	waves.snapAlternatingWaves()
	if fraction > 0.45 {
		waves.snapGridWaves()
	}
}

func (o *styleOptimizer) updateRegionWeights(rateFactor float32, activeRegionCount int) {
	const firstOverlap = bandCount * layerCount
	weights, gradients := o.style.regionWeights.Values, o.style.regionWeights.Gradients
	previous := [regionCount * layerCount]float32(weights)
	for i, weight := range weights {
		gradients[i] += [layerCount]float32{waveLayer: wavePenalty, grainLayer: noisePenalty, blotchLayer: noisePenalty}[i%layerCount]
		if i >= firstOverlap && i%layerCount == baseLayer {
			gradients[i] += overlapPenalty * weight / (getMagnitude(weight) + 0.02)
		}
	}
	o.regionWeights.Step(rateFactor * regionRate)
	for i := range weights {
		overlapFactor, minWeight := float32(overlapAmplitudeRateFactor), float32(0)
		if i%layerCount == baseLayer {
			overlapFactor, minWeight = overlapBaseRateFactor, -2
		}
		if i >= firstOverlap {
			weights[i] = previous[i] + (weights[i]-previous[i])*overlapFactor
		}
		weights[i] = max(weights[i], minWeight)
	}
	copy(weights[activeRegionCount*layerCount:], previous[activeRegionCount*layerCount:])
}
