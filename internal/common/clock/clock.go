// Package clock provides waits that a context cancels.
package clock

import (
	"context"
	"fmt"
	"time"
)

// Sleep returns after duration or when ctx ends, with ctx's error.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// wallClockPollInterval bounds the time from the end of a suspension until SleepAcrossSuspension notices it.
const wallClockPollInterval = time.Minute

// SleepAcrossSuspension is Sleep that also counts the time in which the machine is suspended, which stops the monotonic clock.
func SleepAcrossSuspension(ctx context.Context, duration time.Duration) error {
	return sleepOnBothClocks(ctx, duration, func() time.Time { return time.Now().Round(0) })
}

// sleepOnBothClocks returns once either clock has advanced by duration, so a wall clock that is set back delays nothing.
func sleepOnBothClocks(ctx context.Context, duration time.Duration, readWallClock func() time.Time) error {
	monotonicDeadline, wallDeadline := time.Now().Add(duration), readWallClock().Add(duration)
	for {
		remaining := min(time.Until(monotonicDeadline), wallDeadline.Sub(readWallClock()))
		if err := Sleep(ctx, min(remaining, wallClockPollInterval)); err != nil || remaining <= wallClockPollInterval {
			return err
		}
	}
}

// SleepUntil returns nil at wakeTime, or the cause of ctx's cancellation if that comes first.
func SleepUntil(ctx context.Context, wakeTime time.Time) error {
	_ = Sleep(ctx, time.Until(wakeTime))
	return context.Cause(ctx)
}

// RetryUntilSuccess calls attempt, with interval between calls, until it returns nil or ctx ends. The error then wraps
// the cause of the cancellation and quotes the last attempt's error.
func RetryUntilSuccess(ctx context.Context, interval time.Duration, attempt func() error) error {
	for {
		attemptErr := attempt()
		if attemptErr == nil {
			return nil
		}
		if err := SleepUntil(ctx, time.Now().Add(interval)); err != nil {
			return fmt.Errorf("%w (last attempt: %s)", err, attemptErr.Error())
		}
	}
}

// ConvertSeconds converts a time in seconds, the unit of scenarios and reports, to a duration.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}
