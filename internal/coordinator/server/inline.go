package server

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

// requestOverheadBytes is the memory of a request in a session beyond its payload.
const requestOverheadBytes = 512

// inlineRequest is a small upload or a skip, from its admission until its reply.
type inlineRequest struct {
	session *session
	id, mix uint64
	// upload aliases the session's message unless the request is deferred. It is nil for a skip, and once command is set.
	upload       *apiv1.Upload
	payloadBytes int
	startTime    time.Time
	// reservedBytes is 0 unless the request was admitted.
	reservedBytes int
	// isThrottled is set if callRates.uploads has refused the request, and isNewDelta is that of its result.
	isThrottled, isNewDelta bool
	// command is nil until the request has been validated.
	command []byte
}

// deferredRequests are the requests that need a linearizable read or another proposal. One goroutine serves them
// while there are any, so that neither the session's reader nor the replica waits.
type deferredRequests struct {
	mutex     sync.Mutex // guards the fields below
	requests  []*inlineRequest
	isRunning bool
}

func (s *session) submitBatch(message *apiv1.SessionRequest) error {
	for _, upload := range message.GetUploads() {
		request := &inlineRequest{
			id: upload.GetRequestId(), mix: upload.GetHeader().GetMix(), upload: upload, payloadBytes: len(upload.GetPayload()),
		}
		if !s.admitRequest(request) {
			continue
		}
		if definition := s.server.directory.findLiveMix(s.studio.id, request.mix); definition != nil {
			request.validateAndPropose(definition)
		} else {
			request.upload = &apiv1.Upload{Header: copyHeader(upload.GetHeader()), Payload: bytes.Clone(upload.GetPayload())}
			s.deferRequest(request)
		}
	}
	for _, skip := range message.GetSkips() {
		if request := (&inlineRequest{id: skip.GetRequestId(), mix: skip.GetMix()}); s.admitRequest(request) {
			copied := &apiv1.Skip{
				Mix: skip.GetMix(), Round: skip.GetRound(), RoundCount: skip.GetRoundCount(), RoundCostUs: skip.GetRoundCostUs(),
			}
			request.encodeAndPropose(&statepb.Command{Operation: &statepb.Command_Skip{Skip: copied}})
		}
	}
	return s.ctx.Err()
}

// admitRequest waits while the client does not read its replies. It returns false if the request needs no more work.
func (s *session) admitRequest(request *inlineRequest) bool {
	for s.outbox.isFull() && s.ctx.Err() == nil {
		select {
		case <-s.outbox.hasCapacity:
		case <-s.ctx.Done():
		}
	}
	if s.ctx.Err() != nil {
		return false
	}
	refusal := s.studio.rates.uploads.admitCost(s.ctx, 0)
	request.session, request.startTime, request.isThrottled = s, time.Now(), refusal != nil
	s.outbox.expectReply(request.mix)
	if refusal == nil {
		refusal = s.server.inlinePool.reserveBytes(s.studio, request.getCostBytes())
	}
	if refusal != nil {
		request.sendReply(refusal)
		return false
	}
	request.reservedBytes = request.getCostBytes()
	return true
}

func (r *inlineRequest) getCostBytes() int { return r.payloadBytes + requestOverheadBytes }

func (r *inlineRequest) validateAndPropose(definition *mixDefinition) {
	header, payload := r.upload.GetHeader(), r.upload.GetPayload()
	refusal := definition.checkBudget(uint64(len(payload)))
	if refusal == nil && len(payload) > apiv1.MaxInlineBytes {
		refusal = newInvalidRefusal("an upload in a session has %d bytes, expected at most %d; use UploadDelta",
			len(payload), apiv1.MaxInlineBytes)
	}
	var norm uint64
	if refusal == nil {
		norm, refusal = definition.validateDelta(r.session.studio, header, payload)
	}
	if refusal != nil {
		r.sendReply(refusal)
		return
	}
	r.upload = nil
	command := newUploadCommand(copyHeader(header), model.Digest(payload), payload, norm)
	// It is charged in advance, because a session can have many uploads without a reply.
	if costBytes := r.session.server.estimateStateCost(r.session.studio.id, command); costBytes > 0 {
		if refusal = r.session.studio.rates.uploads.admitCost(r.session.ctx, costBytes); refusal != nil {
			r.isThrottled = true
			r.sendReply(refusal)
			return
		}
	}
	r.encodeAndPropose(command)
}

