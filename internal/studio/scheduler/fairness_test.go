package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const stepDuration = 100 * time.Millisecond

// runSteps lets the only slot run tasks that never end and can yield at each step, and returns each job's steps.
func runSteps(scheduler *Scheduler, now *time.Time, running **Job, stepCount int) map[*Job]int {
	stepCounts := map[*Job]int{}
	for range stepCount {
		if *running == nil || scheduler.Preempt(*running, *now) {
			jobs, _ := scheduler.Dispatch(*now)
			*running = jobs[0]
		}
		*now = now.Add(stepDuration)
		stepCounts[*running]++
	}
	return stepCounts
}

func TestNewAccountPassesABacklogAndThenSharesTheSlotEqually(t *testing.T) {
	for _, kind := range []Kind{KindRound, KindGenerator, KindPretrain, KindRecovery, KindImport} {
		scheduler, now := New(1), startTime
		var running *Job
		for mix := range uint64(50) {
			queueJobs(scheduler, &Job{Kind: KindRound, Mix: mix, Requester: "busy", RequestTime: startTime})
		}
		runSteps(scheduler, &now, &running, 100)
		laterJob := &Job{Kind: kind, Requester: "other", RequestTime: now}
		scheduler.QueueCompute(laterJob, now)
		require.Equal(t, 10, runSteps(scheduler, &now, &running, 10)[laterJob], "kind %d", kind)
		runSteps(scheduler, &now, &running, 300)
		// The more urgent account keeps a lead of usageTolerance, which is a share of 57%.
		require.InDelta(t, 150, runSteps(scheduler, &now, &running, 300)[laterJob], 24, "kind %d", kind)
	}
}

func TestLargeDeltaSharesTheUplinkWithAnotherRequestersBacklog(t *testing.T) {
	scheduler := New(1)
	for mix := range uint64(10) {
		scheduler.QueueUpload(&Job{Kind: KindRound, Mix: mix, Requester: "busy"}, largeBytes, startTime)
	}
	_, uploads := scheduler.Dispatch(startTime)
	require.Len(t, uploads, maxLargeUploadCount)
	require.False(t, uploads[1].IsInterleaved())
	for _, expectedCount := range []int{1, 0} {
		job := &Job{Kind: KindRound, Requester: "other", RequestTime: startTime, EstimatedDeltaBytes: largeBytes / 4}
		queueJobs(scheduler, job)
		require.Same(t, job, runNextJob(t, scheduler, startTime, 0))
		scheduler.QueueUpload(job, job.EstimatedDeltaBytes, startTime)
		_, uploads = scheduler.Dispatch(startTime)
		require.Len(t, uploads, expectedCount)
		require.Equal(t, expectedCount == 1, job.IsInterleaved())
	}
}

func TestBacklogKeepsTheLinkShortDuringAnotherRequestersMix(t *testing.T) {
	const sizeBytes = minAccountWindowBytes / 4
	scheduler := New(1)
	scheduler.usage.addUsage(uplinkResource, &Job{Kind: KindRound, Requester: "busy"}, 2*usageTolerance)
	scheduler.usage.decayTime = startTime
	scheduler.SetForecast(1, Forecast{{&Job{Kind: KindRound, Requester: "other"}, 1}})
	for range 100 {
		scheduler.QueueUpload(&Job{Kind: KindRound, Requester: "busy"}, sizeBytes, startTime)
	}
	_, throttled := scheduler.Dispatch(startTime)
	require.Len(t, throttled, 4)
	scheduler.SetForecast(1, nil)
	_, remaining := scheduler.Dispatch(startTime)
	require.Len(t, remaining, smallUploadWindowBytes/sizeBytes-4)
}

