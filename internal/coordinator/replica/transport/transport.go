// Package transport carries protocol messages and snapshots between nodes over mutually authenticated TLS.
//
// A node dials two connections to each peer, one for entries and one for everything else, so that a heartbeat or a
// vote never queues behind bulk data. Each snapshot has a connection of its own. Messages flow only from the dialer;
// the acceptor sends back keepalives, by which the dialer detects a silent partition, and the membership if the dialer has
// missed a recovery. Delivery is not guaranteed.
package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/sharing"
)

const (
	// wireVersion is the first byte that a dialer sends after the TLS handshake.
	wireVersion = 1

	connectTimeout    = 2 * time.Second
	keepaliveInterval = 500 * time.Millisecond
	// idleTimeout ends a message connection on which nothing arrives.
	idleTimeout = 3 * time.Second
	// bufferBytes is one TLS record, so that larger entries bypass the buffers above TLS.
	bufferBytes = 16 << 10
	// socketCallBytes of records take one system call, and stay in the processor's cache meanwhile.
	socketCallBytes = 128 << 10
	maxInboundCount = 256
)

// Config configures a Transport. The callbacks may block, which applies backpressure to the sender.
type Config struct {
	Name string
	// SpillDirectory, if set, takes the temporary files of package sharing.
	SpillDirectory string
	// Listener is the plain TCP peer port. Run closes it.
	Listener     net.Listener
	Dial         func(ctx context.Context, address string) (net.Conn, error)
	ServerTLS    *tls.Config
	GetClientTLS func(peerName string) *tls.Config
	GetPeerName  func(tls.ConnectionState) (string, error)
	Logger       *slog.Logger

	OnMessage func(protocol.Message)
	// OnNote receives the argument of a peer's BroadcastNote.
	OnNote func(note []byte)
	// OnSnapshot consumes the stream that follows a snapshot message.
	OnSnapshot func(message protocol.Message, stream io.Reader) error
	// OnPeerDown is called for each connection attempt that fails other than by a timeout.
	OnPeerDown func(name string)
	// OnAppendsLost is called when the connection that carries entries to a peer has ended.
	OnAppendsLost func(name string)
}

// Transport is the peer network of one node. The methods that name a peer, except SendSnapshot, belong to one goroutine.
type Transport struct {
	config     Config
	outboxes   map[string]*peerOutboxes
	shared     *sharing.Cache
	goroutines sync.WaitGroup

	replyMutex sync.Mutex // guards replyRoutes
	// replyRoutes holds, by the sender's name, the inbound connection of the latest ping.
	replyRoutes map[string]replyRoute

	transferMutex sync.Mutex // guards transfer
	// transfer is the latest inbound snapshot, or nil.
	transfer *inboundTransfer
}

// peerOutboxes holds the outbound connections to one peer.
type peerOutboxes struct {
	peer          protocol.Peer
	control, bulk *outbox
	cancel        context.CancelFunc
}

// NewTransport returns a Transport without peers.
func NewTransport(config Config) *Transport {
	shared := sharing.NewCache(sharing.MinSharedBytes, time.Now)
	if config.SpillDirectory != "" {
		shared.EnableSpilling(config.SpillDirectory)
	}
	return &Transport{config: config, outboxes: map[string]*peerOutboxes{}, shared: shared, replyRoutes: map[string]replyRoute{}}
}

// Start accepts connections until ctx ends, and then closes the listener.
func (t *Transport) Start(ctx context.Context) {
	context.AfterFunc(ctx, func() { _ = t.config.Listener.Close() })
	t.goroutines.Go(func() { t.acceptConnections(ctx) })
}

// WaitUntilStopped returns when all goroutines have ended, after the contexts of Start and SetPeers have.
func (t *Transport) WaitUntilStopped() {
	t.goroutines.Wait()
	t.shared.DiscardCopies()
}

// SetPeers connects to peers until ctx ends, and disconnects from all others.
func (t *Transport) SetPeers(ctx context.Context, peers []protocol.Peer) {
	for name, existing := range t.outboxes {
		if !slices.Contains(peers, existing.peer) {
			// The delay lets the last messages out, among them the one that tells a node of its removal.
			time.AfterFunc(keepaliveInterval, existing.cancel)
			delete(t.outboxes, name)
		}
	}
	for _, peer := range peers {
		if t.outboxes[peer.Name] == nil {
			peerCtx, cancel := context.WithCancel(ctx)
			created := &peerOutboxes{peer: peer, control: newOutbox(), bulk: newOutbox(), cancel: cancel}
			t.outboxes[peer.Name] = created
			t.goroutines.Go(func() { t.runOutbox(peerCtx, peer, created.control, true) })
			t.goroutines.Go(func() { t.runOutbox(peerCtx, peer, created.bulk, false) })
		}
	}
}

