package localapi

// This file keeps an agent with a standby from answering beside its successor, and from showing a write that a takeover could lose.

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// isLocal reports whether the caller is on the agent's own machine.
func isLocal(ctx context.Context) bool { return !isEncrypted(getOrigin(ctx)) && !isForwarded(ctx) }

func isLocalOwner(ctx context.Context) bool { return getCaller(ctx).IsOwner && isLocal(ctx) }

// unconfirmedError follows a handler that has run. A client may repeat the request at the other home if that has no second effect.
type unconfirmedError struct{ error }

func (e unconfirmedError) Unwrap() error { return e.error }

// unexecutedError refuses a request whose handler has not run.
type unexecutedError struct{ error }

func (e unexecutedError) Unwrap() error { return e.error }

func newNotActingError(cause error) error {
	if cause == nil {
		return nil
	}
	return apiv1.NewAgentError(codeNotActing, "%v; the studio's other home may be its agent now", cause)
}

// confirmRead lets a cut-off agent answer only a local owner, from a state that may be outdated, and only if no mix of shown isUnconfirmable.
func (s *Server) confirmRead(ctx context.Context, shown ...*apiv1.LocalMix) error {
	if !isLocalOwner(ctx) {
		return newNotActingError(s.config.Standby.Replicate(ctx))
	}
	isConfirmed := !s.config.Standby.IsCutOff() && s.config.Standby.Replicate(ctx) == nil
	if err := s.config.Standby.CheckRole(); err != nil || isConfirmed {
		return newNotActingError(err)
	}
	for _, view := range shown {
		if s.isUnconfirmable(view.GetMix()) {
			return newNotActingError(fmt.Errorf("the agent reaches neither its standby nor the coordinator, so it does not know the state of mix %d",
				view.GetMix().GetSpec().GetNumber()))
		}
	}
	return nil
}

// isUnconfirmable reports whether a successor may show another state of mix than a cut-off agent has: an older one because it lacks the
// last writes, or a newer one.
func (s *Server) isUnconfirmable(mix *apiv1.Mix) bool {
	return s.config.Standby.HasCandidate() && !s.mixes.HasEndedBefore(mix, s.config.Standby.GetReplicationTime())
}

// confirmRequest precedes the handler, so that a cut-off agent stores no write other than a restriction.
func (s *Server) confirmRequest(request *http.Request) error {
	ctx, procedure := request.Context(), request.URL.Path
	if !isLocalOwner(ctx) || getCaller(ctx).Name != account.OwnerName { // That account's token is on this disk.
		if err := s.config.Standby.CheckTokens(ctx); err != nil {
			return newNotActingError(err)
		}
	}
	isStream := strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+") // A later error has no header.
	switch kind := agentclient.FindProcedure(procedure).Kind; {
	case request.Method == http.MethodGet || (isStream && kind == agentclient.KindRead) || strings.HasPrefix(procedure, "/"+apiv1connect.ExecutorServiceName):
		return s.confirmRead(ctx)
	case kind == agentclient.KindRead, (kind == agentclient.KindRestriction || kind == agentclient.KindSignOut) && isLocal(ctx): // serveRestriction reads the request.
		return nil
	default:
		return newNotActingError(s.config.Standby.Confirm(ctx))
	}
}

// listShownMixes returns the views of mixes in a message of the local API.
func listShownMixes(message any) []*apiv1.LocalMix {
	switch message := message.(type) {
	case *apiv1.LocalMix:
		return []*apiv1.LocalMix{message}
	case interface{ GetMixes() []*apiv1.LocalMix }:
		return message.GetMixes()
	case *apiv1.SetLocalSharingResponse:
		return message.GetEndedMixes()
	}
	return nil
}

// confirmAnswer precedes each message or handlerErr that answers procedure, and returns the error to send instead, if any. What the answer
// shows of mixes is first made durable in this home, and then in the standby.
func (s *Server) confirmAnswer(ctx context.Context, procedure string, message any, handlerErr error) error {
	shown := listShownMixes(message)
	// An error can report the end of a mix, and so can its absence from a list.
	if _, isList := message.(*apiv1.ListLocalMixesResponse); len(shown) > 0 || isList || handlerErr != nil {
		handlerErr = cmp.Or(handlerErr, s.mixes.SyncProgress())
	}
	return cmp.Or(s.confirmResponse(ctx, procedure, shown...), handlerErr)
}

// confirmResponse is the part of confirmAnswer that concerns the standby.
func (s *Server) confirmResponse(ctx context.Context, procedure string, shown ...*apiv1.LocalMix) error {
	if agentclient.IsReadProcedure(procedure) {
		return s.confirmRead(ctx, shown...)
	}
	if err := s.config.Standby.Confirm(ctx); err != nil {
		return unconfirmedError{apiv1.NewAgentError(codeOutcomeUnknown, "%v, so the change may or may not take effect; a restriction "+
			"does once the two homes are connected again", err)}
	}
	return nil
}
