package gan

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/synthetic"
	"github.com/sketchmix/sketchmix/internal/nn"
)

func newTestTrainer() *trainer {
	return &trainer{config: builtInConfigs[0], pairs: synthetic.NewStudio(1, 0).RenderPairs(256, builtInConfigs[0].ImageSize)}
}

// newTestAdversary returns an adversary with a random trunk and probe, and the real statistics of one batch.
func newTestAdversary() *adversary {
	w := newTestTrainer().newWorkspace(1)
	w.trunk = newTrunk(w.config, 1)
	w.trunk.initializeWeights(w.random)
	w.pass = w.trunk.newPass()
	a := newAdversary(w)
	a.sampleBatch()
	a.computeRealStatistics()
	return a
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

func TestGeneratorLossGradients(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		a := newTestAdversary()
		styles, heads := []*nn.Parameter{a.probeStyle, newStyle(a.config)}, [][]float32{a.realMean, make([]float32, len(a.realMean))}
		styles[1].FillUniform(a.random, 0.1)
		var headIndices [nn.BatchSize]int
		for image := range headIndices {
			headIndices[image] = image % 3 / 2
			a.network.styles[image] = styles[headIndices[image]]
		}
		parameters := a.network.listParameters(styles...)
		if a.network.setFrozen(isFrozen); isFrozen {
			parameters = styles
		}
		requireGradients(t, parameters, func() float32 { return a.computeGeneratorGradients(heads, &headIndices, 0.5) })
	}
}

func TestTrunkLossGradients(t *testing.T) {
	a := newTestAdversary()
	requireGradients(t, listParameters(a.trunk.convolutions), func() float32 {
		a.computeRealStatistics()
		a.computeFakeStatistics()
		return a.computeTrunkGradients()
	})
}
