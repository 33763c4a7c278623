package coordinator

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/sketchmix/sketchmix/internal/coordinator/payloads"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// startDigestLog keeps deltas out of the log if SKETCHMIX_UNSAFE_DIGEST_LOG is set. That saves disk writes and the
// leader's bandwidth. It is off because any restart loses acknowledged deltas; turn it on only to repeat the
// measurements of journal/delta-replication.md. It uses the peer port plus 100.
func (n *node) startDigestLog() error {
	if os.Getenv("SKETCHMIX_UNSAFE_DIGEST_LOG") == "" {
		return nil
	}
	var listener net.Listener
	var dialPeers []func() (*tls.Conn, error)
	for _, member := range n.credentials.GetProfile().Nodes {
		host, port, _ := net.SplitHostPort(member.PeerAddress)
		number, _ := strconv.Atoi(port)
		address := net.JoinHostPort(host, strconv.Itoa(number+100))
		if member.Name != n.credentials.GetIdentity().Name {
			dialPeers = append(dialPeers, func() (*tls.Conn, error) {
				return tls.Dial("tcp", address, n.credentials.GetNodeClientTLS(member.Name))
			})
			continue
		}
		plain, err := n.config.Listen(address)
		if err != nil {
			return err
		}
		listener = tls.NewListener(plain, n.credentials.GetServerTLS())
	}
	store := payloads.Start(filepath.Join(pki.GetStateDirectory(n.config.Home), "payloads"), listener, dialPeers)
	server.ReplicatePayload, state.TakePayload = store.Replicate, store.TakePayload
	return nil
}
