package styles

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyContinuousChangesDelayTheNextCheck(t *testing.T) {
	t.Parallel()
	const scanDuration, maxInterval = 500 * time.Millisecond, 30 * time.Second
	var pacer checkPacer
	for range 2 {
		for range 3 {
			require.Equal(t, minCheckInterval, pacer.computeInterval(scanDuration, maxInterval))
		}
		pacer.computeInterval(scanDuration, maxInterval)
		require.Equal(t, 10*scanDuration, pacer.computeInterval(scanDuration, maxInterval))
		require.Equal(t, maxInterval, pacer.computeInterval(time.Minute, maxInterval))
		for range time.Minute / minCheckInterval {
			require.Equal(t, minCheckInterval, pacer.computeInterval(0, maxInterval))
		}
	}
}
