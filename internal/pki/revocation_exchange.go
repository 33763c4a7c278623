package pki

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

// exchangeTimeout covers a connection and a handshake on a congested uplink.
const exchangeTimeout = 10 * time.Second

// revocationState is the union of the lists that a process has seen.
type revocationState struct {
	// fileMutex orders the writes of the file, which do not delay the readers of list.
	fileMutex sync.Mutex

	mutex sync.Mutex // guards the fields below
	list  RevocationList
	// signedLists are those of list.ListSignedForms, decoded.
	signedLists []RevocationList
	sockets     map[*revocableSocket]struct{}
	// watchers end the contexts of WatchPeer.
	watchers map[*context.CancelCauseFunc]Identity
}

// GetRevocationList returns the union of the lists that c has seen. Its Signed is that of the newest.
func (c *Credentials) GetRevocationList() RevocationList {
	c.revocations.mutex.Lock()
	defer c.revocations.mutex.Unlock()
	return c.revocations.list
}

// CheckOwnRevocation returns an error that wraps ErrRevoked if c's own certificate is revoked.
func (c *Credentials) CheckOwnRevocation() error {
	return c.GetRevocationList().CheckIdentity(c.GetIdentity())
}

// InstallRevocationList adopts and stores a signed list, unless it is empty or adds nothing to the current one. The list
// takes effect even if it cannot be stored.
func (c *Credentials) InstallRevocationList(signed []byte) error {
	isKnown := slices.ContainsFunc(c.GetRevocationList().ListSignedForms(), func(known []byte) bool { return bytes.Equal(known, signed) })
	if len(signed) == 0 || isKnown {
		return nil
	}
	list, err := c.VerifyRevocationList(signed)
	if err != nil || !c.revocations.adoptList(list, c.loadKeyPair()) {
		return err
	}
	return c.RunWithHomeLock(func() error { return c.writeRevocationList(c.GetHome()) })
}

// adoptList takes the key pair of the process as own, which is nil only for credentials that have no sockets.
func (s *revocationState) adoptList(list RevocationList, own *tls.Certificate) (isAdopted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	union, signedLists := uniteLists(append(slices.Clip(s.signedLists), list))
	if slices.EqualFunc(union.ListSignedForms(), s.list.ListSignedForms(), bytes.Equal) {
		return false
	}
	isNodeEntry := func(entry Revocation) bool { return entry.Role == RoleNode }
	if union.RestoreSequence != s.list.RestoreSequence || slices.ContainsFunc(s.list.listMissingEntries(union), isNodeEntry) {
		for socket := range s.sockets {
			if !socket.mustStayOpen(union, own) {
				_ = socket.Conn.Close()
			}
		}
	}
	for cancel, peer := range s.watchers {
		if err := union.CheckIdentity(peer); err != nil {
			(*cancel)(err)
		}
	}
	s.list, s.signedLists = union, signedLists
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
	signedForms := c.GetRevocationList().ListSignedForms()
	if home == "" || signedForms == nil {
		return nil
	}
	if len(signedForms) > 1 { // This write comes first, because the next may replace the only stored copy of a fork.
		if err := atomicfile.WriteFile(filepath.Join(GetIdentityDirectory(home), forksFile), slices.Concat(signedForms...)); err != nil {
			return err
		}
	}
	return atomicfile.WriteFile(filepath.Join(GetIdentityDirectory(home), revocationFile), signedForms[0])
}

// readRevocationList adopts the lists in home, and writes no file.
func (c *Credentials) readRevocationList(home string) error {
	for _, name := range []string{revocationFile, forksFile} {
		encoded, err := os.ReadFile(filepath.Join(GetIdentityDirectory(home), name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// A damaged list, or that of a replaced authority, is ignored: the next handshake supplies the current one.
		certificates, _ := x509.ParseCertificates(encoded)
		for _, certificate := range certificates {
			if list, err := c.VerifyRevocationList(certificate.Raw); err == nil {
				c.revocations.adoptList(list, c.loadKeyPair())
			}
		}
	}
	return nil
}

// CheckStoredRevocationList fails if home has a list that readRevocationList ignores.
func (c *Credentials) CheckStoredRevocationList(home string) error {
	path := filepath.Join(GetIdentityDirectory(home), revocationFile)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if _, err := c.VerifyRevocationList(encoded); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// installCertificateLists adopts each of certificates that is a list. An invalid list is equivalent to none, and a read-only
// home is no error.
func (c *Credentials) installCertificateLists(certificates []*x509.Certificate) {
	for _, certificate := range certificates {
		if parseIdentity(certificate).Role == roleRevocationList {
			_ = c.InstallRevocationList(certificate.Raw)
		}
	}
}

// loadHandshakeKeyPair saves a studio the bytes of the revocation lists, which it has from the nodes.
func (c *Credentials) loadHandshakeKeyPair() *tls.Certificate {
	if keyPair := c.loadKeyPair(); parseIdentity(keyPair.Leaf).Role == RoleStudio {
		return keyPair
	}
	return c.loadKeyPairWithLists()
}

// loadKeyPairWithLists returns a copy of the key pair with the revocation lists before the authority, which must end the chain.
func (c *Credentials) loadKeyPairWithLists() *tls.Certificate {
	keyPair := *c.loadKeyPair()
	keyPair.Certificate = slices.Insert(slices.Clone(keyPair.Certificate), len(keyPair.Certificate)-1,
		c.GetRevocationList().ListSignedForms()...)
	return &keyPair
}

// checkPeerRevocation adopts the peer's lists, and then refuses a revoked peer.
func (c *Credentials) checkPeerRevocation(state tls.ConnectionState) error {
	c.installCertificateLists(state.PeerCertificates)
	return c.GetRevocationList().CheckIdentity(parseIdentity(state.PeerCertificates[0]))
}

// ExchangeRevocationList performs one handshake with the node at address, after which both have the same lists. It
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
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.loadKeyPairWithLists(), nil }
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
// handshake of the next connection then checks the peer against the new list. See mustStayOpen for the exception.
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
	// peer is nil until SetPeerCertificate. state.mutex guards it.
	peer *x509.Certificate
}

// SetPeerCertificate records the certificate that the handshake on s has verified.
func (s *revocableSocket) SetPeerCertificate(peer *x509.Certificate) {
	s.state.mutex.Lock()
	defer s.state.mutex.Unlock()
	s.peer = peer
}

// mustStayOpen reports that list does not cover the peer, and that an expired certificate would fail the next handshake.
func (s *revocableSocket) mustStayOpen(list RevocationList, own *tls.Certificate) bool {
	now := time.Now()
	return s.peer != nil && list.CheckIdentity(parseIdentity(s.peer)) == nil && (now.After(own.Leaf.NotAfter) || now.After(s.peer.NotAfter))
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
