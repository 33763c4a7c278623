// Package descriptors divides a node's or an agent's file descriptors, so that connections cannot take those that its storage needs.
package descriptors

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// maxReservedCount leaves the store about Pebble's default of 1,000 open files.
const maxReservedCount = 4096

// Budget is the number of descriptors that each user may hold.
type Budget struct{ ClientCount, PeerCount, StoreCount int }

// GetBudget divides the present limit of the process. Of the part that clients cannot use, two stores take a quarter each
// while a snapshot arrives, and inbound peers a quarter. The rest is for log segments and outbound connections.
func GetBudget() Budget {
	limit := getProcessLimit()
	reservedCount := min(limit/2, maxReservedCount)
	return Budget{ClientCount: limit - reservedCount, PeerCount: reservedCount / 4, StoreCount: reservedCount / 4}
}

// LimitLANListener limits one of an agent's two ports on its local network, that of the page or that of the workers.
func LimitLANListener(listener net.Listener, logger *slog.Logger) net.Listener {
	const portCount = 2
	return LimitListener(listener, func() int { return GetBudget().ClientCount / portCount }, logger)
}

type limitedListener struct {
	net.Listener
	getLimit  func() int
	logger    *slog.Logger
	openCount atomic.Int64
	warnings  rate.Sometimes
}

// LimitListener returns a listener that closes a new connection at once while getLimit connections are open, so that its
// client tries another node.
func LimitListener(listener net.Listener, getLimit func() int, logger *slog.Logger) net.Listener {
	return &limitedListener{Listener: listener, getLimit: getLimit, logger: logger, warnings: rate.Sometimes{Interval: time.Minute}}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		limit := l.getLimit()
		if l.openCount.Load() < int64(limit) {
			l.openCount.Add(1)
			release := sync.OnceFunc(func() { l.openCount.Add(-1) })
			if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
				return &countedTCPConnection{TCPConn: tcpConnection, release: release}, nil
			}
			return &countedConnection{Conn: connection, release: release}, nil
		}
		_ = connection.Close()
		l.warnings.Do(func() {
			l.logger.Warn("refusing connections, to keep file descriptors for storage; raise the limit on open files",
				"address", l.Addr().String(), "connection_limit", limit)
		})
	}
}

type countedConnection struct {
	net.Conn
	release func()
}

func (c *countedConnection) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// countedTCPConnection keeps the socket options of a TCP connection accessible.
type countedTCPConnection struct {
	*net.TCPConn
	release func()
}

func (c *countedTCPConnection) Close() error {
	defer c.release()
	return c.TCPConn.Close()
}
