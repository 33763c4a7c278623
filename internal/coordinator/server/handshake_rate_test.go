package server

import (
	"crypto/tls"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestHandshakeStormLeavesRoomForAdministrators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates, limit := newHandshakeRates(), handshakesPerCoreSecond*runtime.GOMAXPROCS(0)
		var admittedCount atomic.Int32
		for range 2 * limit {
			go func() {
				if _, err := rates.admitHello(&tls.ClientHelloInfo{ServerName: pki.ServerName}); err == nil {
					admittedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		_, err := rates.admitHello(&tls.ClientHelloInfo{ServerName: "node-1.node.sketchmix.internal"})
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.InDelta(t, handshakeBurstCount+float64(limit)*maxHandshakeDelay.Seconds(), admittedCount.Load(), 2)
	})
}
