package ablation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func TestMixLearnsThePartnerAndNeedsItsDeltas(t *testing.T) {
	config, _ := gan.GetConfig("sketch16-v2")
	config.MaxPairCount, config.SampleCount, config.TeacherStepCount, config.CriticRunCount = 256, 256, 400, 1
	config.RoundStepCount, config.HeadStepCount, config.GeneratorStepCount, config.CandidateCount = 240, 200, 200, 1
	cohort := synthetic.Mix{
		Studios:     []synthetic.Studio{synthetic.NewStudio(1, 0), synthetic.NewStudio(1, 4)},
		FamilyNames: []string{"plain", "hatched"}, Weights: []float64{0.5, 0.5},
	}
	selected, err := selectVariants(config, []string{"zeroed-deltas"})
	require.NoError(t, err)
	results, sheet, err := runTrial(t.Context(), config, cohort, 1, selected)
	require.NoError(t, err)
	require.NotEmpty(t, sheet)
	method, zeroed := results[0], results[1]
	require.True(t, method.isConverged)
	require.Less(t, method.score.Spectral.BlendError, passingError)
	require.Less(t, method.score.Regional.ShareError, 0.15)
	require.Greater(t, zeroed.detailError, 1.3*method.detailError)
}

func TestCohortOfTwoHasNoOutlierAndFitsTheByteBudget(t *testing.T) {
	config, _ := gan.GetConfig("sketch16-v2")
	short := new(*config)
	short.ShortenTraining()
	studio, err := NewStudio(t.Context(), short, synthetic.NewStudio(1, 0).RenderPairs(32, config.ImageSize), nil)
	require.NoError(t, err)
	mix := &Mix{Config: config, Studios: []*Studio{studio, studio}, Weights: []float64{1, 1}}
	generator, _, err := mix.Run(t.Context())
	require.NoError(t, err)
	require.Zero(t, mix.ClippedRoundCount)
	require.Less(t, mix.UploadBytes/2, 23_000)

	unaveraged := &Mix{Config: short, Studios: mix.Studios, Weights: mix.Weights, Conditions: Conditions{IsUnaveraged: true}}
	separate, _, err := unaveraged.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, generator.GetMetadata(), separate.GetMetadata(), "the partner's teacher is not in the result")
}

func TestRunRefusesInvalidOptions(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		`model "other"`:   func(options *Options) { options.ModelName = "other" },
		"got 0 mixes":     func(options *Options) { options.MixCount = 0 },
		"and 0 workers":   func(options *Options) { options.WorkerCount = 0 },
		`variant "other"`: func(options *Options) { options.VariantNames = []string{"other"} },
	} {
		options := Options{ModelName: gan.DefaultModelName, MixCount: 1, WorkerCount: 1}
		change(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

func TestCancellationStopsRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, Options{ModelName: gan.DefaultModelName, MixCount: MaxMixCount, WorkerCount: 1})
	require.ErrorIs(t, err, context.Canceled)
}

func TestSummaryIsPaired(t *testing.T) {
	summary := summarizeErrors([]float64{0.2, 0.9, 0.5, 0.4}, []float64{0.2, 0.7, 0.5, 0.2})
	require.InDelta(t, 0.45, summary.Median, 1e-9)
	require.InDelta(t, 0.5, summary.PassingFraction, 1e-9)
	require.InDelta(t, 0.1, summary.Difference, 1e-9)
	require.InDelta(t, 0.0577, summary.StandardError, 1e-4)
}
