package leakage

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func TestALogoIsReadBackAndGuessesAreNot(t *testing.T) {
	var read, guessed Outcome
	random := rand.New(rand.NewPCG(1, 0))
	for trial := range 300 {
		size, planted := 16<<(trial%4), sampleLogo(random)
		var estimate logo
		sketch := make([]uint8, size*size)
		planted.plantIn(Sketch, sketch, sketch, size)
		estimate.addInk(sketch, size, 1)
		read.addTrial(estimate.selectDarkCells(), planted, 0)
		guessed.addTrial(sampleLogo(random), planted, 0)
	}
	require.Equal(t, read.TrialCount, read.RecoveredCount)
	require.Zero(t, guessed.RecoveredCount)
	require.InDelta(t, 0.5, guessed.ComputeRightShare(), 0.03)
}

// This run is too short to give the documented figures. It shows that the estimator works, and that the teacher stops it.
func TestDeltasRevealALogoOnlyWithoutTheTeacher(t *testing.T) {
	config, _ := gan.GetConfig("sketch16-v2")
	config.RoundCount = 2
	config.ShortenTraining()
	pairs, results := synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount, config.ImageSize), Results{}
	options := Options{PairCount: dataset.MinPairCount, LogoCount: 2, MixCount: 1, SimulationCount: 24}
	require.NoError(t, Measure(t.Context(), config, pairs, options, results))
	require.Greater(t, results[Case{Sketch, ControlEightDeltas}].ComputeRightShare(), 0.7)
	for _, source := range []Source{OneDelta, EightDeltas, RequesterGenerator} {
		require.Equal(t, options.LogoCount, results[Case{Sketch, source}].TrialCount)
		require.Zero(t, results[Case{Sketch, source}].RecoveredCount)
	}
	options.PairCount++
	require.ErrorContains(t, Measure(t.Context(), config, pairs, options, results), "pair count is")
}
