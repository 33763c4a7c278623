// Package client is the Go client of the sketchmix coordinator. It keeps one HTTP/2 connection to one node, fails over
// to the others, repeats unanswered requests, and delivers each mix's versions in ascending order.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// DialFunc opens a plain TCP connection to a node's client address.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// Config configures a Client.
type Config struct {
	// Addresses are the HOST:PORT client addresses of the nodes. The coordinator's own list takes precedence.
	Addresses []string
	// Studio is the ID in the client certificate. If it is set, the versions that this studio must train on are
	// downloaded first.
	Studio string
	// TLS holds the studio's certificate and the cluster's authority.
	TLS *tls.Config
	// Dial is nil for direct connections. See NewDialer.
	Dial DialFunc
	// Observer, if set, records what the client sends and receives.
	Observer Observer
	// Logger is nil to discard logs.
	Logger *slog.Logger
	// OnAddressesChanged, if set, receives the node addresses whenever they change, so that they can be stored.
	OnAddressesChanged func([]string)
	// OnHeadKeysChanged, if set, is called when a session reports that a studio has joined or has a new head_key. It must not block.
	OnHeadKeysChanged func()
	// PrepareCommand, if set, precedes each upload, and each call that may change the coordinator's state. Its error ends that call.
	PrepareCommand func(context.Context) error
	// OnUploadProgress, if set, receives the size of each part of a large payload before that part is written.
	OnUploadProgress func(header *apiv1.DeltaHeader, sizeBytes int)
	// MaxUplinkBytesPerSecond caps the bytes written to the network. 0 means no cap.
	MaxUplinkBytesPerSecond int
	// Instances, if set, makes this client the only agent that acts as the studio. The first value is random, not 0, and new
	// for each process. The others, at most 7, are those of the previous processes on the same disk, which it replaces at once.
	// While another agent is online, calls wait and HandleDisconnect receives a refusal with REFUSAL_CODE_INSTANCE_FENCED.
	Instances []uint64
	// IsInstanceTentative, if set, says whether a request has apiv1.TentativeInstanceHeader.
	IsInstanceTentative func() bool
}

// KnownMix is the version of a mix that the application holds.
type KnownMix struct {
	Mix     uint64
	Version uint32
	// Hash is the chain hash of Version. If it is nil, the link to the next version is not verified.
	Hash []byte
}

// Event is the latest state of one mix. Its messages are read-only.
type Event struct {
	// Spec and Status are always set. Status.Version can exceed the last version delivered: the client then downloads
	// the missing versions, unless the mix has ended, and delivers them in further events.
	Spec   *apiv1.MixSpec
	Status *apiv1.MixStatus
	// Checkpoint, if set, replaces the weights that the application holds, and precedes Versions.
	Checkpoint *apiv1.Checkpoint
	// Versions continue from the last version delivered (or known, or version 0) without a gap or a repetition.
	Versions []*apiv1.Version
	// IsVersionLost reports that the coordinator lacks the last version delivered or known. No further version is delivered.
	IsVersionLost bool
}

// SessionHandler receives a studio's events. Its methods are called one at a time. They must return promptly and must
// not wait for a call on the Client.
type SessionHandler interface {
	// ListKnownMixes returns the mixes that the application believes to be live. It is called for each new connection.
	// A known mix that has ended gets one event with its final status.
	ListKnownMixes() []KnownMix
	HandleEvent(Event)
	// HandleSynchronized reports, once per connection, that the events so far cover every live or known mix.
	// unknownMixes are the known mixes that the coordinator has no record of.
	HandleSynchronized(unknownMixes []uint64)
	// HandleDisconnect reports that the connection was lost or that no node is reachable. The client keeps trying.
	HandleDisconnect(err error)
}

// Permanent failures. Calls and RunSession return them, wrapped, instead of retrying. An incompatible protocol version
// is a refusal with REFUSAL_CODE_INCOMPATIBLE_PROTOCOL.
var (
	// ErrNotAuthorized reports that the coordinator rejects the studio's certificate or key.
	ErrNotAuthorized = errors.New("the coordinator rejects this studio's certificate; ask the administrator for a new invitation")
	// ErrWrongAuthority reports that no node presents a certificate of the configured authority.
	ErrWrongAuthority = errors.New("the nodes' certificates do not verify against the cluster's authority; check " +
		"the coordinator addresses, " +
		"or run `sketchmix studio join --new-authority` if the administrator has replaced the authority")
	// ErrClosed reports a call on a closed Client.
	ErrClosed = errors.New("the client is closed")
)
