package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAwaitedTrainingPreemptsTheAgentInsteadOfTakingASmallerWorker(t *testing.T) {
	scheduler, earlier := New(2), newPreparation(KindPretrain, false, time.Hour)
	later, awaited := newPreparation(KindPretrain, false, time.Minute), newPreparation(KindPretrain, true, 0)
	awaited.MinSlotClass = SlotTraining
	scheduler.AddSlots("", SlotTraining, 1)
	require.Equal(t, map[*Job]SlotClass{earlier: SlotLocal, later: SlotLocal}, dispatchJobs(scheduler, earlier, later))
	require.Empty(t, dispatchJobs(scheduler, awaited))
	require.True(t, scheduler.Preempt(later, startTime))
	require.Equal(t, map[*Job]SlotClass{awaited: SlotLocal}, dispatchJobs(scheduler))
}
