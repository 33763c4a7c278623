package gan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/nn"
)

// stepKind is one kind of training step with its count of multiply-adds per pixel. The count is that of direct
// convolutions and dense pooling, whatever algorithm the layers use.
type stepKind struct {
	name             string
	multiplyAddCount int
	runStep          func()
}

func countMultiplyAdds(convolutions []*nn.Convolution) (count int) {
	for _, convolution := range convolutions {
		count += len(convolution.Weights.Values)
	}
	return count
}

func listStepKinds() []stepKind {
	a, pretraining := newTestAdversary(), newTestAdversary()
	pretrainOptimizer := nn.NewAdam(pretraining.network.listParameters(), 0.9, 0.999)
	newStyles := func() *styleTrainer {
		source := newTestAdversary()
		s := &styleTrainer{workspace: source.workspace}
		for range 4 {
			s.members, s.heads, s.styles = append(s.members, member{Weight: 0.25}), append(s.heads, source.realMean), append(s.styles, newStyle(s.config))
		}
		s.optimizer = nn.NewAdam(s.network.listParameters(s.styles...), adamMeanDecay, adamSquareDecay)
		return s
	}
	styles := newStyles()
	_, runBlendStep := newStyles().prepareBlend()

	generatorForward, trunkForward := countMultiplyAdds(a.network.convolutions), countMultiplyAdds(a.trunk.convolutions)+len(a.pass.moments)
	generatorToStyles := countMultiplyAdds(a.network.convolutions[1:]) + a.config.TextureCount*nn.TapCount*a.config.GeneratorWidth
	trunkToWeights := trunkForward + countMultiplyAdds(a.trunk.convolutions[1:])
	blendStep := generatorForward + 2*trunkForward + generatorToStyles
	return []stepKind{
		{"pretrain", 2*generatorForward + generatorToStyles, func() { pretraining.runPretrainStep(pretrainOptimizer) }},
		{"adversarial", blendStep + generatorForward + trunkForward + 2*trunkToWeights, a.runStep},
		{"head", trunkForward, newTestAdversary().runHeadStep},
		{"style", blendStep + generatorForward, func() { styles.runStyleStep(0) }},
		{"blend", blendStep, func() { runBlendStep(0) }},
	}
}

func TestStepsDoNotAllocate(t *testing.T) {
	for _, kind := range listStepKinds() {
		require.Zero(t, testing.AllocsPerRun(3, kind.runStep), kind.name)
	}
}

func BenchmarkStep(b *testing.B) {
	size := builtInConfigs[0].ImageSize
	for _, kind := range listStepKinds() {
		b.Run(kind.name, func(b *testing.B) {
			for b.Loop() {
				kind.runStep()
			}
			b.ReportMetric(float64(2*kind.multiplyAddCount*nn.BatchSize*size*size)*float64(b.N)/float64(b.Elapsed().Nanoseconds()), "GFLOP/s")
		})
	}
}

// BenchmarkMix trains all rounds of all 4 members, and the requester's generator, on one thread. Pretraining is untimed.
func BenchmarkMix(b *testing.B) {
	mix := newTestMix(b, 1, 4)
	base, err := mix.trainers[0].Pretrain(b.Context(), 1)
	require.NoError(b, err)
	for b.Loop() {
		task := mix.runRounds(b)
		task.Base = base
		_, err := mix.trainers[0].TrainGenerator(b.Context(), task, nil)
		require.NoError(b, err)
	}
}
