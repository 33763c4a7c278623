package training

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunParallelProcessesEachIndexOnceOnAllThreads(t *testing.T) {
	for _, threadCount := range []int{1, 3, 20} {
		synctest.Test(t, func(t *testing.T) {
			var callCounts [12]atomic.Int32
			start := time.Now()
			require.NoError(t, RunParallel(WithThreadCount(t.Context(), threadCount), len(callCounts),
				func(_ context.Context, index int) error {
					callCounts[index].Add(1)
					time.Sleep(time.Second)
					return nil
				}))
			require.Equal(t, time.Duration(max(1, len(callCounts)/threadCount))*time.Second, time.Since(start))
			for index := range callCounts {
				require.EqualValues(t, 1, callCounts[index].Load())
			}
		})
	}
}

func TestPanicOnABorrowedThreadStopsTheOthers(t *testing.T) {
	err := RunParallel(WithThreadCount(t.Context(), 2), 100, func(ctx context.Context, index int) error {
		if index == 1 {
			panic("overflow")
		}
		<-ctx.Done()
		return Yield(ctx)
	})
	require.ErrorContains(t, err, "panicked: overflow")
}

func TestTeamRunsEachSectionOnAtMostItsSize(t *testing.T) {
	for threadCount, expectedSeconds := range map[int]float64{1: 12, 2: 6, 20: 12 / MaxTeamSize} {
		synctest.Test(t, func(t *testing.T) {
			team := StartTeam(WithThreadCount(t.Context(), threadCount), MaxTeamSize)
			for range 3 {
				var callCounts [12]int
				start := time.Now()
				team.Run(len(callCounts), func(index int) {
					time.Sleep(time.Second)
					callCounts[index]++
				})
				require.InDelta(t, expectedSeconds, time.Since(start).Seconds(), 0)
				require.Equal(t, slices.Repeat([]int{1}, len(callCounts)), callCounts[:])
			}
			require.PanicsWithValue(t, "overflow", func() { team.Run(8, func(int) { panic("overflow") }) })
			require.NoError(t, team.Stop())
		})
	}
}
