package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	// claimInterval is how often a sender renews its claim, and a waiting offer tests whether the claim has expired.
	claimInterval = state.ClaimDuration / 3
	// minBodyBytesPerSecond is the lowest average rate of a body, after an allowance of Config.BodyTimeout.
	minBodyBytesPerSecond = 2048
	timeoutRetryMs        = 1000
	// drainTimeout only guards against a stream that is still open. A closed one returns its buffered data at once.
	drainTimeout = time.Second
	// smallChunkBytes is the size below which a chunk costs the node more than its bytes do.
	smallChunkBytes = 1024
)

type uploadStream = bidiStream[apiv1.UploadDeltaRequest, apiv1.UploadDeltaResponse]

type receivedMessage struct {
	message *apiv1.UploadDeltaRequest
	err     error
}

// largeUpload is one UploadDelta call.
type largeUpload struct {
	*call
	server     *Server
	stream     *uploadStream
	messages   chan receivedMessage
	isHandled  chan struct{}
	offer      *apiv1.Offer
	canResume  bool
	definition *mixDefinition
	hasChanged <-chan struct{}
	claimTimer *time.Ticker
	// proposedBytes, which includes the cost of Apply, and isNewDelta describe the proposal of the body.
	proposedBytes int
	isNewDelta    bool
	// forwardedBytes of the body have been passed to the peers. isForwarded is set if they may hold any.
	forwardedBytes int
	isForwarded    bool
}

// errDelivered ends an upload early, because the same bytes are already accepted.
var errDelivered = errors.New("the delta is already accepted")

func newTimeoutRefusal(format string, arguments ...any) *apiv1.Refusal {
	refusal := apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_BODY_TIMEOUT, format, arguments...)
	refusal.RetryAfterMs = timeoutRetryMs
	return refusal
}

func newMalformedRefusal(format string, arguments ...any) *apiv1.Refusal {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, format, arguments...)
}

