package executor

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/sketchmix/sketchmix/internal/training"
)

const workCPUTime = 10 * time.Millisecond

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func consumeCPUTime(ctx context.Context) error {
	for start := readThreadCPUTime(); readThreadCPUTime()-start < workCPUTime; {
		continue
	}
	return training.Yield(ctx)
}

func TestSlowdownHoldsSlotForMultipleOfCPUTimeWithoutThePreemptedTime(t *testing.T) {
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

func TestSlotIsFreeExactlyWhileFewerThanTheCountAreHeld(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slots, count, heldCount := NewSlots(), 0, 0
		t.Repeat(map[string]func(*rapid.T){
			"resize": func(t *rapid.T) {
				count = rapid.IntRange(1, 4).Draw(t, "count")
				slots.SetCount(count)
			},
			"acquire": func(t *rapid.T) {
				require.Equal(t, heldCount < count, slots.TryAcquire())
				heldCount = max(heldCount, min(heldCount+1, count))
			},
			"release": func(*rapid.T) {
				if heldCount > 0 {
					heldCount--
					slots.Release()
				}
			},
		})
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
