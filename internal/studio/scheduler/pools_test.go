package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeDeltasOfOnePoolDoNotStarveAnother(t *testing.T) {
	for _, isComputed := range []bool{false, true} {
		scheduler := New(0)
		scheduler.AddSlots("busy", SlotRemote, 4)
		scheduler.AddSlots("idle", SlotRemote, 1)
		queueJobs(scheduler, &Job{Kind: KindRound, Pool: "busy"})
		runNextJob(t, scheduler, startTime, 20*time.Second)
		for range 4 {
			queueJobs(scheduler, &Job{Kind: KindRound, Pool: "busy", EstimatedDeltaBytes: largeBytes})
		}
		busyJobs, _ := scheduler.Dispatch(startTime)
		require.Len(t, busyJobs, 4)
		for _, job := range busyJobs {
			if isComputed {
				scheduler.FinishCompute(job, false, startTime)
				scheduler.QueueUpload(job, largeBytes, startTime)
			}
		}
		other := &Job{Kind: KindRound, Pool: "idle", EstimatedDeltaBytes: largeBytes}
		queueJobs(scheduler, other)
		started, _ := scheduler.Dispatch(startTime)
		require.Equal(t, []*Job{other}, started)
	}
}
