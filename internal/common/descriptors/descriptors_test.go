package descriptors

import (
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListenerRefusesConnectionsUntilOneIsClosed(t *testing.T) {
	plain, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	listener := LimitListener(plain, func() int { return 1 }, slog.New(slog.DiscardHandler))
	accepted := make(chan net.Conn)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted <- connection
		}
	}()
	dialListener := func() net.Conn {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", plain.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	for range 2 {
		dialListener()
		open := <-accepted
		_, err = dialListener().Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, open.Close())
		require.Error(t, open.Close(), "a second Close must not free a second slot")
	}
}
