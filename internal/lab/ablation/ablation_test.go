package ablation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/blendscore"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/retired"
)

func TestStyleHeadsBlendAndPlainAveragingDoesNot(t *testing.T) {
	report, err := Run(t.Context(), Options{
		ModelName: retired.DefaultModelName, Bed: synthetic.TestBed{Photos: synthetic.VariedPhotos}, MixCount: 1, WorkerCount: 1,
		VariantNames: []string{"interpolated-renderer", "plain-averaging", "catch-up-only"},
	})
	require.NoError(t, err)
	require.Len(t, report.Rows, 4)
	method, renderer, averaging, catchUp := report.Rows[0], report.Rows[1], report.Rows[2], report.Rows[3]
	for _, row := range []Row{method, catchUp} {
		require.Less(t, row.Regional.Median, renderer.Regional.Median+0.1)
		require.Less(t, row.ShareError, 0.1)
		require.Greater(t, row.Retrieval, renderer.Retrieval-0.1)
		require.Greater(t, row.BlendedFraction, 0.9)
		require.Equal(t, 1.0, row.ConvergedFraction)
	}
	require.Less(t, catchUp.UploadBytesPerMember, method.UploadBytesPerMember)
	require.Greater(t, averaging.Regional.Median, 0.8)
	require.NotEmpty(t, report.Sheet)
}

// createSyntheticMix returns a mix of the synthetic consortium's first studios, and its evaluator.
func createSyntheticMix(t testing.TB, modelName string, memberCount int) (*Mix, *blendscore.Evaluator) {
	config, _ := retired.GetConfig(modelName)
	config.PretrainStepCount = 96
	mix := &Mix{Config: config, Seed: 1}
	var styles []synthetic.Style
	for index := range memberCount {
		source := synthetic.NewStudio(1, index)
		studio, err := NewStudio(t.Context(), config, source.RenderPairs(400, config.ImageSize), 1)
		require.NoError(t, err)
		mix.Studios, mix.Weights, styles = append(mix.Studios, studio), append(mix.Weights, float64(2+index%2)), append(styles, source.Style)
	}
	evaluator, err := blendscore.NewEvaluator(styles, mix.Weights, config.ImageSize)
	require.NoError(t, err)
	return mix, evaluator
}

func runMix(t testing.TB, mix *Mix) *retired.Generator {
	task, err := mix.RunRounds(t.Context())
	require.NoError(t, err)
	generator, _, err := mix.TrainGenerator(t.Context(), task)
	require.NoError(t, err)
	return generator
}

func TestLargerModelBlendsInTheRequestedShares(t *testing.T) {
	mix, evaluator := createSyntheticMix(t, "sketch32-v1", 2)
	sketches, err := runMix(t, mix).Draw(evaluator.GetPhotos(), nil, 1)
	require.NoError(t, err)
	score, err := evaluator.ScoreSketches(sketches)
	require.NoError(t, err)
	require.Less(t, score.BlendError, 0.25)
	require.Less(t, score.ShareError, 0.1)
	rendererScore, err := evaluator.ScoreSketches(evaluator.RenderInterpolated())
	require.NoError(t, err)
	require.Greater(t, score.Retrieval, rendererScore.Retrieval-0.1)
}

func TestRunRefusesInvalidOptions(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		`model "other"`:   func(options *Options) { options.ModelName = "other" },
		"got 0 mixes":     func(options *Options) { options.MixCount = 0 },
		"and 0 workers":   func(options *Options) { options.WorkerCount = 0 },
		`variant "other"`: func(options *Options) { options.VariantNames = []string{"other"} },
	} {
		options := Options{ModelName: retired.DefaultModelName, MixCount: 1, WorkerCount: 1}
		change(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

func TestCancellationStopsRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, Options{ModelName: retired.DefaultModelName, MixCount: MaxMixCount, WorkerCount: 1})
	require.ErrorIs(t, err, context.Canceled)
}

func TestSummaryIsPaired(t *testing.T) {
	summary := summarizeErrors([]float64{0.2, 0.9, 0.5, 0.4}, []float64{0.2, 0.7, 0.5, 0.2})
	require.InDelta(t, 0.45, summary.Median, 1e-9)
	require.InDelta(t, 0.5, summary.PassingFraction, 1e-9)
	require.InDelta(t, 0.1, summary.Difference, 1e-9)
	require.InDelta(t, 0.0577, summary.StandardError, 1e-4)
}

// BenchmarkMix trains all rounds of all 4 members, and the requester's generator, on one thread. Pretraining is untimed.
func BenchmarkMix(b *testing.B) {
	for _, modelName := range []string{retired.DefaultModelName, "sketch32-v1", "sketch64-v1"} {
		b.Run(modelName, func(b *testing.B) {
			mix, _ := createSyntheticMix(b, modelName, 4)
			for b.Loop() {
				runMix(b, mix)
			}
		})
	}
}
