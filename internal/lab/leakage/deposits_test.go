package leakage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func TestDepositsRevealALogoOnlyWithoutTheTeacher(t *testing.T) {
	t.Parallel()
	config, _ := gan.GetConfig("sketch16-v3")
	config.ShortenTraining()
	config.DepositStepCount = 320
	pairs, results := synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount, config.ImageSize), Results{}
	options := Options{PairCount: dataset.MinPairCount, LogoCount: 2, MixCount: 1, SimulationCount: 24}
	require.NoError(t, Measure(t.Context(), config, pairs, options, results))
	require.Greater(t, results[Case{Sketch, ControlDeposit}].ComputeRightShare(), 0.8)
	for _, source := range []Source{OneDeposit, EightDeposits, RequesterGenerator} {
		require.Equal(t, options.LogoCount, results[Case{Sketch, source}].TrialCount)
		require.Zero(t, results[Case{Sketch, source}].RecoveredCount)
	}
}
