package server

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// Limits per studio and node.
const (
	maxConnectionCount = 128
	maxCallCount       = 512
	maxValidationCount = 4
	// closeDelay lets the errors of a revoked key's calls reach the client before its connections are closed.
	closeDelay = time.Second
)

// Each studio can have guaranteedCallCount calls, and reservedCallCount more of isReservedProcedure, whatever the others do. Any further call
// takes one of the node's maxSharedCallCount. An open call holds about 37 KB.
const guaranteedCallCount, reservedCallCount, maxSharedCallCount = 32, 16, 8192

// isReservedProcedure reports whether path is that of a session, or of a call on which a restriction can depend.
func isReservedProcedure(path string) bool {
	switch path {
	case apiv1connect.CoordinatorServiceOpenSessionProcedure, apiv1connect.CoordinatorServiceGetCommitPointProcedure,
		apiv1connect.CoordinatorServiceCommitDecisionsProcedure, apiv1connect.CoordinatorServiceGetSharingProcedure,
		apiv1connect.CoordinatorServiceSetSharingProcedure, apiv1connect.CoordinatorServiceDropMembersProcedure,
		apiv1connect.CoordinatorServiceLeaveProcedure:
		return true
	}
	return false
}

// call is one authenticated request in progress.
type call struct {
	studio     *studio
	connection *connection
	writer     http.ResponseWriter
	// instance is the calling agent process, or 0.
	instance uint64
	// keyFingerprint is that of the key with which the caller has authenticated.
	keyFingerprint []byte
	// epoch is nil for a client that sends no apiv1.EpochHeader.
	epoch *statepb.ClientEpoch
	// hasProtocol3 is false for an agent that keeps no decision log.
	hasProtocol3 bool
	// isReserved is the result of isReservedProcedure, and sharedSlots is Server.sharedCallSlots.
	isReserved  bool
	sharedSlots *semaphore.Weighted
	// reader is set for a bidirectional call with rpc.StreamContentType.
	reader *rpc.MessageReader
	// memory is set for every bidirectional call.
	memory *callMemory
	// cancel ends the call with the given Connect error.
	cancel context.CancelCauseFunc
	// onFinish, if the handler sets it, is called after the response was written.
	onFinish func()
}

// identifyCommand names the caller in command.
func (c *call) identifyCommand(command *statepb.Command) {
	command.Studio, command.Instance, command.KeyPrefix, command.Epoch = c.studio.id, c.instance, state.GetKeyPrefix(c.keyFingerprint), c.epoch
}

type callKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// offerWatch wakes a large upload when the answer to its claim may have changed.
type offerWatch struct {
	header     *apiv1.DeltaHeader
	hasChanged chan struct{}
}

// studio is this node's state for one enrolled studio. Its methods never block, so Apply may call them.
type studio struct {
	id string
	// decodedBytes and messageAccount bound the messages in use; see callMemory.
	decodedBytes   *semaphore.Weighted
	messageAccount messageAccount
	// consentSlot admits one change of the consent at a time; see proposeAdmitted.
	consentSlot *semaphore.Weighted
	// wasHeard is set by any message and cleared by each presence report.
	wasHeard atomic.Bool
	// hasDownloaded is the field of the next statepb.Heartbeat.
	hasDownloaded atomic.Bool
	// backlogMs is nil unless a session that reports a backlog was heard since the last presence report.
	backlogMs atomic.Pointer[uint32]
	// protocolVersion is that of a subscribed session that was heard since the last presence report, or 0.
	protocolVersion atomic.Uint32
	// hasCommitted is state.Machine.HasCommitted.
	hasCommitted    atomic.Bool
	validationSlots chan struct{}
	rates           *callRates

	mutex           sync.Mutex // guards the fields below
	keyFingerprints [][]byte   // empty once revoked
	instance        uint64
	connections     map[*connection]struct{}
	calls           map[*call]struct{}
	// sharedCallCount is the number of Server.sharedCallSlots that the studio holds.
	sharedCallCount int
	subscribers     []*outbox // copied on write
	offerWatches    []*offerWatch
	// receivingUploads maps each resumable upload to a channel that is closed once it has stopped receiving.
	receivingUploads map[*largeUpload]chan struct{}
}

func newStudio(id string) *studio {
	return &studio{
		id: id, validationSlots: make(chan struct{}, maxValidationCount), rates: newCallRates(),
		decodedBytes: semaphore.NewWeighted(maxDecodedBytesPerStudio), consentSlot: semaphore.NewWeighted(1),
		connections: map[*connection]struct{}{}, calls: map[*call]struct{}{},
		receivingUploads: map[*largeUpload]chan struct{}{},
	}
}

