package server

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/generation"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// heartbeatInterval is the longest time between two messages of a subscribed session.
	heartbeatInterval = 400 * time.Millisecond
	// echoDelay is the longest time from the arrival of any byte to the next message of an unsubscribed session, which is
	// otherwise silent. Its client watches the node only while it waits for an answer.
	echoDelay = 200 * time.Millisecond
	// maxHelloDelayBytes is the traffic of a connection after which a missing Hello ends its session.
	maxHelloDelayBytes = 8 * apiv1.MaxRequestBytes
)

type sessionStream = bidiStream[apiv1.SessionRequest, apiv1.SessionResponse]

// session is one OpenSession call. It has a reader and a writer goroutine, and others only for a short time.
type session struct {
	*call
	server   *Server
	ctx      context.Context
	outbox   *outbox
	deferred deferredRequests
	// isUnsubscribed is false until the Hello has arrived.
	isUnsubscribed atomic.Bool
	// backlogMs is the client's last report, or nil. Only the reader uses it.
	backlogMs *uint32
	// protocolVersion is the newest that both ends support. Only the reader uses it.
	protocolVersion uint32
	// isHalfClosed is set when the client has sent its last message.
	isHalfClosed atomic.Bool
}

// runSession writes the session's responses, and returns the cause of its end.
func (s *Server) runSession(ctx context.Context, stream *sessionStream) error {
	current := &session{call: getCall(ctx), server: s, ctx: ctx}
	current.outbox = newOutbox(func() {
		current.cancel(newUnavailableError("the client does not read its events"))
		go current.connection.closeSocket()
	})
	s.balancer.addSessions(1)
	defer s.balancer.addSessions(-1)
	go func() {
		if err := current.readRequests(stream); errors.Is(err, io.EOF) && current.protocolVersion > 0 {
			current.isHalfClosed.Store(true)
			sendSignal(current.outbox.hasContent)
			if clock.Sleep(ctx, s.bodyTimeout) == nil {
				current.cancel(newUnavailableError("some requests of the half-closed session have no answer"))
			}
		} else {
			current.cancel(err)
		}
	}()

	heartbeat := time.NewTimer(heartbeatInterval)
	defer heartbeat.Stop()
	var sentAddresses *[]string
	var sentGeneration *generation.Generation
	var lastReceivedBytes int64
	nextMoveTime := time.Now().Add(settleDuration)
	sentHeadKeyChangeCount := s.directory.headKeyChangeCount.Load()
	for !current.isHalfClosed.Load() || !current.outbox.isDrained() {
		isDue := false
		select {
		case <-current.outbox.hasContent:
		case <-heartbeat.C:
			isDue = true
		case <-ctx.Done():
		}
		// The check follows takeResponse, so that nothing is sent that was read after a revocation or a reload.
		response, hasContent := current.outbox.takeResponse()
		if cause := context.Cause(ctx); errors.Is(cause, io.EOF) {
			return nil
		} else if cause != nil {
			return cause
		}
		// On a slow downlink, the client's heartbeats can wait for window updates that queue behind its downloads. Its own
		// window updates still arrive.
		if received := current.connection.receivedBytes.Load(); received != lastReceivedBytes && !current.isUnsubscribed.Load() {
			lastReceivedBytes = received
			current.studio.wasHeard.Store(true)
		}
		if !hasContent && !isDue {
			continue
		}
		if addresses := s.addresses.Load(); addresses != sentAddresses {
			response.NodeAddresses, sentAddresses = *addresses, addresses
			response.FeatureLevel = s.directory.featureLevel.Load()
		}
		if latest := s.node.GetStatus().Generation; (sentGeneration == nil || *sentGeneration != latest) && s.directory.featureLevel.Load() >= 4 {
			response.Generation, sentGeneration = latest.String(), new(latest)
		}
		if count := s.directory.headKeyChangeCount.Load(); count != sentHeadKeyChangeCount {
			response.HaveHeadKeysChanged, sentHeadKeyChangeCount = true, count
		}
		if !hasContent && current.canMove() && time.Now().After(nextMoveTime) {
			if response.PreferredAddress = s.balancer.takeMove(); response.PreferredAddress != "" {
				nextMoveTime = time.Now().Add(moveRequestInterval)
			}
		}
		// Heartbeats during another call, such as a waiting offer, spare the client's uplink its probes.
		if current.isUnsubscribed.Load() && current.connection.callCount.Load() == 1 {
			current.connection.startOnInput(heartbeat)
		} else {
			heartbeat.Reset(heartbeatInterval)
		}
		if err := stream.sendMessage(response); err != nil {
			return err
		}
	}
	return nil
}

