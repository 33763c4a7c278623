package gan

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// createDepositTrainer also returns a task in which the trainer's style is the only member.
func createDepositTrainer(t testing.TB, config *Config, pairCount int) (training.DepositTrainer, training.PartnerTask) {
	trainer, err := config.NewModel(nil).NewDepositTrainer(pretrainBase(t, config, renderPairs(config, 0, pairCount), nil).GetBase())
	require.NoError(t, err)
	return trainer, training.PartnerTask{Deposit: trainer.GetDeposit(), Average: trainer.GetDeposit().Trunk}
}

func copyWithEmptyCache(original training.DepositTrainer) *trainer {
	return &trainer{config: original.(*trainer).config, base: original.(*trainer).base}
}

// A change of these values needs new model names.
func TestDepositDefinitionsArePinned(t *testing.T) {
	var actual []string
	for _, config := range listDepositConfigs() {
		definition, err := config.CreateDefinition()
		require.NoError(t, err)
		require.NoError(t, model.CheckTensorNames(definition.GetManifest()))
		layout, err := model.NewLayout(definition)
		require.NoError(t, err)
		deposit := exportDeposit(config.newDeposit())
		actual = append(actual, fmt.Sprintf("%s %x trunk %d head %d generator %d",
			config.Name, layout.GetDigest()[:4], len(deposit.Trunk), len(deposit.Head), config.newGenerator().ListParameters().CountValues()))
	}
	require.Equal(t, []string{
		"sketch16-v3 05c03980 trunk 8448 head 8954 generator 11328",
		"sketch32-v3 b7138949 trunk 19200 head 13582 generator 26368",
		"sketch128-v3 95285dc5 trunk 32768 head 15954 generator 44528",
		"sketch256-v3 f1fa59ab trunk 32768 head 15954 generator 44528",
	}, actual)
}

func TestEveryDepositModelTrainsAndDraws(t *testing.T) {
	t.Parallel()
	for _, config := range listDepositConfigs() {
		t.Run(config.Name, func(t *testing.T) {
			t.Parallel()
			config := getShortConfig(config.Name)
			trainer, task := createDepositTrainer(t, config, minPairCount)
			partner, err := trainer.LearnPartner(t.Context(), task)
			require.NoError(t, err)
			members := []training.Member{
				{MemberStyle: &apiv1.MemberStyle{Studio: "own", Weight: 0.5}},
				{MemberStyle: &apiv1.MemberStyle{Studio: "partner", Weight: 0.5}, Partner: partner},
			}
			result, err := trainer.AssembleGenerator(t.Context(), members)
			require.NoError(t, err)
			require.Equal(t, partner.QualityProblem, result.GetStyles()[1].GetQualityProblem())
			generator, err := LoadGenerator(result.GetGenerator())
			require.NoError(t, err)
			sketch, err := generator.Draw(renderPairs(config, 0, 1).GetPhoto(0), nil, 1)
			require.NoError(t, err)
			require.Len(t, sketch, config.ImageSize*config.ImageSize)
			require.NotZero(t, slices.Max(sketch))

			members[1].Partner = nil
			_, err = trainer.AssembleGenerator(t.Context(), members)
			require.ErrorContains(t, err, "member 1 (partner)")
		})
	}
}

