package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

func TestPauseWhileTheDiskClosesIsNoStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		closed, ticks := make(chan error, 1), make(chan time.Time, 1)
		go func() {
			time.Sleep(2 * closeTimeout) // A ticker delivers one tick after a pause.
			ticks <- time.Now()
			time.Sleep(protocol.TickInterval)
			closed <- nil
		}()
		require.NoError(t, waitForClose(closed, ticks))

		startTime := time.Now()
		require.ErrorIs(t, waitForClose(closed, time.Tick(protocol.TickInterval)), errStorageUnresponsive)
		require.Equal(t, closeTimeout, time.Since(startTime))
	})
}