func (r *inlineRequest) encodeAndPropose(command *statepb.Command) {
	r.session.identifyCommand(command)
	var err error
	if r.command, err = command.MarshalVT(); err != nil {
		r.handleResult(nil, err)
		return
	}
	r.proposeCommand()
}

func (r *inlineRequest) proposeCommand() {
	if err := r.session.server.node.ProposeAsync(r.command, r.handleResult); err != nil {
		r.handleResult(nil, err)
	}
}

// handleResult runs on the replica's goroutine and must not block.
func (r *inlineRequest) handleResult(result any, err error) {
	switch {
	case err == nil:
		r.session.server.recordApplied()
		r.isNewDelta = result.(state.Result).IsNewDelta
		r.sendReply(result.(state.Result).Refusal)
	case errors.Is(err, replica.ErrOutcomeUnknown):
		r.session.deferRequest(r)
	case errors.Is(err, replica.ErrOverloaded):
		r.sendReply(newLogOverloadRefusal())
	default:
		r.abortSession(err)
	}
}

func (r *inlineRequest) sendReply(refusal *apiv1.Refusal) {
	server := r.session.server
	server.inlinePool.releaseBytes(r.session.studio, r.reservedBytes)
	if !r.isThrottled {
		r.session.studio.rates.uploads.recordResult(r.getCostBytes(), r.isNewDelta)
	}
	if refusal != nil {
		server.metrics.countRefusal(refusal)
	} else if r.payloadBytes > 0 {
		server.metrics.countAcknowledgement(r.payloadBytes, r.startTime)
	}
	r.session.outbox.addReply(r.mix, &apiv1.Reply{RequestId: r.id, Refusal: refusal})
}

// abortSession leaves the request unanswered, so that the client repeats it on its next connection.
func (r *inlineRequest) abortSession(err error) {
	r.session.server.inlinePool.releaseBytes(r.session.studio, r.reservedBytes)
	r.session.cancel(err)
}

func (s *session) deferRequest(request *inlineRequest) {
	s.deferred.mutex.Lock()
	defer s.deferred.mutex.Unlock()
	s.deferred.requests = append(s.deferred.requests, request)
	if !s.deferred.isRunning {
		s.deferred.isRunning = true
		go s.serveDeferredRequests()
	}
}

func (d *deferredRequests) takeRequests() []*inlineRequest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	requests := d.requests
	d.requests, d.isRunning = nil, len(requests) > 0
	return requests
}

func (s *session) serveDeferredRequests() {
	for requests := s.deferred.takeRequests(); len(requests) > 0; requests = s.deferred.takeRequests() {
		err := s.ctx.Err()
		if slices.ContainsFunc(requests, func(request *inlineRequest) bool { return request.command == nil }) {
			err = s.server.waitLinearizable(s.ctx)
		}
		for _, request := range requests {
			switch {
			case err != nil:
				request.abortSession(err)
			case request.command != nil:
				request.proposeCommand()
			default:
				request.resolveMix()
			}
		}
	}
}

// resolveMix must follow a linearizable read.
func (r *inlineRequest) resolveMix() {
	definition, err := r.session.server.readDefinition(r.session.studio, r.upload.GetHeader())
	if refusal := apiv1.FindRefusal(err); refusal != nil {
		r.sendReply(refusal)
	} else if err != nil {
		r.abortSession(err)
	} else {
		r.validateAndPropose(definition)
	}
}
