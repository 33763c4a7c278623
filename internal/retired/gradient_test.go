package retired

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

// newTestTrainer returns the trainer of a synthetic studio, with a short pretraining.
func newTestTrainer(studioIndex, imageSize int) *trainer {
	config := newBuiltInConfig(DefaultModelName, imageSize, 1)
	config.PretrainStepCount = 96
	pairs := synthetic.NewStudio(1, studioIndex).RenderPairs(128, imageSize)
	return &trainer{config: &config, corpus: newCorpus(pairs, config.CorpusBatchCount), idleWorkspaces: make(chan *workspace, 1)}
}

// newTestAdversary returns an adversary with the initial trunk, a new probe, and the real statistics of one batch.
func newTestAdversary(imageSize int) *adversary {
	w := newTestTrainer(hatchStudio, imageSize).acquireWorkspace(1, 1)
	w.trunk.initializeWeights(false)
	return newAdversary(w, newStyle(imageSize))
}

// requireGradients compares the gradient of each parameter with a central difference of computeLoss, which also adds
// to the gradients. The direction is the gradient with a random positive factor per value, so that the difference stands
// well above the rounding error of the loss.
func requireGradients(t *testing.T, parameters []*nn.Parameter, computeLoss func() float32) {
	t.Helper()
	const stepSize = 2e-3
	random := rand.New(rand.NewPCG(1, 1))
	for index, parameter := range parameters {
		clear(parameter.Gradients)
		computeLoss()
		original, direction := slices.Clone(parameter.Values), make([]float32, len(parameter.Values))
		var derivative, squaredLength float64
		for i, gradient := range parameter.Gradients {
			direction[i] = gradient * random.Float32()
			derivative, squaredLength = derivative+float64(direction[i]*gradient), squaredLength+float64(direction[i]*direction[i])
		}
		length := math.Sqrt(squaredLength)
		computeLossAt := func(distance float64) float64 {
			defer copy(parameter.Values, original)
			addScaled(parameter.Values, direction, float32(distance/length))
			return float64(computeLoss())
		}
		require.InEpsilon(t, (computeLossAt(stepSize)-computeLossAt(-stepSize))/(2*stepSize), derivative/length, 0.03, "parameter %d", index)
	}
}

func TestStyleGradients(t *testing.T) {
	for _, imageSize := range []int{16, 32} {
		a := newTestAdversary(imageSize)
		s := a.probe.style
		// The clamps leak on purpose, so the style stays clear of them.
		for band := range bandCount {
			s.regionWeights.Values[band*layerCount] = 0.45
		}
		s.waves.weights.FillUniform(a.random, 0.1)
		s.shading.Weights.FillUniform(a.random, 0.005)
		parameters := []*nn.Parameter{
			s.regionWeights, s.shading.Weights, s.noiseFilters.Weights, s.noiseFilters.Biases, s.waves.weights, s.waves.frequencies, s.waves.bias,
		}
		requireGradients(t, parameters, func() float32 {
			a.drawFakeBatch(s)
			energy := a.computeSketchGradient(a.realHead)
			a.renderer.runBackward(s, nil)
			return energy
		})
	}
}

func TestTrunkLossGradients(t *testing.T) {
	for _, imageSize := range []int{16, 32} {
		a := newTestAdversary(imageSize)
		a.loadNextBatch()
		a.trunk.convolutions[1].Biases.FillUniform(a.random, 0.3) // A bias of 0 puts blank paper on the activation's kink.
		requireGradients(t, listParameters(a.trunk.convolutions), func() float32 {
			a.computeRealHead()
			a.drawFakeBatch(a.probe.style)
			return a.computeTrunkGradients()
		})
	}
}
