package client

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClosedSocketDiscardsItsUnsentBytes(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := dialDirect(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer peer.Close()

	// The peer does not read, so the writes block once the send buffer is full.
	var writtenBytes int64
	buffer := make([]byte, 64<<10)
	for count := 1; count > 0 || writtenBytes == 0; writtenBytes += int64(count) {
		require.NoError(t, socket.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
		if count, err = socket.Write(buffer); err != nil {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
	}
	require.NoError(t, socket.Close())
	receivedBytes, err := io.Copy(io.Discard, peer)
	require.Error(t, err)
	require.Less(t, receivedBytes, writtenBytes)
}
