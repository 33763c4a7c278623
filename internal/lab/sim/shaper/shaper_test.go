package shaper

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	nodeAddress = "127.0.0.1:7400"
	roundTrip   = 80 * time.Millisecond
	// uplinkBytesPerSecond is 1,000 kbps.
	uplinkBytesPerSecond = 125_000
)

// testNetwork connects one studio and one node through in-memory pipes.
type testNetwork struct {
	*Network
	t            *testing.T
	studio, node *Host
	accepted     chan net.Conn
}

func runNetworkTest(t *testing.T, test func(*testing.T, *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		network := &testNetwork{
			Network: NewNetwork(), t: t, node: NewHost(Link{}), accepted: make(chan net.Conn, 1),
			studio: NewHost(Link{UplinkKbps: 1000, DownlinkKbps: 4000, RoundTrip: roundTrip}),
		}
		network.Destinations[nodeAddress] = network.node
		network.dial = func(context.Context, string, string) (net.Conn, error) {
			proxyEnd, serverEnd := net.Pipe()
			network.accepted <- serverEnd
			return proxyEnd, nil
		}
		t.Cleanup(network.WaitUntilStopped)
		test(t, network)
	})
}

func sendConnect(t *testing.T, client net.Conn, address string) int {
	_, err := fmt.Fprintf(client, "CONNECT %s HTTP/1.1\r\nHost: %s\r\n\r\n", address, address)
	require.NoError(t, err)
	//nolint:bodyclose // The body is the tunnel.
	response, err := http.ReadResponse(bufio.NewReader(client), &http.Request{Method: http.MethodConnect})
	require.NoError(t, err)
	return response.StatusCode
}

func (n *testNetwork) requestConnection(address string) (client net.Conn, statusCode int) {
	client, proxyEnd := net.Pipe()
	n.group.Go(func() { n.serveConnection(n.t.Context(), n.studio, proxyEnd) })
	return client, sendConnect(n.t, client, address)
}

func (n *testNetwork) openConnection() (client, server net.Conn) {
	client, statusCode := n.requestConnection(nodeAddress)
	require.Equal(n.t, http.StatusOK, statusCode)
	return client, <-n.accepted
}

func measureTransfer(t *testing.T, sender, receiver net.Conn, sizeBytes int) time.Duration {
	start := time.Now()
	sent, received := make([]byte, sizeBytes), make([]byte, sizeBytes)
	for i := range sent {
		sent[i] = byte(i % 251)
	}
	go func() { _, _ = sender.Write(sent) }()
	_, err := io.ReadFull(receiver, received)
	assert.NoError(t, err)
	assert.Equal(t, sent, received)
	return time.Since(start)
}

func requireDuration(t *testing.T, expected, actual time.Duration) {
	t.Helper()
	require.InDelta(t, expected.Seconds(), actual.Seconds(), 1e-5)
}

func TestTransferTakesTransmissionTimePlusOneWayDelay(t *testing.T) {
	runNetworkTest(t, func(t *testing.T, network *testNetwork) {
		client, server := network.openConnection()
		requireDuration(t, 3120*time.Millisecond+roundTrip/2, measureTransfer(t, client, server, 390_000))
		requireDuration(t, 780*time.Millisecond+roundTrip/2, measureTransfer(t, server, client, 390_000))
		time.Sleep(time.Minute) // An idle link accumulates no credit.
		requireDuration(t, time.Millisecond+roundTrip/2, measureTransfer(t, client, server, 125))
		require.EqualValues(t, 390_125, network.studio.Uplink.GetByteCount())
		require.EqualValues(t, 390_000, network.studio.Downlink.GetByteCount())
	})
}

func TestConnectionsShareOneLinkEqually(t *testing.T) {
	runNetworkTest(t, func(t *testing.T, network *testNetwork) {
		var clients, servers [4]net.Conn
		for i := range clients {
			clients[i], servers[i] = network.openConnection()
		}
		var group sync.WaitGroup
		start := time.Now()
		for i := range clients {
			group.Go(func() {
				assert.Greater(t, measureTransfer(t, clients[i], servers[i], uplinkBytesPerSecond), 3500*time.Millisecond)
			})
		}
		group.Wait()
		requireDuration(t, 4*time.Second+roundTrip/2, time.Since(start))
	})
}

