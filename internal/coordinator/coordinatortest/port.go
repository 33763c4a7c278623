package coordinatortest

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// port stays bound while its node is stopped, so that no other process takes it before a restart. Without an open
// listener, it closes each new connection at once.
type port struct {
	listener net.Listener
	current  atomic.Pointer[portListener]
}

func reservePort(t testing.TB) *port {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	reserved := &port{listener: listener}
	_ = reserved.openListener().Close()
	go reserved.forwardConnections()
	return reserved
}

func (p *port) forwardConnections() {
	for {
		connection, err := p.listener.Accept()
		if err != nil {
			return
		}
		current := p.current.Load()
		select {
		case current.connections <- connection:
		case <-current.closed:
			_ = connection.Close()
		}
	}
}

func (p *port) openListener() net.Listener {
	listener := &portListener{address: p.listener.Addr(), connections: make(chan net.Conn), closed: make(chan struct{})}
	p.current.Store(listener)
	return listener
}

type portListener struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (l *portListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *portListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *portListener) Addr() net.Addr { return l.address }