func (s *Server) runUpload(ctx context.Context, stream *uploadStream) error {
	upload := &largeUpload{
		call: getCall(ctx), server: s, stream: stream, claimTimer: time.NewTicker(claimInterval),
		messages: make(chan receivedMessage), isHandled: make(chan struct{}, 1),
	}
	defer upload.claimTimer.Stop()
	readerCtx, stopReader := context.WithCancel(context.WithoutCancel(ctx))
	defer stopReader()
	go upload.readMessages(readerCtx)
	err := upload.serveAdmitted(ctx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	refusal := apiv1.FindRefusal(err)
	if refusal != nil {
		s.metrics.countRefusal(refusal)
	} else if err != nil && !errors.Is(err, errDelivered) {
		return err
	}
	return stream.sendMessage(&apiv1.UploadDeltaResponse{Refusal: refusal})
}

// serveAdmitted charges a call that adds no delta to a round. It charges the bytes of the body only if they enter the log.
func (u *largeUpload) serveAdmitted(ctx context.Context) error {
	if refusal := u.studio.rates.uploads.admitCost(ctx, 0); refusal != nil {
		return refusal
	}
	err := u.receiveOffer(ctx)
	if err == nil {
		err = u.transferDelta(ctx)
	}
	u.studio.rates.uploads.recordResult(max(u.proposedBytes, callCostBytes), u.isNewDelta)
	return err
}

// readMessages lets the handler wait for a message, a timer and a change of state at once. A message is valid until
// the handler signals isHandled.
func (u *largeUpload) readMessages(ctx context.Context) {
	defer close(u.messages)
	var err error
	for err == nil {
		err = u.stream.receiveMessage(func(message *apiv1.UploadDeltaRequest) error {
			select {
			case u.messages <- receivedMessage{message: message}:
				<-u.isHandled
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	select {
	case u.messages <- receivedMessage{err: err}:
	case <-ctx.Done():
	}
}

func (u *largeUpload) receiveOffer(ctx context.Context) error {
	select {
	case received := <-u.messages:
		if received.err != nil && !errors.Is(received.err, io.EOF) {
			return received.err
		}
		offer := received.message.GetOffer()
		u.offer = &apiv1.Offer{
			Header: copyHeader(offer.GetHeader()), SizeBytes: offer.GetSizeBytes(), Digest: bytes.Clone(offer.GetDigest()),
			ClientToken: offer.GetClientToken(),
		}
		u.canResume = received.message.GetCanResume()
		sendSignal(u.isHandled)
		if u.offer.GetHeader() == nil || len(u.offer.GetDigest()) != sha256.Size || len(received.message.GetChunk()) > 0 {
			return newInvalidRefusal("the first message must hold an offer with a header and a digest of %d bytes, and no chunk",
				sha256.Size)
		}
	case <-time.After(u.server.bodyTimeout):
		return newTimeoutRefusal("no offer arrived within %v", u.server.bodyTimeout)
	case <-ctx.Done():
		return ctx.Err()
	}
	number := u.offer.GetHeader().GetMix()
	if u.definition = u.server.directory.findLiveMix(u.studio.id, number); u.definition == nil {
		err := u.server.waitLinearizable(ctx)
		if err == nil {
			u.definition, err = u.server.readDefinition(u.studio, u.offer.GetHeader())
		}
		if err != nil {
			return err
		}
	}
	if refusal := u.definition.checkBudget(u.offer.GetSizeBytes()); refusal != nil {
		return refusal
	}
	return nil
}

func (u *largeUpload) transferDelta(ctx context.Context) error {
	u.hasChanged = u.studio.watchOffer(ctx, u.offer.GetHeader())
	if err := u.acquireClaim(ctx); err != nil {
		return err
	}
	defer u.server.bodyPool.releaseBytes(u.studio, int(u.offer.GetSizeBytes()))
	payload, err := u.receiveBody(ctx)
	if err == nil {
		err = u.proposeDelta(ctx, payload)
		u.storeInterruptedBody(payload, err)
	}
	if err != nil && !errors.Is(err, errDelivered) {
		u.releaseClaim()
	}
	return err
}

// proposeClaim returns nil if this client holds the claim, errDelivered, a refusal, or the node's failure.
func (u *largeUpload) proposeClaim(ctx context.Context) error {
	result, err := u.server.proposeForCaller(ctx, &statepb.Command{Operation: &statepb.Command_Claim{Claim: u.offer}})
	if err == nil && result.IsDelivered {
		return errDelivered
	}
	return err
}

// releaseClaim does not wait. If the command is lost, the claim expires.
func (u *largeUpload) releaseClaim() {
	u.server.proposeInBackground(&statepb.Command{
		Studio: u.studio.id, Operation: &statepb.Command_ReleaseClaim{ReleaseClaim: u.offer},
	})
}

func isClaimedElsewhere(err error) bool {
	return apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_UPLOAD_IN_PROGRESS
}

// acquireClaim waits while another connection of the studio sends a delta for the round. If it returns nil, the body's
// memory is reserved. An offer that waits, or that needs no body, reserves none.
func (u *largeUpload) acquireClaim(ctx context.Context) error {
	for {
		err := u.proposeClaim(ctx)
		if err == nil {
			if refusal := u.server.bodyPool.reserveBytes(u.studio, int(u.offer.GetSizeBytes())); refusal != nil {
				u.releaseClaim()
				return refusal
			}
			return nil
		}
		if !isClaimedElsewhere(err) {
			if ctx.Err() != nil {
				u.releaseClaim()
			}
			return err
		}
		select {
		case <-u.hasChanged:
		case <-u.claimTimer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func isOutdated(err error) bool {
	return apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED
}

// renewClaim fails if the rest of the body is of no use. A client can offer the body again under a new commit point, and would have to
// repeat the bytes that are in flight.
func (u *largeUpload) renewClaim(ctx context.Context) error {
	err := u.proposeClaim(ctx)
	if isClaimedElsewhere(err) || apiv1.FindRefusal(err).GetRetryAfterMs() > 0 || isOutdated(err) && u.canResume {
		return nil
	}
	return err
}

// bodyProgress holds a body and its timing.
type bodyProgress struct {
	payload []byte
	// requestTime is when the body was requested; the others are zero until its first chunk.
	requestTime, firstChunkTime, lastChunkTime time.Time
}

// getDeadline lets a body that has not begun wait behind another one on the same connection.
func (u *largeUpload) getDeadline(body *bodyProgress) time.Time {
	if body.firstChunkTime.IsZero() {
		start := body.requestTime
		if other := u.connection.lastChunkTime.Load(); other != nil && other.After(start) {
			start = *other
		}
		return start.Add(u.server.bodyTimeout)
	}
	allowance := min(body.lastChunkTime.Sub(body.firstChunkTime),
		time.Duration(len(body.payload))*time.Second/minBodyBytesPerSecond)
	return body.firstChunkTime.Add(allowance + u.server.bodyTimeout)
}

// receiveBody continues the body of an interrupted call, and keeps what it has received if it is interrupted itself.
func (u *largeUpload) receiveBody(ctx context.Context) ([]byte, error) {
	body := &bodyProgress{requestTime: time.Now()}
	if u.canResume {
		u.studio.supersedeUpload(ctx, u)
		defer u.studio.removeUpload(u)
		body.payload = u.server.partialBodies.takeBody(u.getPartialBodyKey())
		u.isForwarded = len(body.payload) > 0
	}
	err := u.stream.sendMessage(&apiv1.UploadDeltaResponse{IsBodyRequested: true, OffsetBytes: uint32(len(body.payload))})
	if err == nil {
		err = u.receiveChunks(ctx, body)
	}
	if err != nil && errors.Is(context.Cause(ctx), context.Canceled) {
		u.drainChunks(body)
	}
	if err != nil {
		u.storeInterruptedBody(body.payload, err)
	}
	return body.payload, err
}

func (u *largeUpload) getPartialBodyKey() partialBodyKey {
	return partialBodyKey{studio: u.studio.id, digest: string(u.offer.GetDigest()), sizeBytes: u.offer.GetSizeBytes()}
}

// storeInterruptedBody keeps payload, which may be the whole body, if the client will repeat its offer after err.
func (u *largeUpload) storeInterruptedBody(payload []byte, err error) {
	refusal := apiv1.FindRefusal(err)
	isInterrupted := err != nil && !errors.Is(err, errDelivered) && (refusal == nil || refusal.GetRetryAfterMs() > 0 || isOutdated(err))
	if isInterrupted && u.canResume && len(payload) > 0 {
		u.server.partialBodies.storeBody(u.getPartialBodyKey(), payload)
	} else if !isInterrupted {
		u.discardForwardedBody()
	}
}

func (u *largeUpload) receiveChunks(ctx context.Context, body *bodyProgress) error {
	timeout := time.NewTimer(u.server.bodyTimeout)
	defer timeout.Stop()
	for {
		var err error
		select {
		case received := <-u.messages:
			if errors.Is(received.err, io.EOF) {
				return nil
			}
			if err = received.err; err == nil {
				if len(received.message.GetChunk()) < smallChunkBytes {
					u.studio.rates.paceSmallMessage(ctx)
				}
				err = u.appendChunk(body, received.message.GetChunk())
				sendSignal(u.isHandled)
			}
		case <-u.hasChanged:
			err = u.renewClaim(ctx)
		case <-u.claimTimer.C:
			err = u.renewClaim(ctx)
		case <-timeout.C:
			if remaining := time.Until(u.getDeadline(body)); remaining > 0 {
				timeout.Reset(remaining)
			} else {
				err = newTimeoutRefusal("%d of %d bytes arrived in %v, expected at least %d bytes per second and no pause of %v",
					len(body.payload),
					u.offer.GetSizeBytes(), time.Since(body.requestTime).Round(time.Millisecond), minBodyBytesPerSecond, u.server.bodyTimeout)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

// drainChunks appends the chunks that had arrived when the call's stream was closed, up to a whole receive window.
func (u *largeUpload) drainChunks(body *bodyProgress) {
	timeout := time.After(drainTimeout)
	for err := error(nil); err == nil; {
		select {
		case received := <-u.messages:
			if err = received.err; err == nil {
				err = u.appendChunk(body, received.message.GetChunk())
				sendSignal(u.isHandled)
			}
		case <-timeout:
			return
		}
	}
}

func (u *largeUpload) appendChunk(body *bodyProgress, chunk []byte) error {
	sizeBytes := int(u.offer.GetSizeBytes())
	if len(chunk) == 0 {
		return newInvalidRefusal("a message after the offer has an empty chunk")
	}
	if len(body.payload)+len(chunk) > sizeBytes {
		return newMalformedRefusal("the body is longer than the offer's size_bytes, %d", sizeBytes)
	}
	now := time.Now()
	if body.firstChunkTime.IsZero() {
		body.payload, body.firstChunkTime = slices.Grow(body.payload, sizeBytes-len(body.payload)), now
	}
	body.payload, body.lastChunkTime = append(body.payload, chunk...), now
	u.connection.lastChunkTime.Store(&now)
	u.studio.wasHeard.Store(true)
	u.forwardBody(body)
	return nil
}

func (u *largeUpload) proposeDelta(ctx context.Context, payload []byte) error {
	startTime := time.Now()
	if uint64(len(payload)) != u.offer.GetSizeBytes() {
		return newMalformedRefusal("the body has %d bytes, expected the offer's size_bytes, %d", len(payload), u.offer.GetSizeBytes())
	}
	if digest := model.Digest(payload); !bytes.Equal(digest, u.offer.GetDigest()) {
		return newMalformedRefusal("the body has digest %x, expected the offer's digest, %x", digest, u.offer.GetDigest())
	}
	// A complete body is proposed even if the client disconnects, so that its next offer needs no second transfer.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), state.ClaimDuration)
	defer cancel()
	if err := u.server.validationSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	norm, refusal := u.definition.validateDelta(u.studio, u.offer.GetHeader(), payload)
	u.server.validationSlots.Release(1)
	if refusal != nil {
		return refusal
	}
	if err := u.server.proposedBodyBytes.Acquire(ctx, int64(len(payload))); err != nil {
		return err
	}
	defer u.server.proposedBodyBytes.Release(int64(len(payload)))
	command := newUploadCommand(u.offer.GetHeader(), u.offer.GetDigest(), payload, norm)
	u.proposedBytes = len(payload) + u.server.estimateStateCost(u.studio.id, command)
	result, err := u.server.proposeForCaller(ctx, command)
	if u.isNewDelta = result.IsNewDelta; err == nil {
		u.server.metrics.countAcknowledgement(len(payload), startTime)
	}
	return err
}
