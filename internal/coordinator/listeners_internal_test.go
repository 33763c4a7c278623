package coordinator

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestRevocationOfANodeClosesOutboundPeerConnections(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueNode("node-1", "localhost")
	require.NoError(t, err)
	require.NoError(t, credentials.Save(filepath.Join(t.TempDir(), "home"), pki.Profile{}))
	local, remote := net.Pipe()
	require.NoError(t, remote.SetReadDeadline(time.Now().Add(time.Minute)))
	n := &node{credentials: credentials, config: Config{Dial: func(context.Context, string) (net.Conn, error) { return local, nil }}}
	socket, err := n.dialPeer(t.Context(), "node-2")
	require.NoError(t, err)
	defer socket.Close()
	require.Implements(t, (*syscall.Conn)(nil), socket, "the transport reads the TCP counters")
	list, err := authority.SignRevocation(pki.RevocationList{}, pki.Revocation{Role: pki.RoleNode, Name: "node-2"})
	require.NoError(t, err)
	require.NoError(t, credentials.InstallRevocationList(list.Signed))
	_, err = remote.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
