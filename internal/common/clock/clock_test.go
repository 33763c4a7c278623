package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepOnBothClocksCountsASuspensionAndIgnoresAClockThatIsSetBack(t *testing.T) {
	for wallOffset, expected := range map[time.Duration]time.Duration{
		0: 24 * time.Hour, 16 * time.Hour: 8 * time.Hour, 48 * time.Hour: time.Hour, -48 * time.Hour: 24 * time.Hour,
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			require.NoError(t, sleepOnBothClocks(t.Context(), 24*time.Hour, func() time.Time {
				if time.Since(startTime) < time.Hour {
					return time.Now()
				}
				return time.Now().Add(wallOffset)
			}))
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}
