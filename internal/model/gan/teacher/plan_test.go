package teacher

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// With fewer pairs or steps, cuffs become narrow. That takes many full trainings to measure; see journal/one-time-training-speed.md.
func TestFirstTrainingHasItsMeasuredPairAndStepCounts(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ availableCount, expectedPairCount, expectedStepCount int }{{188, 188, 3760}, {2000, 768, 6000}} {
		r := &run{options: Options{HasLayout: true}, plan: selectPlan(true, false)}
		r.pairs = selection{nil, 256, make([]int, min(test.availableCount, r.plan.maxPairCount))}
		r.adaptPlan()
		require.Equal(t, []int{test.expectedPairCount, test.expectedStepCount}, []int{r.pairs.GetCount(), r.plan.stepCount})
	}
}
