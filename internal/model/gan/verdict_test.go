package gan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// stripeDrawer fills the garment with horizontal stripes whose period in pixels is its value.
type stripeDrawer int

func (stripeDrawer) ListParameters() nn.Parameters { return nil }

func (period stripeDrawer) Draw(prepared []uint8, seed uint64) []uint8 {
	const size = 128
	sketch := make([]uint8, size*size)
	for index := range sketch {
		if (index/size+5*int(seed))%int(period) < int(period)/2 {
			sketch[index] = prepared[index*len(prepared)/len(sketch)] / 2
		}
	}
	return sketch
}

// createStripedTrainer returns a trainer of a color model whose teacher has drawn stripes with a period of 16 pixels.
func createStripedTrainer(t *testing.T) (*trainer, *workspace) {
	config := getShortConfig("sketch128-v2")
	config.SampleCount, config.TeacherStepCount, config.GeneratorStepCount = minPairCount, 2, 2
	config.HeadStepCount, config.LiveStepCount, config.RoundStepCount, config.RoundCount = 200, 1, 200, 2
	striped, w := createTrainer(t, config, renderPairs(config, 0, minPairCount)).(*trainer), config.acquireWorkspace(1, 1)
	t.Cleanup(w.releaseTape)
	samples := striped.base.samples
	for index := range samples.getCount() {
		copy(samples.getSketch(index), stripeDrawer(16).Draw(samples.getPhoto(index), uint64(index)))
	}
	return striped, w
}

func TestHeadRevealsTheContrastDirectionAndPeriodOfWideStripes(t *testing.T) {
	striped, w := createStripedTrainer(t)
	task := trainPartner(t, striped.config, striped)
	discriminator, err := w.loadFrozenDiscriminator(task.GetShared(), task.GetMembers()[1].GetRow())
	require.NoError(t, err)
	require.Less(t, w.measurePartnerFit(stripeDrawer(16), striped.base.samples, discriminator).PatternLoss, maxPatternLoss)
	require.Greater(t, w.measurePartnerFit(stripeDrawer(4), striped.base.samples, discriminator).PatternLoss, maxPatternLoss)
	wave := w.findStripes(w.computeInteriorEmbedding(striped.base.samples, discriminator, patternSampleCount))
	require.NotNil(t, wave.Values)
	require.Equal(t, slices.Repeat([]float32{1}, w.PlaneSize), wave.GetRow(0))
	require.Less(t, wave.GetPixel(0, 8), float32(-0.9))
}

func TestPoorTeacherSetsTheHeadsStatusAndChangesNoWeight(t *testing.T) {
	config := getShortConfig("sketch16-v2")
	partner := createTrainer(t, config, renderPairs(config, 0, 32)).(*trainer)
	task := &apiv1.HeadTask{Model: config.Name, Shared: config.newInitialDiscriminator().ListTrunk().AppendValues(nil)}
	trainHead := func(teacherError float64) *apiv1.HeadResult {
		partner.base.Fit = fit{Error: teacherError, TargetRMS: 1}
		head, err := partner.TrainHead(t.Context(), task)
		require.NoError(t, err)
		return head
	}
	good, poor := trainHead(0), trainHead(1)
	require.False(t, good.GetIsTeacherPoor())
	require.True(t, poor.GetIsTeacherPoor())
	require.Equal(t, good.GetWeights(), poor.GetWeights())
}

func TestCriticAddsNoInkWhereTheTargetIsBlank(t *testing.T) {
	w := getShortConfig("sketch128-v2").acquireWorkspace(1, 1)
	defer w.releaseTape()
	w.tape.Reset()
	ink, targets := nn.NewParameter("ink", nn.NewShape(1, 2, 4, 1)), w.tape.NewInput(nn.NewShape(1, 1, 2, network.EmbeddingSize))
	targets.Values[0], targets.Values[network.EmbeddingSize] = 0, 1
	judged := w.protectBlankPaper(&ink.Tensor, targets)
	copy(w.tape.GetGradients(judged), slices.Repeat([]float32{-1, 1}, 4))
	w.tape.Backpropagate()
	require.Equal(t, slices.Repeat([]float32{0, 1, -1, 1}, 2), w.tape.GetGradients(&ink.Tensor))
}

func TestGeneratorStepOnBlankTargetsIgnoresACriticThatRewardsInk(t *testing.T) {
	striped, _ := createStripedTrainer(t)
	critic := network.NewCritic(striped.config.Generator.ChannelCount)
	require.NoError(t, critic.ListParameters().SetValues(slices.Repeat([]float32{0.01}, critic.ListParameters().CountValues())))
	critic.ListParameters().SetTrainable(false)
	trainStep := func(criticWeightFactor float32) []float32 {
		w, generator := striped.config.acquireWorkspace(1, 1), striped.config.newGenerator()
		defer w.releaseTape()
		generator.Initialize(w.random)
		w.tape.Reset()
		reals := striped.base.samples.loadSample(w.tape, 0)
		targets := w.filters.EmbedSketches(w.tape, reals.sketches)
		goal := objective{photos: reals.photos, targets: targets, variance: 1, critic: critic, criticWeightFactor: criticWeightFactor}
		clear(goal.targets.Values)
		w.runGeneratorStep(newGeneratorTrainer(generator, generatorRate, frozenCriticTuning), goal, 1)
		return generator.ListParameters().AppendValues(nil)
	}
	require.True(t, slices.Equal(trainStep(0), trainStep(1)), "the critic changed the generator's weights")
}

func TestGeneratorWithoutItsStripesIsTrainedAgainFromTheirWave(t *testing.T) {
	striped, w := createStripedTrainer(t)
	striped.config.GeneratorStepCount = 30 // The initial noise has the contrast of a pattern.
	generator, _ := trainGenerator(t, striped, trainPartner(t, striped.config, striped))
	planes := generator.styles.drawers[1].(*network.Generator).Planes.Values
	firstRow := planes[len(planes)-w.PlaneSize*w.PlaneSize:][:w.PlaneSize]
	require.Greater(t, slices.Min(firstRow), float32(0.5))
}
