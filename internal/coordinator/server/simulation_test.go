package server_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// memoryHostSuffix marks the addresses of memoryListeners.
const memoryHostSuffix = ".memory.invalid:1"

var (
	memoryListeners     sync.Map // by address
	memoryListenerCount atomic.Int64
	// simulatedTests holds the tests that run on a simulated clock.
	simulatedTests sync.Map
)

// runOnSimulatedClock runs test in a synctest bubble, where startCluster connects everything in memory. The clock advances only
// while all goroutines wait, so the host's load causes no timeout and degrades no node. A goroutine must not wait for time to
// pass while another waits for its mutex, which excludes applyGate and an onTransfer that delays writes.
//
// t must not be parallel, because GOMAXPROCS is 1 meanwhile: the race detector of Go 1.26 crashes if two threads run timers of
// one bubble at once (https://go.dev/issue/78156).
func runOnSimulatedClock(t *testing.T, test func(t *testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		simulatedTests.Store(t, nil)
		t.Cleanup(func() {
			simulatedTests.Delete(t)
			time.Sleep(testTimeout) // The clock stops when the test ends, so goroutines that wait for a timeout must end first.
		})
		test(t)
	})
}

func isSimulated(t testing.TB) bool {
	_, isFound := simulatedTests.Load(t)
	return isFound
}

type memoryAddress string

func (memoryAddress) Network() string  { return "memory" }
func (a memoryAddress) String() string { return string(a) }

type memoryListener struct {
	address memoryAddress
	conns   chan net.Conn
	ctx     context.Context
	stop    context.CancelFunc
}

func listenInMemory() net.Listener {
	listener := &memoryListener{
		address: memoryAddress(fmt.Sprintf("host-%d%s", memoryListenerCount.Add(1), memoryHostSuffix)), conns: make(chan net.Conn),
	}
	listener.ctx, listener.stop = context.WithCancel(context.Background())
	memoryListeners.Store(listener.address.String(), listener)
	return listener
}

func (l *memoryListener) Addr() net.Addr { return l.address }

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.stop()
	return nil
}

// dialSocket connects to a memoryListener or over TCP.
func dialSocket(ctx context.Context, address string) (net.Conn, error) {
	if !strings.HasSuffix(address, memoryHostSuffix) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	found, _ := memoryListeners.Load(address)
	listener, inbound, outbound := found.(*memoryListener), newMemoryPipe(), newMemoryPipe()
	select {
	case listener.conns <- &memoryConn{address: listener.address, inbound: outbound, outbound: inbound}:
		return &memoryConn{address: listener.address, inbound: inbound, outbound: outbound}, nil
	case <-listener.ctx.Done():
		return nil, fmt.Errorf("dial %s: connection refused", address)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// memoryPipe is one direction of a connection. Its buffer is unbounded, so a write never waits.
type memoryPipe struct {
	changed *sync.Cond // its mutex guards the fields below
	buffer  bytes.Buffer
	// endError is what a read returns once buffer is empty, or nil while the pipe is open.
	endError     error
	readDeadline time.Time
}

func newMemoryPipe() *memoryPipe { return &memoryPipe{changed: sync.NewCond(new(sync.Mutex))} }

func (p *memoryPipe) updateState(update func()) {
	p.changed.L.Lock()
	defer p.changed.L.Unlock()
	update()
	p.changed.Broadcast()
}

type memoryConn struct {
	address           memoryAddress
	inbound, outbound *memoryPipe
}

func (c *memoryConn) Read(buffer []byte) (int, error) {
	pipe := c.inbound
	pipe.changed.L.Lock()
	defer pipe.changed.L.Unlock()
	for ; pipe.buffer.Len() == 0; pipe.changed.Wait() {
		if pipe.endError != nil {
			return 0, pipe.endError
		}
		if !pipe.readDeadline.IsZero() && time.Until(pipe.readDeadline) <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
	}
	return pipe.buffer.Read(buffer)
}

func (c *memoryConn) Write(buffer []byte) (count int, err error) {
	c.outbound.updateState(func() {
		if err = io.ErrClosedPipe; c.outbound.endError == nil {
			count, err = c.outbound.buffer.Write(buffer)
		}
	})
	return count, err
}

// closeWrite lets the peer read the buffered bytes, and then io.EOF.
func (c *memoryConn) closeWrite() { c.outbound.updateState(func() { c.outbound.endError = io.EOF }) }

// discardUnreadBytes drops what the peer has not read yet, as a TCP reset does.
func (c *memoryConn) discardUnreadBytes() { c.outbound.updateState(c.outbound.buffer.Reset) }

func (c *memoryConn) Close() error {
	c.inbound.updateState(func() {
		c.inbound.buffer.Reset()
		c.inbound.endError = net.ErrClosed
	})
	c.closeWrite()
	return nil
}

func (c *memoryConn) SetReadDeadline(deadline time.Time) error {
	c.inbound.updateState(func() { c.inbound.readDeadline = deadline })
	if !deadline.IsZero() {
		time.AfterFunc(time.Until(deadline), func() { c.inbound.updateState(func() {}) })
	}
	return nil
}

func (c *memoryConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (*memoryConn) SetWriteDeadline(time.Time) error       { return nil }
func (c *memoryConn) LocalAddr() net.Addr                  { return c.address }
func (c *memoryConn) RemoteAddr() net.Addr                 { return c.address }
