// Package standby decides which of a studio's two homes runs the agent, and when that agent may confirm a write.
//
// The coordinator stores the lease (apiv1.AgentLease): its holder, and whether the other home is synchronized. Two rules keep every
// confirmed write through a takeover, and neither reads a clock:
//
//  1. Only a synchronized standby takes over by itself, and it stops acknowledging writes before it starts its agent.
//  2. The agent confirms a write once the standby has it, or once the coordinator has shown that the agent still holds the lease and
//     that no standby is synchronized.
//
// A read may instead rely on a confirmation of the last readValidity.
//
// Package mirror copies the data.
package standby

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const leaseFormatVersion = 1

// leaseFile is what a home knows without the coordinator. It is in each backup, so that a restored home knows that it is a copy.
type leaseFile struct {
	FormatVersion int `json:"format_version"`
	// KeyFingerprint is the home's key. The other fields end with it.
	KeyFingerprint []byte `json:"key_fingerprint"`
	// DirectoryID is that of the file's first writer, or of the latest copy that has had every confirmed write. Only that one reports.
	DirectoryID uint64 `json:"directory_id,omitempty"`
	// Lease has no instance, and is not expired.
	Lease *apiv1.AgentLease `json:"lease,omitempty"`
	// Report is from the latest lease that had a holder, and HolderDirectoryID is that holder's.
	Report            *apiv1.LeaseReport `json:"report,omitempty"`
	HolderDirectoryID uint64             `json:"holder_directory_id,omitempty"`
	// CandidateID is the standby's directory that the coordinator may list as synchronized, or 0. It is stored before that update is sent.
	CandidateID uint64 `json:"candidate_id,omitempty"`
	// WriteSequence is StudioHome.write_sequence. It is stored before that update is sent.
	WriteSequence uint64 `json:"write_sequence,omitempty"`
	// PeerDirectoryID is the other home's latest listed directory. HasPeerCopies is set once that has changed.
	PeerDirectoryID uint64 `json:"peer_directory_id,omitempty"`
	HasPeerCopies   bool   `json:"has_peer_copies,omitempty"`
	// RemovedKeys are those of the studio's former other homes.
	RemovedKeys [][]byte `json:"removed_keys,omitempty"`
	// RequestedRemoval is the latest one. It is stored before that update is sent.
	RequestedRemoval *requestedRemoval `json:"requested_removal,omitempty"`
	// UnrecordedCounter is the last counter that release 2f407166, which kept no RemovedKeys, has stored, or 0. It is nil only in that release's files.
	UnrecordedCounter *uint64 `json:"unrecorded_counter,omitempty"`
	// CompleteTime is when this home was last known to have every confirmed write. It only informs the owner, and is zero until the
	// home has seen itself listed as synchronized.
	CompleteTime time.Time `json:"complete_time,omitzero"`
	// WorkerListenAddress and LANListenAddress are set by the join, and are the defaults of `studio run`.
	WorkerListenAddress string      `json:"worker_listen_address,omitempty"`
	LANListenAddress    string      `json:"lan_listen_address,omitempty"`
	Invitation          *invitation `json:"invitation,omitempty"`
}

func getLeasePath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "lease.json")
}

// Config configures a Home.
type Config struct {
	Home        string
	Credentials *pki.Credentials
	// Dial is nil for direct connections to the coordinator.
	Dial   client.DialFunc
	Logger *slog.Logger
	// MarkComplete, if set, precedes each write of a lease with which HasBeenComplete holds.
	MarkComplete func() error
}

// Home is one home's part in the lease. It outlasts the agents and followers of its process, and is safe for concurrent use. The methods
// that say so accept a nil Home, as that of a studio without a standby.
type Home struct {
	config           Config
	lock             *flock.Flock // nil after Inspect
	stopStampUpdates func()       // likewise
	coordinator      coordinator
	keyFingerprint   []byte
	directoryID      uint64
	writeFile        func(leaseFile) error
	probeDisk        func() error
	// previousHolderID is the other home's directory, from a lease that it holds until this home begins a term. Otherwise it is 0.
	previousHolderID atomic.Uint64
	// leaseErr is the result of the last exchange with the coordinator.
	leaseErr atomic.Pointer[error]
	// trigger makes the loop of the present role read the lease.
	trigger chan struct{}
	// exchange admits one call whose result is stored, so that an older lease never replaces a newer one. It is taken before mutex.
	exchange *semaphore.Weighted

	mutex sync.Mutex // guards the fields below, whose messages are replaced and never modified
	file  leaseFile
	// expiryTime is when this process first read the lease with expiredCounter as expired. It is zero while the lease is valid.
	expiryTime     time.Time
	expiredCounter uint64
	// term is nil unless an agent runs.
	term *term
	// workerAddresses and pageAddresses are those of the present role.
	workerAddresses, pageAddresses []string
	// peerCtx ends with the key of the other home.
	peerCtx    context.Context
	cancelPeer context.CancelFunc
}

// Open is Inspect for the home's only process. Its lock also covers the time between two roles.
func Open(config Config) (*Home, error) {
	lock := flock.New(filepath.Join(config.Home, "lease.lock"))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, fmt.Errorf("lock %s: %w", config.Home, cmp.Or(err, errors.New("another agent is running with the same --home")))
	}
	home, err := readHome(config)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	home.lock, home.stopStampUpdates = lock, home.startStampUpdates()
	return home, nil
}

