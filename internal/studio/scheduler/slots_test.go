package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func dispatchJobs(scheduler *Scheduler, queued ...*Job) map[*Job]SlotClass {
	queueJobs(scheduler, queued...)
	jobs, _ := scheduler.Dispatch(startTime)
	classes := map[*Job]SlotClass{}
	for _, job := range jobs {
		classes[job] = job.GetSlotClass()
	}
	return classes
}

func newPreparation(kind Kind, isAwaited bool, age time.Duration) *Job {
	return &Job{Kind: kind, MinSlotClass: SlotTrusted, IsAwaited: func() bool { return isAwaited }, RequestTime: startTime.Add(-age)}
}

func TestHelperOfAMixYieldsToAnyOtherMix(t *testing.T) {
	scheduler, generator := New(2), &Job{Kind: KindGenerator}
	helper := generator.NewHelper(SlotLocal)
	require.Len(t, dispatchJobs(scheduler, generator, helper), 2)
	require.Empty(t, dispatchJobs(scheduler, generator.NewHelper(SlotLocal)))
	require.False(t, scheduler.MustYield(helper, startTime))
	later := &Job{Kind: KindGenerator, RequestTime: startTime}
	queueJobs(scheduler, later)
	require.True(t, scheduler.MustYield(helper, startTime))
	scheduler.Remove(helper)
	require.Equal(t, map[*Job]SlotClass{later: SlotLocal}, dispatchJobs(scheduler))
}

func TestOnlyAMixTakesTheSlotOfAnUntrustedWorker(t *testing.T) {
	scheduler := New(0)
	scheduler.AddSlots("", SlotRemote, 3)
	scheduler.AddSlots("", SlotTrusted, 1)
	importing, round := newPreparation(KindImport, false, 0), &Job{Kind: KindRound}
	require.Equal(t, map[*Job]SlotClass{importing: SlotTrusted, round: SlotRemote},
		dispatchJobs(scheduler, importing, importing.NewHelper(SlotTrusted), round))
}

func TestAwaitedImportTakesTheSlotsOfEarlierPreparations(t *testing.T) {
	for _, kind := range []Kind{KindImport, KindPretrain} {
		scheduler, awaited, earlier := New(2), newPreparation(KindImport, true, 0), newPreparation(kind, false, time.Hour)
		require.Len(t, dispatchJobs(scheduler, awaited, earlier), 2)
		scheduler.usage.addUsage(resource{}, awaited, time.Minute)
		queueJobs(scheduler, awaited.NewHelper(SlotTrusted))
		require.True(t, scheduler.Preempt(earlier, startTime))
		require.NotContains(t, dispatchJobs(scheduler), earlier)
	}
}

func TestTrainingWaitsForTheClassWithMoreCores(t *testing.T) {
	for _, class := range []SlotClass{SlotLocal, SlotTraining} {
		scheduler, round := New(1), &Job{Kind: KindRound}
		scheduler.SetTrainingClass(class)
		scheduler.AddSlots("", SlotTraining, 1)
		rounds := dispatchJobs(scheduler, round, &Job{Kind: KindRound})
		var blocking *Job
		for job, held := range rounds {
			if held == class {
				blocking = job
			} else {
				scheduler.Remove(job)
			}
		}
		first, second := newPreparation(KindPretrain, false, time.Second), newPreparation(KindPretrain, false, 0)
		require.Empty(t, dispatchJobs(scheduler, first, second))
		scheduler.Remove(blocking)
		require.Equal(t, map[*Job]SlotClass{first: class, second: SlotLocal + SlotTraining - class}, dispatchJobs(scheduler))
	}
}

func TestPreemptedTrainingResumesOnlyInTheAgent(t *testing.T) {
	scheduler, training := New(1), newPreparation(KindPretrain, false, 0)
	dispatchJobs(scheduler, training)
	queueJobs(scheduler, &Job{Kind: KindRound})
	require.True(t, scheduler.Preempt(training, startTime))
	scheduler.AddSlots("", SlotTraining, 2)
	scheduler.SetTrainingClass(SlotTraining)
	require.NotContains(t, dispatchJobs(scheduler), training)
}
