package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"

	"github.com/sketchmix/sketchmix/internal/pki"
)

// openPort listens on listenAddress or, if that is empty, for the clients of advertisedAddress.
func (c Config) openPort(listenAddress, advertisedAddress string) (listener net.Listener, err error) {
	switch {
	case listenAddress != "":
		listener, err = net.Listen("tcp", listenAddress)
	case c.Listen != nil:
		listener, err = c.Listen(advertisedAddress)
	default:
		listener, err = listenOnPort(advertisedAddress)
	}
	if errors.Is(err, fs.ErrPermission) {
		err = fmt.Errorf("%w; a port below 1024 needs CAP_NET_BIND_SERVICE, or a forwarded port with --listen", err)
	}
	return listener, err
}

func listenOnPort(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		address = ":" + port
	}
	return net.Listen("tcp", address)
}

// revocableListener accepts connections that end when a node is revoked.
type revocableListener struct {
	net.Listener
	credentials *pki.Credentials
}

func (l revocableListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.credentials.CloseOnNodeRevocation(socket), nil
}

func (c Config) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	if c.Dial != nil {
		return c.Dial(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// dialPeer opens a connection that ends when a node is revoked.
func (n *node) dialPeer(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.config.dialAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	return n.credentials.CloseOnNodeRevocation(socket), nil
}
