package studio

import (
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkerFindsAnAgentThatHasMoved(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs a second loopback address")
	}
	studio := startStudiosWithWorkerPort(t, nil)
	desk, newHost := studio.addWorker("desk"), net.IPv4(127, 0, 0, 2)
	desk.config.ListDiscoveryHosts = func() []net.IP { return []net.IP{newHost} }
	desk.startWorker()
	desk.waitUntilOnline()
	studio.stopAgent()
	_, port, err := net.SplitHostPort(studio.config.WorkerListenAddress)
	require.NoError(t, err)
	studio.config.WorkerListenAddress = net.JoinHostPort(newHost.String(), port)
	studio.startAgent()
	desk.waitUntilOnline()
}