func TestBufferIsBounded(t *testing.T) {
	runNetworkTest(t, func(t *testing.T, network *testNetwork) {
		client, _ := network.openConnection()
		var writtenBytes atomic.Int64
		go func() {
			for chunk := make([]byte, minSegmentBytes); ; writtenBytes.Add(minSegmentBytes) {
				if _, err := client.Write(chunk); err != nil {
					return
				}
			}
		}()
		synctest.Wait()
		require.InDelta(t, uplinkBytesPerSecond*BufferDuration.Seconds(), writtenBytes.Load(), minSegmentBytes)
		time.Sleep(time.Hour) // The server does not read.
		require.LessOrEqual(t, writtenBytes.Load(), int64((maxQueuedSegments+2)*minSegmentBytes))
	})
}

func TestThrottleLimitsStudioAndNode(t *testing.T) {
	runNetworkTest(t, func(t *testing.T, network *testNetwork) {
		client, server := network.openConnection()
		network.studio.Uplink.SetRate(100)
		requireDuration(t, 10*time.Second+roundTrip/2, measureTransfer(t, client, server, 125_000))
		network.node.Uplink.SetRate(500)
		requireDuration(t, 2*time.Second+roundTrip/2, measureTransfer(t, server, client, 125_000))
	})
}

func TestConnectTakesOneRoundTripAndCloseHalfOfOne(t *testing.T) {
	runNetworkTest(t, func(t *testing.T, network *testNetwork) {
		start := time.Now()
		client, server := network.openConnection()
		requireDuration(t, roundTrip, time.Since(start))
		require.NoError(t, server.Close())
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		requireDuration(t, roundTrip*3/2, time.Since(start))
	})
}

func TestRefusedConnectTakesOneRoundTrip(t *testing.T) {
	runNetworkTest(t, func(t *testing.T, network *testNetwork) {
		network.dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
		start := time.Now()
		_, statusCode := network.requestConnection(nodeAddress)
		require.Equal(t, http.StatusBadGateway, statusCode)
		requireDuration(t, roundTrip, time.Since(start))
	})
}

func TestUnknownDestinationIsNotDialed(t *testing.T) {
	runNetworkTest(t, func(t *testing.T, network *testNetwork) {
		_, statusCode := network.requestConnection("unknown.invalid:7400")
		require.Equal(t, http.StatusForbidden, statusCode)
		require.Empty(t, network.accepted)
	})
}

func TestPartitionDelaysDataConnectsAndCloses(t *testing.T) {
	runNetworkTest(t, func(t *testing.T, network *testNetwork) {
		client, server := network.openConnection()
		blockUplink := func(host *Host, duration time.Duration) {
			host.Uplink.Block()
			time.AfterFunc(duration, host.Uplink.Unblock)
		}
		blockUplink(network.studio, 5*time.Second)
		blockUplink(network.studio, 10*time.Second)
		requireDuration(t, time.Millisecond+roundTrip/2, measureTransfer(t, server, client, 500))
		requireDuration(t, 11*time.Second-time.Millisecond, measureTransfer(t, client, server, uplinkBytesPerSecond))

		blockUplink(network.node, 10*time.Second)
		start := time.Now()
		network.openConnection()
		requireDuration(t, 10*time.Second+roundTrip/2, time.Since(start))

		blockUplink(network.node, 10*time.Second)
		start = time.Now()
		require.NoError(t, server.Close())
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		requireDuration(t, 10*time.Second+roundTrip/2, time.Since(start))
	})
}

func TestProxyForwardsOverTCP(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	network, studio := NewNetwork(), NewHost(Link{UplinkKbps: 40_000, DownlinkKbps: 40_000})
	network.Destinations[listener.Addr().String()] = NewHost(Link{})
	t.Cleanup(network.WaitUntilStopped)
	proxyURL, err := network.StartProxy(t.Context(), studio)
	require.NoError(t, err)
	parsedURL, err := url.Parse(proxyURL)
	require.NoError(t, err)
	client, err := net.Dial("tcp", parsedURL.Host)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, sendConnect(t, client, listener.Addr().String()))
	server, err := listener.Accept()
	require.NoError(t, err)
	require.GreaterOrEqual(t, measureTransfer(t, client, server, 500_000), 99*time.Millisecond)
	require.EqualValues(t, 500_000, studio.Uplink.GetByteCount())
}
