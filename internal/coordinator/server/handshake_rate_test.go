package server

import (
	"crypto/tls"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
)

type remoteSocket struct {
	net.Conn
	address net.Addr
}

func (s remoteSocket) RemoteAddr() net.Addr { return s.address }

func newHello(serverName string, host byte) *tls.ClientHelloInfo {
	return &tls.ClientHelloInfo{ServerName: serverName, Conn: remoteSocket{address: &net.TCPAddr{IP: net.IPv4(192, 0, 2, host)}}}
}

func TestHandshakeStormLeavesRoomForAdministrators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates, limit := newHandshakeRates(), handshakesPerCoreSecond*runtime.GOMAXPROCS(0)
		var admittedCount atomic.Int32
		for range 2 * limit {
			go func() {
				if _, err := rates.admitHello(newHello(pki.ServerName, 1)); err == nil {
					admittedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		_, err := rates.admitHello(newHello("node-1.node.sketchmix.internal", 1))
		require.NoError(t, err)
		_, err = rates.admitHello(newHello(pki.ServerName, 2))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.InDelta(t, handshakeBurstCount+1+float64(limit)*maxHandshakeDelay.Seconds(), admittedCount.Load(), 2)
	})
}
