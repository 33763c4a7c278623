package partners

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// beginPrefetch returns the prefetch of task, whose request it gives an ID.
func (f *fixture) beginPrefetch(task Task) *Prefetch {
	task.Mix.Spec.Request.Id = fmt.Sprint(task.Mix.GetSpec().GetNumber())
	return f.BeginPrefetch(task.Mix.GetSpec().GetRequest())
}

// prefetchDeliveries has the effect of StartMix.
func (f *fixture) prefetchDeliveries(t *testing.T, task Task) {
	prefetch := f.beginPrefetch(task)
	defer prefetch.FinishDeliveries()
	for _, request := range prefetch.ListRequests() {
		request = request.CloneVT()
		request.Mix = task.Mix.GetSpec().GetNumber()
		if isHeld := bytes.Equal(request.GetHeldDigest(), task.findDigest(int(request.GetMemberIndex()))); !isHeld &&
			slices.Contains(prefetch.ListMembersWithoutDownload(), request.GetMemberIndex()) {
			continue
		}
		response, err := f.UseDeposit(t.Context(), request)
		require.NoError(t, err)
		prefetch.AddDelivery(int(request.GetMemberIndex()), response)
	}
}

func TestPrefetchedDeliveryNeedsNoCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, step := range []struct {
			name      string
			revision  uint64
			originMix uint64
			duration  time.Duration
		}{{"new", 1, 0, trainingTime}, {"kept", 1, 1, 0}, {"new revision", 2, 0, trainingTime}} {
			task := f.addMix("b", step.revision)
			f.prefetchDeliveries(t, task)
			start := time.Now()
			require.Equal(t, step.originMix, f.learnStyle(t, task).OriginMix, step.name)
			require.Equal(t, step.duration, time.Since(start), step.name)
		}
		require.Equal(t, map[uint64]int{1: 1, 2: 1, 3: 1}, f.deliveryCounts)
		require.Equal(t, 2, f.downloadCount)
		require.Empty(t, f.prefetches.byMixID)
	})
}

func TestPrefetchedRefusalOfAnOriginIsObeyed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.learnStyle(t, f.addMix("b", 1))
		task := f.addMix("b", 1)
		f.isRefused[[2]uint64{2, 1}] = true
		f.prefetchDeliveries(t, task)
		require.Zero(t, f.learnStyle(t, task).OriginMix)
		require.Equal(t, 2, f.trainingCount)
	})
}

func TestPrefetchedPermissionCoversOnlyItsOrigin(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.learnStyle(t, f.addMix("b", 1))
		task, other := f.addMix("b", 1), f.addMix("b", 1)
		f.prefetchDeliveries(t, task)
		f.isRefused[[2]uint64{3, 1}], f.isRefused[[2]uint64{2, 3}] = true, true
		f.learnStyle(t, other) // Its generator replaces the kept one.
		require.Zero(t, f.learnStyle(t, task).OriginMix)
	})
}

func TestSecondAttemptAsksTheCoordinatorAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.learnStyle(t, f.addMix("b", 1))
		task := f.addMix("b", 1)
		f.prefetchDeliveries(t, task)
		require.EqualValues(t, 1, f.learnStyle(t, task).OriginMix)
		f.isRefused[[2]uint64{2, 1}] = true
		require.Zero(t, f.learnStyle(t, task).OriginMix)
	})
}

func TestOmittedDeliveryIsRequestedByACall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		task := f.addMix("b", 1)
		time.AfterFunc(roundTrip, f.beginPrefetch(task).FinishDeliveries)
		start := time.Now()
		f.learnStyle(t, task)
		require.Equal(t, 2*roundTrip+trainingTime, time.Since(start))
	})
}

func TestConcurrentRequestsPrefetchADepositOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		task := f.addMix("b", 1)
		first := f.beginPrefetch(task)
		require.Len(t, first.ListRequests(), 1)
		require.Nil(t, f.beginPrefetch(task))
		require.Empty(t, f.beginPrefetch(f.addMix("b", 1)).ListRequests())
		first.Release()
		require.Len(t, f.beginPrefetch(f.addMix("b", 1)).ListRequests(), 1)
	})
}

func TestConcurrentMixesDownloadAChangedDepositOnce(t *testing.T) {
	for name, revision := range map[string]uint64{"new revision": 2, "same revision after a withdrawal": 1} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.learnStyle(t, f.addMix("b", 1))
				var tasks []Task
				for range 5 {
					task := f.addMix("b", revision)
					task.Receipt.Contributions[0].Digest = []byte("changed")
					f.isRefused[[2]uint64{task.Mix.GetSpec().GetNumber(), 1}] = true
					f.prefetchDeliveries(t, task)
					tasks = append(tasks, task)
				}
				var group sync.WaitGroup
				for _, task := range tasks {
					group.Go(func() { _, _ = f.LearnPartners(t.Context(), task) })
					time.Sleep(time.Millisecond)
				}
				group.Wait()
				require.Equal(t, []int{2, 2}, []int{f.downloadCount, f.trainingCount})
			})
		})
	}
}

func TestDownloadsInProgressAreBounded(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var prefetches []*Prefetch
		var group sync.WaitGroup
		requestCount, start := 0, time.Now()
		for index := range 2 * maxDownloadCount {
			task := f.addMix(fmt.Sprint("b", index), 1)
			prefetches = append(prefetches, f.beginPrefetch(task))
			requestCount += len(prefetches[index].ListRequests())
			group.Go(func() { _, _ = f.LearnPartners(t.Context(), task) })
		}
		for _, prefetch := range prefetches {
			prefetch.FinishDeliveries()
		}
		laterCount := len(f.beginPrefetch(f.addMix("c", 1)).ListRequests())
		group.Wait()
		require.Equal(t, maxDownloadCount, requestCount)
		require.Equal(t, 1, laterCount, "an answered request does not count")
		require.Equal(t, 2*roundTrip+trainingTime, time.Since(start))
	})
}
