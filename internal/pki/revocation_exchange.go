package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
)

// exchangeTimeout covers a connection and a handshake on a congested uplink.
const exchangeTimeout = 10 * time.Second

// revocationState is the newest list that a process knows.
type revocationState struct {
	// fileMutex orders the writes of the file, which do not delay the readers of list.
	fileMutex sync.Mutex

	mutex   sync.Mutex // guards the fields below
	list    RevocationList
	sockets map[*revocableSocket]struct{}
	// watchers end the contexts of WatchPeer.
	watchers map[*context.CancelCauseFunc]Identity
}

// GetRevocationList returns the newest list that c has seen.
func (c *Credentials) GetRevocationList() RevocationList {
	c.revocations.mutex.Lock()
	defer c.revocations.mutex.Unlock()
	return c.revocations.list
}

// CheckOwnRevocation returns an error that wraps ErrRevoked if c's own certificate is revoked.
func (c *Credentials) CheckOwnRevocation() error {
	return c.GetRevocationList().CheckIdentity(c.GetIdentity())
}

// InstallRevocationList adopts and stores a signed list, unless it is empty or not newer than the current one. The list
// takes effect even if it cannot be stored.
func (c *Credentials) InstallRevocationList(signed []byte) error {
	if len(signed) == 0 || bytes.Equal(signed, c.GetRevocationList().Signed) {
		return nil
	}
	list, err := c.VerifyRevocationList(signed)
	if err != nil || !c.revocations.adoptList(list) {
		return err
	}
	c.mutex.Lock()
	home := c.home
	c.mutex.Unlock()
	return c.writeRevocationList(home)
}

func (s *revocationState) adoptList(list RevocationList) (isNewer bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !list.isNewerThan(s.list) {
		return false
	}
	isNewNodeEntry := func(entry Revocation) bool { return entry.Role == RoleNode && entry.Sequence > s.list.Sequence }
	if list.RestoreSequence != s.list.RestoreSequence || slices.ContainsFunc(list.Entries, isNewNodeEntry) {
		for socket := range s.sockets {
			_ = socket.Conn.Close()
		}
	}
	for cancel, peer := range s.watchers {
		if err := list.CheckIdentity(peer); err != nil {
			(*cancel)(err)
		}
	}
	s.list = list
	return true
}

// WatchPeer returns a context that ends, with a cause that wraps ErrRevoked, once c has a list that covers peer. The caller
// must call release.
func (c *Credentials) WatchPeer(parent context.Context, peer Identity) (ctx context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(parent)
	state := &c.revocations
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := state.list.CheckIdentity(peer); err != nil {
		cancel(err)
	}
	if state.watchers == nil {
		state.watchers = map[*context.CancelCauseFunc]Identity{}
	}
	state.watchers[&cancel] = peer
	return ctx, func() {
		cancel(nil)
		state.mutex.Lock()
		defer state.mutex.Unlock()
		delete(state.watchers, &cancel)
	}
}

func (c *Credentials) writeRevocationList(home string) error {
	c.revocations.fileMutex.Lock()
	defer c.revocations.fileMutex.Unlock()
	signed := c.GetRevocationList().Signed
	if home == "" || signed == nil {
		return nil
	}
	return atomicfile.WriteFile(filepath.Join(GetIdentityDirectory(home), revocationFile), signed)
}

// readRevocationList must precede the assignment of c.home, so that it does not write the file back.
func (c *Credentials) readRevocationList(home string) error {
	path := filepath.Join(GetIdentityDirectory(home), revocationFile)
	signed, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A damaged list, or that of a replaced authority, is ignored: the next handshake supplies the current one.
	_ = c.InstallRevocationList(signed)
	return nil
}

// loadHandshakeKeyPair returns the key pair with the revocation list before the authority, which must end the chain.
// A studio never has a newer list than the nodes that it accepts, so it saves those bytes.
func (c *Credentials) loadHandshakeKeyPair() *tls.Certificate {
	keyPair := *c.loadKeyPair()
	if signed := c.GetRevocationList().Signed; signed != nil && parseIdentity(keyPair.Leaf).Role != RoleStudio {
		keyPair.Certificate = slices.Insert(slices.Clone(keyPair.Certificate), len(keyPair.Certificate)-1, signed)
	}
	return &keyPair
}

// checkPeerRevocation adopts the peer's list, and then refuses a revoked peer.
func (c *Credentials) checkPeerRevocation(state tls.ConnectionState) error {
	isList := func(certificate *x509.Certificate) bool { return parseIdentity(certificate).Role == roleRevocationList }
	if index := slices.IndexFunc(state.PeerCertificates, isList); index >= 0 {
		// An invalid list is equivalent to none, and a read-only home must not fail the handshake.
		_ = c.InstallRevocationList(state.PeerCertificates[index].Raw)
	}
	return c.GetRevocationList().CheckIdentity(parseIdentity(state.PeerCertificates[0]))
}

// ExchangeRevocationList performs one handshake with the node at address, after which both have the newer list. It
// completes the handshake with a revoked node too, so that the node stops, and then returns an error that wraps ErrRevoked.
// The node's certificate may have expired.
func (c *Credentials) ExchangeRevocationList(
	ctx context.Context, dial func(context.Context, string) (net.Conn, error), address string,
) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	socket, err := dial(ctx, address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	var revocationErr error
	config := c.GetClientTLS()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		revocationErr = c.checkPeerRevocation(state)
		return nil
	}
	secured := tls.Client(socket, c.acceptExpiredServer(config))
	if err := secured.HandshakeContext(ctx); err != nil {
		return errors.Join(revocationErr, err)
	}
	// A TLS 1.3 client finishes first. The node closes its side after it has processed the client's certificates.
	if secured.CloseWrite() == nil {
		_, _ = secured.Read(make([]byte, 1))
	}
	return revocationErr
}

// CloseOnNodeRevocation returns a wrapper of socket that is closed when c learns that any node is revoked. The
// handshake of the next connection then checks the peer against the new list.
func (c *Credentials) CloseOnNodeRevocation(socket net.Conn) net.Conn {
	state := &c.revocations
	wrapper := &revocableSocket{Conn: socket, state: state}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.sockets == nil {
		state.sockets = map[*revocableSocket]struct{}{}
	}
	state.sockets[wrapper] = struct{}{}
	return wrapper
}

type revocableSocket struct {
	net.Conn
	state *revocationState
}

func (s *revocableSocket) Close() error {
	s.state.mutex.Lock()
	delete(s.state.sockets, s)
	s.state.mutex.Unlock()
	return s.Conn.Close()
}

// SyscallConn keeps the socket's TCP counters accessible.
func (s *revocableSocket) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := s.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
