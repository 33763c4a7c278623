package retired

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Studios of the synthetic consortium with very different styles.
const outlineStudio, hatchStudio, toneStudio = 0, 1, 2

// createGeneratorTask returns the task of outlineStudio for a blend with another studio, on the initial trunk.
func createGeneratorTask(t *testing.T, otherStudio int) *apiv1.GeneratorTask {
	round := createRoundTask(t, headPhase)
	task := &apiv1.GeneratorTask{Model: DefaultModelName, Shared: round.GetShared(), Base: round.GetBase()}
	for i, studio := range []int{outlineStudio, otherStudio} {
		result, err := newTestTrainer(studio, 16).TrainRound(t.Context(), round)
		require.NoError(t, err)
		task.Members = append(task.Members, &apiv1.MemberStyle{Studio: []string{"own", "other"}[i], Weight: 1, Row: result.GetWeights()})
	}
	return task
}

// trainGenerator returns the result and the number of progress reports.
func trainGenerator(t *testing.T, requester *trainer, task *apiv1.GeneratorTask) (*apiv1.GeneratorResult, int) {
	var fractions []float64
	result, err := requester.TrainGenerator(t.Context(), task, func(progress *apiv1.GeneratorResult) {
		require.False(t, progress.GetIsConverged())
		fractions = append(fractions, progress.GetCompletedFraction())
	})
	require.NoError(t, err)
	require.IsIncreasing(t, append(fractions, result.GetCompletedFraction()))
	return result, len(fractions)
}

func TestStyleConvergesAndWarmStartsOnlyWhileItFits(t *testing.T) {
	requester, task := newTestTrainer(outlineStudio, 16), createGeneratorTask(t, hatchStudio)
	first, _ := trainGenerator(t, requester, task)
	require.True(t, first.GetIsConverged())
	require.Less(t, first.GetStyles()[1].GetHeldOutError(), 0.05)

	startsFromNewStyle := func(task *apiv1.GeneratorTask, warmStart []byte) bool {
		task.Members[1].WarmStart = warmStart
		s := &styleTrainer{workspace: requester.acquireWorkspace(0, 0)}
		require.NoError(t, s.prepareStyles(t.Context(), task))
		return s.fits[1].isNew
	}
	warmStart := first.GetStyles()[1].GetWarmStart()
	require.True(t, startsFromNewStyle(createGeneratorTask(t, toneStudio), warmStart), "the member changed its style")
	require.True(t, startsFromNewStyle(task, warmStart[:100]), "the warm start is damaged")
	require.False(t, startsFromNewStyle(task, warmStart))
	second, _ := trainGenerator(t, requester, task)
	require.True(t, second.GetIsConverged())
	require.Less(t, second.GetStyles()[1].GetHeldOutError(), 0.05)
}

func TestStyleThatStillImprovesGetsMoreStepsAndIsNotConvergedAtTheLimit(t *testing.T) {
	requester, task := newTestTrainer(outlineStudio, 16), createGeneratorTask(t, hatchStudio)
	requester.config.StyleStepCount = 0
	result, reportCount := trainGenerator(t, requester, task)
	require.Greater(t, reportCount, 1)
	require.True(t, result.GetIsConverged())

	requester.config.MaxExtraStageCount = 1
	result, _ = trainGenerator(t, requester, task)
	require.False(t, result.GetIsConverged())
	require.Empty(t, result.GetStyles()[1].GetWarmStart())
}

func TestOwnStyleFollowsChangedPairs(t *testing.T) {
	task := createGeneratorTask(t, toneStudio)
	task.Members = task.GetMembers()[1:] // The base is that of outlineStudio.
	result, _ := trainGenerator(t, newTestTrainer(toneStudio, 16), task)
	require.Less(t, result.GetStyles()[0].GetHeldOutError(), 0.05)
}

func TestRegionWithoutEvidenceConstrainsNothing(t *testing.T) {
	a := newTestAdversary(16)
	a.drawFakeBatch(a.probe.style)
	const region = 5
	a.realHead[len(a.realHead)-regionCount+region] = 0
	energy := a.computeSketchGradient(a.realHead)
	a.realHead[region] += 10
	require.Equal(t, energy, a.computeSketchGradient(a.realHead))
	a.realHead[region+1] += 10
	require.Greater(t, a.computeSketchGradient(a.realHead), 2*energy)
}