func TestLearnPartner(t *testing.T) {
	t.Parallel()
	config := getShortConfig("sketch16-v3")
	config.SampleCount, config.TeacherStepCount, config.DepositStepCount, config.GeneratorStepCount = 96, 300, 300, 100
	trainer, task := createDepositTrainer(t, config, 32)
	learnPartner := func(t *testing.T, changeTask func(*training.PartnerTask)) *training.PartnerStyle {
		changed := task
		changed.Deposit = trainer.GetDeposit()
		changeTask(&changed)
		style, err := trainer.LearnPartner(t.Context(), changed)
		require.NoError(t, err)
		return style
	}
	first := learnPartner(t, func(*training.PartnerTask) {})
	require.Empty(t, first.QualityProblem)
	require.False(t, first.IsReused)

	t.Run("reuses a generator with another average", func(t *testing.T) {
		style := learnPartner(t, func(task *training.PartnerTask) {
			task.Seed, task.KeptGenerator, task.Average = 1, first.Generator, exportDeposit(config.newDeposit()).Trunk
			nn.CombineValues(task.Average, task.Average, 0.8, task.Deposit.Trunk, 0.2)
		})
		require.True(t, style.IsReused)
		require.Equal(t, first.Generator, style.Generator)
		require.InDelta(t, first.HeldOutError, style.HeldOutError, 0.01, "the fit undoes the division by the cohort's size")
	})
	t.Run("verifies cached statistics against each average", func(t *testing.T) {
		changed := task
		changed.KeptGenerator, changed.Average = first.Generator, exportDeposit(config.newDeposit()).Trunk
		nn.CombineValues(changed.Average, changed.Average, 0.8, task.Deposit.Trunk, 0.2)
		nn.FillNormal(changed.Average[:64], 1, rand.New(rand.NewPCG(1, 1)))
		cached := learnPartner(t, func(task *training.PartnerTask) { *task = changed })
		require.True(t, cached.IsReused)
		require.NotEqual(t, first.HeldOutError, cached.HeldOutError)
		uncached, err := copyWithEmptyCache(trainer).LearnPartner(t.Context(), changed)
		require.NoError(t, err)
		require.Equal(t, uncached, cached)
	})
	t.Run("replaces an unfit or damaged generator", func(t *testing.T) {
		var header keptHeader
		values, err := record.Decode(first.Generator, &header)
		require.NoError(t, err)
		blank, err := record.Encode(keptHeader{header.Model, header.HeadChecksum, 1}, make([]float32, len(values)))
		require.NoError(t, err)
		worsened, err := record.Encode(keptHeader{header.Model, header.HeadChecksum, header.Error - 0.06}, values)
		require.NoError(t, err)
		for _, kept := range [][]byte{blank, worsened, first.Generator[:100]} {
			require.Equal(t, first, learnPartner(t, func(task *training.PartnerTask) { task.KeptGenerator = kept }))
		}
	})
	t.Run("replaces the generator of another deposit", func(t *testing.T) {
		require.False(t, learnPartner(t, func(task *training.PartnerTask) {
			task.KeptGenerator = first.Generator
			task.Deposit.Head[0] += 0.001
		}).IsReused)
	})
	t.Run("marks unusable weights as poor", func(t *testing.T) {
		for _, scale := range []float32{0, 1e3, 1e30} {
			require.NotEmpty(t, learnPartner(t, func(task *training.PartnerTask) {
				nn.CombineValues(task.Deposit.Head, task.Deposit.Head, scale, task.Deposit.Head, 0)
			}).QualityProblem, "scale %g", scale)
		}
	})
	t.Run("refuses invalid tasks", func(t *testing.T) {
		invalid := task
		invalid.Average = invalid.Average[1:]
		_, err := trainer.LearnPartner(t.Context(), invalid)
		require.ErrorContains(t, err, "average: got")
		invalid.Deposit = trainer.GetDeposit()
		invalid.Deposit.Head[3] = float32(math.NaN())
		_, err = trainer.LearnPartner(t.Context(), invalid)
		require.ErrorContains(t, err, "deposit: value 3")
	})
	t.Run("stops when canceled", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := trainer.LearnPartner(ctx, task)
		require.ErrorIs(t, err, context.Canceled)
	})
}

func TestDigestCacheIsBounded(t *testing.T) {
	var cache digestCache[*sketchStatistics]
	for index := range uint8(2 * maxCacheEntryCount) {
		key, statistics := [32]byte{index}, new(sketchStatistics)
		require.Nil(t, cache.getValue(key))
		cache.addValue(key, statistics)
		require.Same(t, statistics, cache.getValue(key))
	}
	require.Len(t, cache.entries, maxCacheEntryCount)
}

func TestOnlyAnOutlierIsClipped(t *testing.T) {
	var tape nn.Tape
	clipped := (&outlierClipper{maxRelativeDistance: 1.3}).clipResiduals(&tape,
		nn.NewConstant(nn.NewShape(4, 1, 1, 1), []float32{1, -1.1, 5, 0.5}))
	require.InDeltaSlice(t, []float32{1, -1.1, 0.27, 0.5}, clipped.Values, 0.01)
}

// BenchmarkLearnPartner times all of a requester's work for one partner's style, with a new and with a reused generator.
func BenchmarkLearnPartner(b *testing.B) {
	for _, config := range listDepositConfigs() {
		b.Run(config.Name, func(b *testing.B) {
			config.TeacherStepCount, config.DepositStepCount, config.CriticRunCount = 400, 400, 1
			trainer, task := createDepositTrainer(b, config, 32)
			for _, name := range []string{"new", "reused"} {
				var style *training.PartnerStyle
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						var err error
						style, err = trainer.LearnPartner(b.Context(), task)
						require.NoError(b, err)
					}
					require.Equal(b, name == "reused", style.IsReused)
				})
				if style != nil {
					task.KeptGenerator = style.Generator
				}
			}
		})
	}
}

func TestGrayTeacherStartsWithTheHatchOfItsSketches(t *testing.T) {
	const period = 3
	config := getShortConfig("sketch16-v3")
	p, generator := &pretraining{workspace: config.acquireWorkspace(1, 0)}, config.newGenerator()
	defer p.releaseTape()
	reals := config.newSampleSet(minPairCount, config.ImageSize)
	reals.photos = slices.Repeat([]uint8{255}, len(reals.photos))
	for index := range reals.sketches {
		row, image := index/config.ImageSize%config.ImageSize, index/(config.ImageSize*config.ImageSize)
		if (index%config.ImageSize+row+image)%period == 0 {
			reals.sketches[index] = 255
		}
	}
	p.initializeHatches(generator, reals)
	for index, value := range generator.Planes.Values[:config.PlaneSize*config.PlaneSize] {
		require.Equal(t, (index%config.PlaneSize+index/config.PlaneSize)%period == 0, value > 0, "index %d", index)
	}
}