// GetPeer returns the named peer, with an empty address if it is unknown.
func (t *Transport) GetPeer(name string) protocol.Peer {
	if existing := t.outboxes[name]; existing != nil {
		return existing.peer
	}
	return protocol.Peer{Name: name}
}

// TakeSegmentCounts visits, for each peer, the TCP segments that were sent and retransmitted since the previous call.
func (t *Transport) TakeSegmentCounts(visit func(peerName string, sentCount, retransmittedCount uint32)) {
	for name, peer := range t.outboxes {
		for _, queue := range []*outbox{peer.control, peer.bulk} {
			visit(name, queue.sentSegments.Swap(0), queue.retransmittedSegments.Swap(0))
		}
	}
}

// SendMessage queues message without blocking. It drops a message to an unknown peer or a full queue.
func (t *Transport) SendMessage(message protocol.Message) {
	t.offerReply(message)
	target := t.outboxes[message.To]
	if target == nil {
		return
	}
	if message.IsBulk() {
		target.bulk.pushMessage(message)
	} else {
		target.control.pushMessage(message)
	}
	if copied, isShared := t.shared.ShareProposal(message); isShared {
		for _, other := range t.outboxes {
			if other != target {
				other.bulk.pushMessage(copied)
			}
		}
	}
}

// BroadcastNote queues note for each peer, like SendMessage.
func (t *Transport) BroadcastNote(note []byte) {
	for _, peer := range t.outboxes {
		peer.bulk.pushMessage(protocol.Message{Note: note})
	}
}

// peerConnection is a TLS connection on which each read and write must make progress within timeout.
type peerConnection struct {
	socket *rpc.Socket
	// plain lies below TLS.
	plain   net.Conn
	timeout time.Duration
	// stopWatching ends the watch that closes the connection with its context.
	stopWatching func() bool
}

// bufferedConnection lets one system call read many TLS records.
type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConnection) Read(data []byte) (int, error) { return c.reader.Read(data) }

// newPeerConnection secures plain with secure, which is tls.Client or tls.Server.
func newPeerConnection(
	ctx context.Context, plain net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) *peerConnection {
	return &peerConnection{
		socket: rpc.NewSocket(bufferedConnection{plain, bufio.NewReaderSize(plain, socketCallBytes)}, secure, config),
		plain:  plain, timeout: idleTimeout, stopWatching: context.AfterFunc(ctx, func() { _ = plain.Close() }),
	}
}

func (c *peerConnection) Read(data []byte) (int, error) {
	if err := c.plain.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.socket.Read(data)
}

// Write has no deadline. The goroutine that reads closes the connection when the peer falls silent.
func (c *peerConnection) Write(data []byte) (writtenBytes int, err error) {
	for count := 0; writtenBytes < len(data) && err == nil; writtenBytes += count {
		count, err = c.socket.Write(data[writtenBytes:min(writtenBytes+socketCallBytes, len(data))])
	}
	return writtenBytes, err
}

// closeConnection skips the TLS close notification, which could block.
func (c *peerConnection) closeConnection() {
	c.stopWatching()
	_ = c.plain.Close()
}

// authenticatePeer completes the handshake and returns the name in the peer's certificate.
func (t *Transport) authenticatePeer(ctx context.Context, connection *peerConnection) (string, error) {
	if err := connection.socket.GetTLS().HandshakeContext(ctx); err != nil {
		return "", err
	}
	state := connection.socket.GetTLS().ConnectionState()
	if len(state.PeerCertificates) == 0 {
		return "", errors.New("the peer presented no certificate")
	}
	// A revocation decides by this certificate whether it closes the socket.
	if revocable, isRevocable := connection.plain.(interface{ SetPeerCertificate(*x509.Certificate) }); isRevocable {
		revocable.SetPeerCertificate(state.PeerCertificates[0])
	}
	return t.config.GetPeerName(state)
}

func (t *Transport) connectToPeer(ctx context.Context, peer protocol.Peer) (*peerConnection, error) {
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	plain, err := t.config.Dial(connectCtx, peer.PeerAddress)
	if err != nil {
		return nil, err
	}
	connection := newPeerConnection(ctx, plain, tls.Client, t.config.GetClientTLS(peer.Name))
	name, err := t.authenticatePeer(connectCtx, connection)
	if err == nil && name != peer.Name {
		err = fmt.Errorf("the node at %s is %q, expected %q", peer.PeerAddress, name, peer.Name)
	}
	if err == nil {
		_, err = connection.Write([]byte{wireVersion})
	}
	if err != nil {
		connection.closeConnection()
		return nil, err
	}
	return connection, nil
}
