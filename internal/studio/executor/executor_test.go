package executor

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const workCPUTime = 10 * time.Millisecond

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func consumeCPUTime(ctx context.Context) error {
	for start := readThreadCPUTime(); readThreadCPUTime()-start < workCPUTime; {
		continue
	}
	return training.Yield(ctx)
}

func TestSlowdownMultipliesCPUTimeButNotPreemptedTime(t *testing.T) {
	const factor = 3
	run := AddSlowdown(NewThreadRunner(t.Context().Done()), factor, nil)
	var urgentCPUTime time.Duration
	ctx := training.WithYield(t.Context(), func() (err error) {
		if urgentCPUTime == 0 {
			urgentCPUTime, err = run(t.Context(), consumeCPUTime)
		}
		return err
	})
	start := time.Now()
	cpuTime, err := run(ctx, consumeCPUTime)
	require.NoError(t, err)
	require.GreaterOrEqual(t, min(cpuTime, urgentCPUTime), workCPUTime)
	require.GreaterOrEqual(t, time.Since(start), factor*(cpuTime+urgentCPUTime))
}

func TestTrainerPanicBecomesError(t *testing.T) {
	_, err := NewThreadRunner(t.Context().Done())(t.Context(), func(context.Context) error { panic("index out of range") })
	require.ErrorContains(t, err, "panicked: index out of range")
}

func TestTaskBorrowsOnlyTheSlotsThatHaveNoTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := NewSlots(3, func(ctx context.Context, work Work) (time.Duration, error) { return 0, work(ctx) })
		var threadCount atomic.Int32
		requireThreads := func(expected int32) {
			time.Sleep(time.Minute + time.Millisecond)
			require.Equal(t, expected, threadCount.Load())
		}
		go func() {
			_, _ = slots.RunTask(t.Context(), true, func(ctx context.Context) error {
				return training.RunParallel(ctx, 1<<30, func(ctx context.Context, _ int) error {
					threadCount.Add(1)
					defer threadCount.Add(-1)
					return clock.Sleep(ctx, time.Second)
				})
			})
		}()
		requireThreads(3)
		_, _ = slots.RunTask(t.Context(), false, func(context.Context) error {
			requireThreads(2)
			return nil
		})
		requireThreads(3)
	})
}

func TestActiveHours(t *testing.T) {
	for text, expectedHours := range map[string][]int{
		"": {0, 7, 12, 19}, "19:00-07:00": {0, 19}, "7:00 – 19:00": {7, 12}, "12:00-24:00": {12, 19},
		"00:00-24:00": {0, 7, 12, 19},
	} {
		hours, err := ParseActiveHours(text)
		require.NoError(t, err)
		var actualHours []int
		for _, hour := range []int{0, 7, 12, 19} {
			if hours.Contains(time.Date(2027, 1, 1, hour, 0, 0, 0, time.Local)) {
				actualHours = append(actualHours, hour)
			}
		}
		require.Equal(t, expectedHours, actualHours, text)
	}
	_, err := ParseActiveHours("7pm-7am")
	require.ErrorContains(t, err, "19:00-07:00")
}
