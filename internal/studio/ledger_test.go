package studio

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// countingProxy is a CONNECT proxy that counts every byte that its clients send.
type countingProxy struct {
	net.Listener
	receivedBytes atomic.Uint64
	tunnels       sync.WaitGroup
}

type countedConn struct {
	net.Conn
	proxy *countingProxy
}

func (p *countingProxy) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	return countedConn{conn, p}, err
}

func (c countedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.proxy.receivedBytes.Add(uint64(count))
	return count, err
}

func (p *countingProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	p.tunnels.Add(1)
	defer p.tunnels.Done()
	node, err := new(net.Dialer).DialContext(request.Context(), "tcp", request.Host)
	if err != nil {
		return
	}
	defer node.Close()
	conn, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(conn, node) }()
	_, _ = io.Copy(node, conn)
	_, _ = io.Copy(io.Discard, conn)
}

// startCountingProxy returns a proxy that the studio's next start uses.
func startCountingProxy(studio *testStudio) *countingProxy {
	proxy := new(countingProxy)
	server := httptest.NewUnstartedServer(proxy)
	proxy.Listener, server.Listener = server.Listener, proxy
	server.Start()
	studio.t.Cleanup(server.Close)
	studio.config.ProxyURL = server.URL
	return proxy
}

func sumLedgerBytes(t *testing.T, records *store.Store) (totalBytes uint64) {
	require.NoError(t, records.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
		totalBytes += entry.GetSizeBytes()
		return nil
	}))
	return totalBytes
}

func TestLedgerIncludesTheTrafficOfTheLease(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	proxy := startCountingProxy(studios[0])
	laptop := startLaptop(studios[0])
	err := joinAsStandby(laptop.ctx, standby.JoinRequest{Token: laptop.addStandby(), Home: t.TempDir(), DataDirectory: t.TempDir(), ProxyURL: new("")})
	require.NoError(t, err)
	var receivedBytes uint64
	coordinatortest.WaitUntil(t, "the agent has counted all that the proxy has received", func() bool {
		receivedBytes = proxy.receivedBytes.Load()
		return laptop.agent.byteCounts.Sent.Load() >= receivedBytes
	})
	require.NoError(t, laptop.agent.ledger.Flush(time.Now()))
	require.GreaterOrEqual(t, sumLedgerBytes(t, laptop.agent.store), receivedBytes)
}

func TestLedgerEqualsTheBytesThatAProxyReceives(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, proxy := studios[0], startCountingProxy(studios[0])
	startAgents(studios...)
	require.NoError(t, enrollment.RenewStudioCertificate(requester.ctx, requester.agent.credentials, requester.agent.dial))
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	requester.stopAgent()
	proxy.tunnels.Wait()

	records, err := store.Open(
		vfs.Default,
		store.GetDirectory(requester.config.Home),
		requester.agent.store.GetOwner(),
		slog.New(slog.DiscardHandler),
	)
	require.NoError(t, err)
	defer records.Close()
	require.EqualValues(t, int(proxy.receivedBytes.Load()), int(sumLedgerBytes(t, records)))
}
