package server_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// faultyLink is a set of loopback connections that a test can cut, silence or filter.
type faultyLink struct {
	dialCount atomic.Int64
	// preferredAddress, if set, is the only address that a dial succeeds for.
	preferredAddress atomic.Pointer[string]
	// onTransfer, if set, sees each read and write before it takes effect, and may block it or silence its connection.
	onTransfer atomic.Pointer[func(conn *faultyConn, isWrite bool, sizeBytes int)]
	// uplinkBytesPerSecond, if set, is the rate at which the writes of each later connection reach its peer.
	uplinkBytesPerSecond atomic.Int64
	// uplinkDelay, if set, is the time in nanoseconds after which each write of a later connection reaches its peer.
	uplinkDelay atomic.Int64

	mutex                sync.Mutex // guards the fields below
	conns                []*faultyConn
	isRefusing, isSilent bool
}

type faultyConn struct {
	net.Conn
	link     *faultyLink
	isSilent atomic.Bool
	closed   chan struct{}
	once     sync.Once
}

type faultyListener struct {
	net.Listener
	link *faultyLink
}

func (l faultyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.link.addConnection(conn), nil
}

func (l *faultyLink) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	if preferred := l.preferredAddress.Load(); preferred != nil && *preferred != address {
		return nil, errors.New("the test refuses this address")
	}
	l.dialCount.Add(1)
	conn, err := dialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	if delay := l.uplinkDelay.Load(); delay > 0 {
		conn = newDelayedConn(conn, time.Duration(delay))
	}
	if bytesPerSecond := l.uplinkBytesPerSecond.Load(); bytesPerSecond > 0 {
		conn = newSlowConn(conn, int(bytesPerSecond))
	}
	return l.addConnection(conn), nil
}

// slowConn queues its writes, as a socket on a slow link does. Unlike the client's own cap, it does not wait inside Write,
// so it works on a simulated clock.
type slowConn struct {
	net.Conn
	queue *memoryConn
}

func newSlowConn(socket net.Conn, bytesPerSecond int) net.Conn {
	const packetInterval = 100 * time.Millisecond
	pipe := newMemoryPipe()
	conn := &slowConn{Conn: socket, queue: &memoryConn{inbound: pipe, outbound: pipe}}
	go func() {
		packet := make([]byte, bytesPerSecond/int(time.Second/packetInterval))
		for count, err := conn.queue.Read(packet); err == nil; count, err = conn.queue.Read(packet) {
			time.Sleep(time.Duration(count) * time.Second / time.Duration(bytesPerSecond))
			_, _ = socket.Write(packet[:count])
		}
	}()
	return conn
}

func (c *slowConn) Write(buffer []byte) (int, error) { return c.queue.Write(buffer) }
func (c *slowConn) Close() error                     { return errors.Join(c.queue.Close(), c.Conn.Close()) }

// newDelayedConn returns a connection whose writes arrive after delay, in order and at any rate.
func newDelayedConn(socket net.Conn, delay time.Duration) net.Conn {
	pipe := newMemoryPipe()
	conn := &slowConn{Conn: socket, queue: &memoryConn{inbound: pipe, outbound: pipe}}
	go func() {
		packet, previous := make([]byte, 64<<10), make(chan struct{})
		close(previous)
		for count, err := conn.queue.Read(packet); err == nil; count, err = conn.queue.Read(packet) {
			data, predecessor, written := slices.Clone(packet[:count]), previous, make(chan struct{})
			previous = written
			time.AfterFunc(delay, func() {
				defer close(written)
				<-predecessor
				_, _ = socket.Write(data)
			})
		}
	}()
	return conn
}

func (l *faultyLink) addConnection(socket net.Conn) net.Conn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conn := &faultyConn{Conn: socket, link: l, closed: make(chan struct{})}
	conn.isSilent.Store(l.isSilent)
	if l.isRefusing {
		_ = conn.Close()
	}
	l.conns = append(l.conns, conn)
	return conn
}

func (l *faultyLink) visitConnections(visit func(*faultyConn)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, conn := range l.conns {
		visit(conn)
	}
}

func (l *faultyLink) cutConnections() {
	l.visitConnections(func(conn *faultyConn) { _ = conn.Close() })
}

func (l *faultyLink) silenceConnections() {
	l.visitConnections(func(conn *faultyConn) { conn.isSilent.Store(true) })
}

func (l *faultyLink) refuseConnections() {
	l.mutex.Lock()
	l.isRefusing = true
	l.mutex.Unlock()
	l.cutConnections()
}

// setPartition silently drops all traffic, or ends that.
func (l *faultyLink) setPartition(isPartitioned bool) {
	l.mutex.Lock()
	l.isSilent = isPartitioned
	l.mutex.Unlock()
	if isPartitioned {
		l.silenceConnections()
	} else {
		l.cutConnections()
	}
}

// endPartition lets new connections work. Unlike setPartition, it leaves the silent ones open, as a real link does.
func (l *faultyLink) endPartition() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSilent = false
}

// cutAfterBytes closes a connection at the transfer that passes offsetBytes in one direction. It acts once, and the
// result reports whether it has.
func (l *faultyLink) cutAfterBytes(isOutbound bool, offsetBytes int) *atomic.Bool {
	var totalBytes atomic.Int64
	hasCut := new(atomic.Bool)
	l.onTransfer.Store(new(func(conn *faultyConn, isWrite bool, sizeBytes int) {
		if isWrite == isOutbound && totalBytes.Add(int64(sizeBytes)) > int64(offsetBytes) && !hasCut.Swap(true) {
			conn.isSilent.Store(true)
			_ = conn.Close()
		}
	}))
	return hasCut
}

func (c *faultyConn) reportTransfer(isWrite bool, sizeBytes int) {
	if onTransfer := c.link.onTransfer.Load(); onTransfer != nil {
		(*onTransfer)(c, isWrite, sizeBytes)
	}
}

func (c *faultyConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.reportTransfer(false, count)
	if c.isSilent.Load() {
		<-c.closed
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *faultyConn) Write(buffer []byte) (int, error) {
	if c.reportTransfer(true, len(buffer)); c.isSilent.Load() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

func (c *faultyConn) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
