package localapi

// This file is the one path of every restriction: the agent stores it, waits for the coordinator, and says whether it is in force.

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
)

const (
	confirmationTimeout = decisions.ConfirmationTimeout
	// recheckTimeout is the timeout of checkActiveAgent in a call that has already waited for the coordinator.
	recheckTimeout = time.Second
)

// outcome describes a stored decision.
type outcome struct{ isConfirmed, isStudioRemoved bool }

func (o outcome) formatHeader() string { return strconv.FormatBool(o.isConfirmed || o.isStudioRemoved) }

// outcomeKey has the result of waitForOutcome in one call, as a func() (outcome, error).
type outcomeKey struct{}

// guardWidening refuses a request that was sent before a restriction and could undo it. Of one that also restricts, only that part applies.
func (s *Server) guardWidening(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		procedure, tag := request.Spec().Procedure, request.Header().Get(agentclient.RestrictionTagHeader)
		if tag == "" || !agentclient.CanWiden(procedure, request.Any()) {
			return next(ctx, request)
		}
		ctx, isOutdated := s.decisions.GuardWidenings(ctx, tag)
		if isOutdated && (agentclient.FindProcedure(procedure).Kind == agentclient.KindWidening || !agentclient.IsRestriction(request.Any())) {
			return nil, decisions.ErrLateWidening
		}
		return next(ctx, request)
	}
}

// serveRestriction calls the handler of a procedure of agentclient.KindRestriction.
func (s *Server) serveRestriction(ctx context.Context, request connect.AnyRequest, handle connect.UnaryFunc) (connect.AnyResponse, error) {
	if !agentclient.IsRestriction(request.Any()) {
		if isLocal(ctx) { // confirmRequest has left that open.
			if err := s.config.Standby.Confirm(ctx); err != nil {
				return nil, unexecutedError{newNotActingError(err)}
			}
		}
		return handle(ctx, request)
	}
	waitOnce := sync.OnceValues(func() (outcome, error) { return s.waitForOutcome(ctx) })
	response, err := handle(context.WithValue(ctx, outcomeKey{}, waitOnce), request)
	if err != nil {
		if current := s.decisions.GetPolicy(); current.IsSynchronized && !current.IsConfirmed() { // A part of the request may be stored.
			_, _ = waitOnce()
		}
		return nil, err
	}
	result, err := waitOnce()
	response.Header().Set(agentclient.ConfirmedHeader, result.formatHeader())
	return response, err
}

// waitForOutcome follows a stored decision, and fails like checkActiveAgent. An agent that is connected waits for a slow coordinator.
func (s *Server) waitForOutcome(ctx context.Context) (result outcome, err error) {
	if waitOnce, isRestriction := ctx.Value(outcomeKey{}).(func() (outcome, error)); isRestriction {
		return waitOnce()
	}
	startTime := time.Now()
	if !s.decisions.GetPolicy().IsSynchronized {
		if result.isStudioRemoved, err = s.checkMembership(ctx, confirmationTimeout); err != nil || result.isStudioRemoved {
			return result, err
		}
	}
	// A restriction that aborts an upload closes the connection, and the next session takes five round trips to commit it.
	extendedDeadline := startTime.Add(cmp.Or(s.config.CoordinatorTimeout, coordinatorTimeout))
	if s.decisions.WaitUntilInForce(ctx, startTime.Add(confirmationTimeout), extendedDeadline, s.client.IsConnected) {
		return outcome{isConfirmed: true}, nil
	}
	result.isStudioRemoved, err = s.checkMembership(ctx, recheckTimeout)
	return result, err
}

// checkActiveAgent fails while another agent may act for the studio, because that one lacks the decisions that this home has stored.
// The session's state can be outdated, so it counts only if the coordinator does not answer within timeout.
func (s *Server) checkActiveAgent(ctx context.Context, timeout time.Duration) error {
	_, err := s.checkMembership(ctx, timeout)
	return err
}

// checkMembership returns the error of checkActiveAgent, and whether the coordinator reports the studio as removed.
func (s *Server) checkMembership(ctx context.Context, timeout time.Duration) (isRemoved bool, _ error) {
	isRemoved, refusal := s.findSessionRefusal(ctx, timeout)
	if refusal == "" {
		return isRemoved, nil
	}
	return false, apiv1.NewInvalidRequest("the change is saved and enforced in this home, but is not in force for the studio if another "+
		"agent acts for it; the coordinator has refused this one: %s", refusal)
}

func (s *Server) findSessionRefusal(ctx context.Context, timeout time.Duration) (isRemoved bool, refusal string) {
	if s.config.IsIsolated {
		return false, "it is a restored copy or a former standby, which is no home of the studio; repeat the change in the agent's home"
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	switch _, err := s.client.GetSharing(ctx); {
	case err == nil:
	case rpc.FindDetail[*apiv1.LeaveResponse](err) != nil:
		return true, "" // No agent acts for a removed studio.
	case errors.Is(err, client.ErrNotAuthorized), errors.Is(err, client.ErrWrongAuthority):
		refusal = err.Error()
	case s.mixes.IsTentativelyFenced():
		refusal = "it still counts another process as the agent, as for some seconds after a reboot; repeat the change when this " +
			"agent is connected"
	default:
		refusal = s.mixes.GetSessionRefusal()
	}
	return false, refusal
}