// Inspect reads the home's part of the lease, for Summarize and Promote. It connects only to replace a damaged file.
func Inspect(config Config) (*Home, error) {
	waitForStampUpdate(config.Home)
	return readHome(config)
}

func readHome(config Config) (*Home, error) {
	directoryID, err := identifyDirectory(config.Home)
	if err != nil {
		return nil, err
	}
	var file leaseFile
	path := getLeasePath(config.Home)
	readErr := jsonfile.ReadFile(path, leaseFormatVersion, &file)
	if errors.Is(readErr, jsonfile.ErrNewerFormat) {
		return nil, readErr
	} else if readErr != nil {
		file = leaseFile{}
	}
	home := newHome(config.Credentials.GetIdentity().KeyFingerprint, directoryID, file, newCoordinator(config.Credentials, config.Dial))
	home.config, home.writeFile = config, func(next leaseFile) error {
		if config.MarkComplete != nil && next.hasBeenComplete(directoryID) {
			if err := config.MarkComplete(); err != nil {
				return err
			}
		}
		return jsonfile.WriteFile(path, next)
	}
	home.probeDisk = func() error { return probeDisk(config.Home) }
	if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) { // The home must not take itself for a lone agent.
		if _, err := home.updateLease(context.Background(), decideNothing); err != nil {
			home.Close()
			return nil, fmt.Errorf("%w\nonly the coordinator can tell this home its role: %w", readErr, err)
		}
	}
	return home, nil
}

func newHome(keyFingerprint []byte, directoryID uint64, file leaseFile, cluster coordinator) *Home {
	if !bytes.Equal(file.KeyFingerprint, keyFingerprint) {
		file = leaseFile{FormatVersion: leaseFormatVersion, KeyFingerprint: keyFingerprint}
	}
	file.DirectoryID = cmp.Or(file.DirectoryID, directoryID)
	file.UnrecordedCounter = cmp.Or(file.UnrecordedCounter, new(max(file.Lease.GetCounter(), file.Report.GetCounter())))
	if file.Invitation != nil && file.Invitation.DirectoryID != directoryID {
		file.Invitation = nil // The original may have removed it.
	}
	peerCtx, cancelPeer := context.WithCancel(context.Background())
	return &Home{
		coordinator: cluster, keyFingerprint: keyFingerprint, directoryID: directoryID, file: file,
		probeDisk: func() error { return nil },
		trigger:   make(chan struct{}, 1), exchange: semaphore.NewWeighted(1), peerCtx: peerCtx, cancelPeer: cancelPeer,
	}
}

// Close returns a lease that no agent has used, closes the connections to the coordinator, and releases the lock.
func (h *Home) Close() {
	defer h.coordinator.Close()
	if h.lock != nil {
		h.returnLease()
		h.stopStampUpdates()
		_ = h.lock.Close() // The process's end releases it too.
	}
}

func (h *Home) getFile() leaseFile {
	if h == nil {
		return leaseFile{}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.file
}

// updateFile requires exchange. The change applies only once it is durable.
func (h *Home) updateFile(change func(*leaseFile)) error {
	next := h.getFile()
	change(&next)
	if err := h.writeFile(next); err != nil {
		return wrapWriteError(err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !bytes.Equal(h.file.getPeer().GetKeyFingerprint(), next.getPeer().GetKeyFingerprint()) {
		h.cancelPeer()
		h.peerCtx, h.cancelPeer = context.WithCancel(context.Background())
	}
	h.file = next
	return nil
}

func (h *Home) getLeaseError() error { return *cmp.Or(h.leaseErr.Load(), new(error)) }

func (h *Home) getPeerContext() context.Context {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.peerCtx
}

func (h *Home) runExclusively(ctx context.Context, run func() error) error {
	if err := h.exchange.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.exchange.Release(1)
	return run()
}

// HasStandby reports whether the studio has two homes, as far as this one knows. h may be nil.
func (h *Home) HasStandby() bool { return h.getFile().Lease.HasStandby() }

// HasBeenComplete reports whether the lease has ever listed this directory as having every confirmed write.
func (h *Home) HasBeenComplete() bool { return h.getFile().hasBeenComplete(h.directoryID) }

func (f leaseFile) hasBeenComplete(directoryID uint64) bool {
	return f.DirectoryID == directoryID && !f.CompleteTime.IsZero()
}

// IsRegistered is HasStandby without a Home. It writes nothing, and is false if the stored lease is unreadable.
func IsRegistered(home string, credentials *pki.Credentials) bool {
	var file leaseFile
	return jsonfile.ReadFile(getLeasePath(home), leaseFormatVersion, &file) == nil && file.Lease.FindHome(credentials.GetIdentity().KeyFingerprint) >= 0
}

// GetPeer returns the studio's other home, or nil if it has none. h may be nil.
func (h *Home) GetPeer() *apiv1.StudioHome { return h.getFile().getPeer() }

func (f leaseFile) getPeer() *apiv1.StudioHome {
	if index := f.Lease.FindHome(f.KeyFingerprint); index >= 0 {
		return f.Lease.GetHomes()[1-index]
	}
	return nil
}