// newKeyError rejects a key. For a removed studio, it carries the answer to a Leave whose response may have been lost.
func newKeyError(machine *state.Machine, id string, fingerprint []byte) error {
	if removal := machine.FindRemoval(id, fingerprint); removal != nil {
		return rpc.AddDetail(connect.NewError(connect.CodeUnauthenticated,
			fmt.Errorf("studio %q has left the consortium or was removed from it", id)), removal)
	}
	return connect.NewError(connect.CodeUnauthenticated,
		fmt.Errorf("the key of studio %q is not enrolled, or was revoked or replaced", id))
}

// setKeys ends each call of a previous key with the result of explainEnd. A key's end also closes all connections.
func (s *studio) setKeys(fingerprints [][]byte, explainEnd func(fingerprint []byte) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.keyFingerprints
	s.keyFingerprints = fingerprints
	for _, fingerprint := range previous {
		if s.hasKeyLocked(fingerprint) {
			continue
		}
		for call := range s.calls {
			if bytes.Equal(call.keyFingerprint, fingerprint) {
				call.cancel(explainEnd(fingerprint))
			}
		}
		for connection := range s.connections {
			time.AfterFunc(closeDelay, connection.closeSocket)
		}
	}
}

func (s *studio) hasKey(fingerprint []byte) bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasKeyLocked(fingerprint)
}

func (s *studio) hasKeyLocked(fingerprint []byte) bool {
	return slices.ContainsFunc(s.keyFingerprints, func(valid []byte) bool { return bytes.Equal(valid, fingerprint) })
}

// addCall checks the key again under the mutex, so that setKeys cannot miss the call.
func (s *studio) addCall(added *call) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasKeyLocked(added.keyFingerprint) {
		return newUnavailableError("the key of the studio has just changed on this node")
	}
	if err := s.checkAgentLocked(added); err != nil {
		return err
	}
	if _, isCounted := s.connections[added.connection]; !isCounted {
		if len(s.connections) >= maxConnectionCount {
			time.AfterFunc(closeDelay, added.connection.closeSocket)
			return newOverloadRefusal("studio %q has %d connections to this node, the limit", s.id, maxConnectionCount)
		}
		s.connections[added.connection] = struct{}{}
		context.AfterFunc(added.connection.ctx, func() { s.removeConnection(added.connection) })
	}
	if len(s.calls) >= maxCallCount {
		return newOverloadRefusal("studio %q has %d calls in progress on this node, the limit", s.id, maxCallCount)
	}
	if ownCount := len(s.calls) - s.sharedCallCount; ownCount >= guaranteedCallCount &&
		(!added.isReserved || ownCount >= guaranteedCallCount+reservedCallCount) {
		if !added.sharedSlots.TryAcquire(1) {
			return newOverloadRefusal("studio %q has %d calls in progress on this node, and the %d that all studios share are in use",
				s.id, len(s.calls), maxSharedCallCount)
		}
		s.sharedCallCount++
	}
	s.calls[added] = struct{}{}
	return nil
}

func (s *studio) removeConnection(removed *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, removed)
}

func (s *studio) removeCall(removed *call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.calls, removed)
	// A reserved call frees its reserve first, so that a studio with many other calls keeps it.
	if isInReserve := removed.isReserved && len(s.calls)-s.sharedCallCount >= guaranteedCallCount; s.sharedCallCount > 0 && !isInReserve {
		s.sharedCallCount--
		removed.sharedSlots.Release(1)
	}
}

func (s *studio) cancelCalls(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for call := range s.calls {
		call.cancel(cause)
	}
}

// addSubscriber subscribes outbox until ctx ends.
func (s *studio) addSubscriber(ctx context.Context, added *outbox) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscribers = append(slices.Clip(s.subscribers), added)
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.subscribers = slices.DeleteFunc(slices.Clone(s.subscribers), func(other *outbox) bool { return other == added })
	})
}

func (s *studio) listSubscribers() []*outbox {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.subscribers
}

// watchOffer returns a channel that signals, until ctx ends, when the claim for header should be proposed again.
func (s *studio) watchOffer(ctx context.Context, header *apiv1.DeltaHeader) <-chan struct{} {
	watch := &offerWatch{header: header, hasChanged: make(chan struct{}, 1)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offerWatches = append(s.offerWatches, watch)
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.offerWatches = slices.DeleteFunc(s.offerWatches, func(other *offerWatch) bool { return other == watch })
	})
	return watch.hasChanged
}

// wakeOffers signals the offers for mix, except those whose round is still open in status. status may be nil.
func (s *studio) wakeOffers(mix uint64, status *apiv1.MixStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, watch := range s.offerWatches {
		isOpen := status != nil && status.GetRound() == watch.header.GetRound() && !status.GetHasFinishedRounds() &&
			!status.GetState().IsFinal()
		if watch.header.GetMix() == mix && !isOpen {
			sendSignal(watch.hasChanged)
		}
	}
}

// sendSignal wakes the receiver of a channel of capacity 1.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