// canMove reports whether the client knows SessionResponse.preferred_address, and has no other call on the connection.
func (s *session) canMove() bool {
	return s.hasProtocol3 && !s.isUnsubscribed.Load() && s.connection.callCount.Load() == 1
}

// limitHelloTime ends the session unless the connection receives minBodyBytesPerSecond until ctx ends. Other calls' bytes count too,
// because they delay the Hello.
func (s *session) limitHelloTime(ctx context.Context) {
	minBytes := int64(minBodyBytesPerSecond * s.server.bodyTimeout.Seconds())
	for totalBytes := int64(0); totalBytes < maxHelloDelayBytes; {
		earlierBytes := s.connection.receivedBytes.Load()
		if clock.Sleep(ctx, s.server.bodyTimeout) != nil {
			return
		}
		addedBytes := s.connection.receivedBytes.Load() - earlierBytes
		if totalBytes += addedBytes; addedBytes < minBytes {
			break
		}
	}
	s.cancel(newTimeoutRefusal("no Hello arrived within %v, or at %d bytes per second", s.server.bodyTimeout, minBodyBytesPerSecond))
}

func (s *session) readRequests(stream *sessionStream) error {
	helloCtx, stopTimeout := context.WithCancel(s.ctx)
	defer stopTimeout()
	go s.limitHelloTime(helloCtx)
	err := stream.receiveMessage(func(message *apiv1.SessionRequest) error {
		stopTimeout()
		return s.handleFirstMessage(message)
	})
	for err == nil {
		err = stream.receiveMessage(s.handleLaterMessage)
	}
	return err
}

func (s *session) handleFirstMessage(message *apiv1.SessionRequest) error {
	hello := message.GetHello()
	if refusal := validateHello(hello); refusal != nil {
		return refusal
	}
	s.protocolVersion = min(max(hello.GetProtocolVersion(), hello.GetMaxProtocolVersion()), apiv1.MaxProtocolVersion)
	s.isUnsubscribed.Store(!hello.GetIsSubscribed())
	s.recordHeartbeat(message)
	release := s.memory.retainMessage()
	go func() {
		defer release()
		if err := s.synchronizeState(hello); err != nil {
			s.cancel(err)
		}
	}()
	return s.submitBatch(message)
}

func (s *session) handleLaterMessage(message *apiv1.SessionRequest) error {
	if message.GetHello() != nil {
		return newInvalidRefusal("a session has one Hello, in its first message")
	}
	if s.recordHeartbeat(message); len(message.GetUploads())+len(message.GetSkips()) == 0 {
		s.studio.rates.paceSmallMessage(s.ctx)
	}
	return s.submitBatch(message)
}

func newInvalidRefusal(format string, arguments ...any) *apiv1.Refusal {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, format, arguments...)
}

func validateHello(hello *apiv1.Hello) *apiv1.Refusal {
	held := hello.GetHeldMixes()
	heldCount := len(held.GetNumberIncrements())
	knownCount := len(hello.GetKnownMixes()) + heldCount
	switch {
	case hello == nil:
		return newInvalidRefusal("the first message of a session has no Hello")
	case hello.GetProtocolVersion() > apiv1.MaxProtocolVersion,
		max(hello.GetProtocolVersion(), hello.GetMaxProtocolVersion()) < apiv1.ProtocolVersion:
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL,
			"the agent needs protocol version %d and the coordinator has versions %d to %d; "+
				"install a sketchmix release with protocol version %[2]d to %[3]d on this machine",
			hello.GetProtocolVersion(), apiv1.ProtocolVersion, apiv1.MaxProtocolVersion)
	case len(held.GetVersions()) != heldCount || len(held.GetStatusChecksums()) != heldCount:
		return newInvalidRefusal("the three lists of held_mixes differ in length")
	case knownCount > apiv1.MaxKnownMixCount:
		return newInvalidRefusal("known_mixes has %d entries, expected at most %d", knownCount, apiv1.MaxKnownMixCount)
	}
	return nil
}