func TestOwnMixHasAThirdOfTheSlotBesideAnyBacklog(t *testing.T) {
	for _, kind := range []Kind{KindRound, KindImport, KindPretrain} {
		for _, requesterCount := range []int{1, 6, 100} {
			scheduler, now := New(1), startTime
			scheduler.SetStudio("own")
			for index := range requesterCount {
				queueJobs(scheduler, &Job{Kind: kind, Requester: fmt.Sprint(index), RequestTime: startTime, IsAwaited: func() bool { return true }})
			}
			var running *Job
			runSteps(scheduler, &now, &running, 100)
			own := &Job{Kind: KindGenerator, Requester: "own", RequestTime: now}
			scheduler.QueueCompute(own, now)
			require.Equal(t, 20, runSteps(scheduler, &now, &running, 20)[own], "kind %d, %d requesters", kind, requesterCount)
			runSteps(scheduler, &now, &running, 300)
			require.InDelta(t, 115, runSteps(scheduler, &now, &running, 300)[own], 20, "kind %d, %d requesters", kind, requesterCount)
		}
	}
}

func TestManyRequestersLeaveTheUplinkToAnOwnMix(t *testing.T) {
	const requesterCount, sizeBytes = 100, minAccountWindowBytes / 4
	newScheduler := func(sizeBytes int, ownForecast Forecast) (*Scheduler, []*Job) {
		scheduler := New(1)
		scheduler.SetStudio("own")
		scheduler.SetForecast(1, ownForecast)
		scheduler.usage.decayTime = startTime
		for index := range requesterCount {
			job := &Job{Kind: KindRound, Requester: fmt.Sprint(index)}
			scheduler.usage.addUsage(uplinkResource, job, 10*time.Second/requesterCount)
			scheduler.QueueUpload(job, sizeBytes, startTime)
		}
		_, uploads := scheduler.Dispatch(startTime)
		return scheduler, uploads
	}
	own := &Job{Kind: KindRound, Requester: "own", RequestTime: startTime}
	_, uploads := newScheduler(sizeBytes, nil)
	require.Len(t, uploads, 4, "before the request")
	_, uploads = newScheduler(sizeBytes, Forecast{{own, 1}})
	require.Len(t, uploads, 1, "while the own mix runs")
	scheduler, _ := newScheduler(largeBytes, nil)
	scheduler.QueueUpload(own, largeBytes, startTime)
	_, uploads = scheduler.Dispatch(startTime)
	require.Equal(t, []*Job{own}, uploads)
	require.True(t, own.IsInterleaved())
}

// listFinishOrder runs a job of 1 s for each designer, in the order of their requests, and returns their indexes as they end.
func listFinishOrder(t *testing.T, designers []string, sharedIndex int) (indexes []int) {
	scheduler, now := New(1), startTime
	scheduler.SetStudio("own")
	for index, designer := range designers {
		queueJobs(scheduler, &Job{
			Kind: KindGenerator, Requester: "own", Designer: designer, Mix: uint64(index), RequestTime: startTime.Add(time.Duration(index)),
			IsShared: func() bool { return index == sharedIndex },
		})
	}
	for range designers {
		jobs, _ := scheduler.Dispatch(now)
		require.Len(t, jobs, 1)
		now = now.Add(time.Second)
		scheduler.FinishCompute(jobs[0], true, now)
		scheduler.Remove(jobs[0])
		indexes = append(indexes, int(jobs[0].Mix))
	}
	return indexes
}

func TestOnlyADesignersBacklogIsOvertaken(t *testing.T) {
	backlog := slices.Repeat([]string{"busy"}, 50)
	require.IsIncreasing(t, listFinishOrder(t, backlog, -1))
	require.IsIncreasing(t, listFinishOrder(t, slices.Concat(backlog[:maxOrderedMixCount], strings.Split("abcdefghijklmno", "")), -1))
	require.Less(t, slices.Index(listFinishOrder(t, append(backlog, "colleague"), -1), 50), 5)
	require.Less(t, slices.Index(listFinishOrder(t, backlog, 49), 49), 5, "the job that a colleague awaits")
	firstHalf := listFinishOrder(t, slices.Concat(backlog, slices.Repeat([]string{"other"}, 50)), -1)[:50]
	require.InDelta(t, 25, len(slices.DeleteFunc(firstHalf, func(index int) bool { return index < 50 })), 5)
}
