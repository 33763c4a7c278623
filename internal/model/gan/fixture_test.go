package gan

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

func getShortConfig(modelName string) *Config {
	config, _ := GetConfig(modelName)
	config.ShortenTraining()
	return config
}

// renderPairs returns pairs of a synthetic studio with the size and the channels of config.
func renderPairs(config *Config, studioIndex, count int) *dataset.Pairs {
	gray := synthetic.NewStudio(1, studioIndex).RenderPairs(count, config.ImageSize)
	if !config.isColor() || gray.IsColor {
		return gray
	}
	color := &dataset.Pairs{Size: gray.Size, IsColor: true, Sketches: gray.Sketches}
	for _, luminance := range gray.Photos {
		color.Photos = append(color.Photos, luminance, luminance/2, 40)
	}
	return color
}

func pretrainBase(t testing.TB, config *Config, pairs *dataset.Pairs, task *apiv1.PretrainTask) *apiv1.PretrainResult {
	result, err := config.Pretrain(t.Context(), pairs, task, func(*apiv1.PretrainProgress) {})
	require.NoError(t, err)
	return result
}

func createTrainer(t testing.TB, config *Config, pairs *dataset.Pairs) training.StyleTrainer {
	trainer, err := config.NewTrainer(pretrainBase(t, config, pairs, &apiv1.PretrainTask{Seed: 1}).GetBase())
	require.NoError(t, err)
	return trainer
}

// trainPartner runs all rounds with partner alone, and returns the requester's task for the members a and b.
func trainPartner(t testing.TB, config *Config, partner training.StyleTrainer) *apiv1.GeneratorTask {
	round := &apiv1.RoundResult{Weights: config.newInitialDiscriminator().ListTrunk().AppendValues(nil)}
	for version := range uint32(config.RoundCount) {
		var err error
		round, err = partner.TrainRound(t.Context(), &apiv1.RoundTask{
			Model: config.Name, Seed: uint64(version), Version: version, Shared: round.GetWeights(), LocalState: round.GetLocalState(),
		})
		require.NoError(t, err)
	}
	head, err := partner.TrainHead(t.Context(), &apiv1.HeadTask{
		Model: config.Name, Shared: round.GetWeights(), LocalState: round.GetLocalState(),
	})
	require.NoError(t, err)
	return &apiv1.GeneratorTask{Model: config.Name, Shared: round.GetWeights(), Members: []*apiv1.MemberStyle{
		{Studio: "a", Weight: 0.5}, {Studio: "b", Weight: 0.5, Row: head.GetWeights()},
	}}
}

func trainGenerator(
	t testing.TB, requester training.StyleTrainer, task *apiv1.GeneratorTask,
) (*Generator, *apiv1.GeneratorResult) {
	result, err := requester.TrainGenerator(t.Context(), task, nil)
	require.NoError(t, err)
	generator, err := LoadGenerator(result.GetGenerator())
	require.NoError(t, err)
	return generator, result
}

func TestEveryModelOfLiveRoundsTrainsAndDraws(t *testing.T) {
	for _, model := range slices.DeleteFunc(ListModels(), training.Model.UsesDeposits) {
		t.Run(model.GetName(), func(t *testing.T) {
			config := getShortConfig(model.GetName())
			config.SampleCount, config.TeacherStepCount, config.GeneratorStepCount = minPairCount, 2, 2
			config.HeadStepCount, config.LiveStepCount, config.RoundStepCount, config.RoundCount = 2, 1, 2, 2
			pairs := renderPairs(config, 0, minPairCount)
			trainer := createTrainer(t, config, pairs)
			generator, _ := trainGenerator(t, trainer, trainPartner(t, config, trainer))
			require.Equal(t, pairs.GetChannelCount(), generator.GetChannelCount())
			sketch, err := generator.Draw(pairs.GetPhoto(0), nil, 1)
			require.NoError(t, err)
			require.Len(t, sketch, model.ImageSize*model.ImageSize)

			imported, err := LoadGeneratorFromTensors(generator.GetTensors(), generator.GetMetadata())
			require.NoError(t, err)
			sketches, err := imported.DrawStyles(pairs.GetPhoto(0), 1)
			require.NoError(t, err)
			blended, err := sketches.Blend(nil)
			require.NoError(t, err)
			require.Equal(t, sketch, blended)
		})
	}
}

// BenchmarkMix times a member's rounds and head, and the requester's generator of one partner, on one thread.
func BenchmarkMix(b *testing.B) {
	for _, config := range listConfigs() {
		b.Run(fmt.Sprint(config.ImageSize), func(b *testing.B) {
			short := getShortConfig(config.Name)
			trainer, err := config.NewTrainer(pretrainBase(b, short, renderPairs(short, 0, 16), nil).GetBase())
			require.NoError(b, err)
			task := trainPartner(b, config, trainer)
			b.Run("member", func(b *testing.B) {
				for b.Loop() {
					trainPartner(b, config, trainer)
				}
			})
			b.Run("requester", func(b *testing.B) {
				for b.Loop() {
					trainGenerator(b, trainer, task)
				}
			})
		})
	}
}