func (s *session) recordHeartbeat(message *apiv1.SessionRequest) {
	if message.BacklogMs != nil {
		s.backlogMs = new(message.GetBacklogMs())
	}
	if s.backlogMs != nil {
		s.studio.backlogMs.Store(s.backlogMs)
	}
	if !s.isUnsubscribed.Load() {
		s.studio.protocolVersion.Store(s.protocolVersion)
	}
	s.studio.wasHeard.Store(true)
}

// synchronizeState brings the studio online, and queues the state of its mixes as of a linearizable read.
func (s *session) synchronizeState(hello *apiv1.Hello) error {
	isOnline := false
	err := s.server.viewAdmitted(s.ctx, s.studio.rates.sessions, func(machine *state.Machine, _ kv.Reader) error {
		isOnline = machine.GetStudio(s.studio.id).GetIsOnline()
		return nil
	})
	if err == nil && !isOnline {
		_, err = s.server.Propose(s.ctx,
			newPresenceCommand(s.server.node.GetStatus().Name, []*statepb.Heartbeat{s.studio.takeHeartbeat()}))
	}
	var unknownMixes, lostMixes []uint64
	if err == nil && hello.GetIsSubscribed() {
		err = s.studio.rates.sessions.runCharged(s.ctx, func() (time.Duration, error) {
			known := newKnownMixes(hello)
			return s.server.stateMachine.measureView(func(machine *state.Machine, store kv.Reader) (err error) {
				if lostMixes, err = listLostMixes(machine, store, s.studio.id, known, hello.GetHashPrefixes()); err == nil {
					unknownMixes, err = s.subscribeToMixes(machine, store, known)
				}
				return err
			})
		})
	}
	var receiptRetentionMs uint64
	if err == nil && len(unknownMixes) > 0 {
		receiptRetentionMs, err = s.server.findMinReceiptRetention()
	}
	if err == nil {
		s.outbox.finishSnapshot(unknownMixes, lostMixes, receiptRetentionMs)
	}
	return err
}

// knownMixes holds the mixes of a Hello by number. Only those of held_mixes have a checksum.
type knownMixes struct {
	versions, checksums map[uint64]uint32
	// numbers is sorted.
	numbers []uint64
}

func newKnownMixes(hello *apiv1.Hello) knownMixes {
	known := knownMixes{versions: map[uint64]uint32{}, checksums: map[uint64]uint32{}}
	held, number := hello.GetHeldMixes(), uint64(0)
	for i, increment := range held.GetNumberIncrements() {
		number += increment
		known.versions[number], known.checksums[number] = held.GetVersions()[i], held.GetStatusChecksums()[i]
	}
	for _, reference := range hello.GetKnownMixes() {
		known.versions[reference.GetMix()] = reference.GetVersion()
	}
	known.numbers = slices.Sorted(maps.Keys(known.versions))
	return known
}

// subscribeToMixes subscribes and takes the snapshot of the live mixes without yielding the lock, so that no change falls between the two.
func (s *session) subscribeToMixes(machine *state.Machine, store kv.Reader, known knownMixes) (unknownMixes []uint64, err error) {
	s.studio.addSubscriber(s.ctx, s.outbox)
	reader := versionReader{machine: machine, store: store, viewer: s.studio.id, remainingBytes: maxInlineVersionBytes}
	for _, mix := range machine.ListLiveMixes(s.studio.id) {
		number := mix.GetSpec().GetNumber()
		if checksum, isHeld := known.checksums[number]; !isHeld || checksum != mix.GetStatus().ComputeChecksum() {
			s.outbox.addEvent(reader.readFirstChange(mix, known.versions[number]))
		} else {
			// Any other held number gets its spec, because after a restore it can belong to another mix than the client's.
			s.outbox.markAnnounced(number)
		}
		delete(known.versions, number)
	}
	for number := range known.versions { // These have ended or are unknown.
		if err := state.YieldLock(store); err != nil {
			return nil, err
		}
		switch mix, err := machine.GetMix(store, s.studio.id, number); {
		case err == nil:
			s.outbox.addEvent(mixChange{mix: mix})
		case apiv1.FindRefusal(err) != nil:
			unknownMixes = append(unknownMixes, number)
		default:
			return nil, err
		}
	}
	return unknownMixes, nil
}
