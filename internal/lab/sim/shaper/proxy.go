package shaper

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// connectTimeout bounds the life of a connection request that a partition blocks, like the SYN retries of TCP.
	connectTimeout = 2 * time.Minute
	// socketBufferBytes disables the autotuning of the receive buffer, which on loopback would accept megabytes
	// ahead of the link. A smaller value than the loopback MTU stalls TCP.
	socketBufferBytes = 64 << 10
)

// Link holds the parameters of a host's link. A rate of 0 is unlimited.
type Link struct {
	UplinkKbps, DownlinkKbps float64
	RoundTrip                time.Duration
}

// Host is one process's attachment to the network.
type Host struct {
	Uplink, Downlink Direction
	roundTrip        time.Duration
}

// NewHost returns a host with the given link.
func NewHost(link Link) *Host {
	host := &Host{roundTrip: link.RoundTrip}
	host.Uplink.SetRate(link.UplinkKbps)
	host.Downlink.SetRate(link.DownlinkKbps)
	return host
}

// Network forwards connections between hosts.
type Network struct {
	// Destinations maps every reachable address to the host that listens on it. A request for any other address
	// is refused. It must not change once a proxy has started.
	Destinations map[string]*Host

	dial  func(ctx context.Context, network, address string) (net.Conn, error)
	group sync.WaitGroup
}

// NewNetwork returns a network without destinations.
func NewNetwork() *Network {
	return &Network{Destinations: map[string]*Host{}, dial: new(net.Dialer).DialContext}
}

// StartProxy starts the HTTP CONNECT proxy of source on a loopback port and returns its URL. It runs until ctx ends.
func (n *Network) StartProxy(ctx context.Context, source *Host) (string, error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", fmt.Errorf("start the link proxy: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	n.group.Go(func() {
		for {
			client, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			if source.Uplink.getSegmentBytes() < maxSegmentBytes {
				_ = client.SetReadBuffer(socketBufferBytes)
			}
			n.group.Go(func() { n.serveConnection(ctx, source, client) })
		}
	})
	return "http://" + listener.Addr().String(), nil
}

// WaitUntilStopped returns once the contexts of all proxies have ended and their connections are closed.
func (n *Network) WaitUntilStopped() {
	n.group.Wait()
}

func (n *Network) serveConnection(ctx context.Context, source *Host, client net.Conn) {
	defer func() { _ = client.Close() }()
	defer context.AfterFunc(ctx, func() { _ = client.Close() })()
	reader := bufio.NewReader(client)
	request, err := http.ReadRequest(reader)
	if err != nil {
		return
	}
	destination := n.Destinations[request.Host]
	if request.Method != http.MethodConnect || destination == nil {
		writeStatus(client, http.StatusForbidden)
		return
	}
	requestPath, responsePath := newPath(source, destination), newPath(destination, source)
	server, err := n.connectServer(ctx, request.Host, requestPath, responsePath)
	if err != nil {
		writeStatus(client, http.StatusBadGateway)
		return
	}
	if tcpServer, isTCP := server.(*net.TCPConn); isTCP && responsePath.getSegmentBytes() < maxSegmentBytes {
		_ = tcpServer.SetReadBuffer(socketBufferBytes)
	}
	writeStatus(client, http.StatusOK)
	relayConnection(ctx, struct {
		io.Reader
		io.WriteCloser
	}{reader, client}, server, requestPath, responsePath)
}

// connectServer takes one round trip, like a TCP handshake, whether or not a process listens on address.
func (n *Network) connectServer(ctx context.Context, address string, request, response path) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, route := range []path{request, response} {
		if err := route.waitUntilUnblocked(ctx); err != nil {
			return nil, err
		}
		if err := route.waitForDelivery(ctx, route.reserveTransmission(0).Add(route.delay)); err != nil {
			return nil, err
		}
	}
	return n.dial(ctx, "tcp", address)
}

// writeStatus ignores a write error, because the next read of client reports it too.
func writeStatus(client io.Writer, statusCode int) {
	_, _ = fmt.Fprintf(client, "HTTP/1.1 %d %s\r\n\r\n", statusCode, http.StatusText(statusCode))
}
