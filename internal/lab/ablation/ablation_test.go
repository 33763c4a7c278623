package ablation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/gan"
)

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
