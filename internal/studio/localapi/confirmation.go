package localapi

// This file keeps an agent with a standby from answering beside its successor, and from showing a write that a takeover could lose.

import (
	"context"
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

// confirmRead lets a cut-off agent answer only a local owner, from a state that may be outdated.
func (s *Server) confirmRead(ctx context.Context) error {
	if !isLocalOwner(ctx) {
		return newNotActingError(s.config.Standby.Replicate(ctx))
	}
	if !s.config.Standby.IsCutOff() {
		_ = s.config.Standby.Replicate(ctx)
	}
	return newNotActingError(s.config.Standby.CheckRole())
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

// confirmResponse precedes each message or error that answers procedure.
func (s *Server) confirmResponse(ctx context.Context, procedure string) error {
	if agentclient.IsReadProcedure(procedure) {
		return s.confirmRead(ctx)
	}
	if err := s.config.Standby.Confirm(ctx); err != nil {
		return unconfirmedError{apiv1.NewAgentError(codeOutcomeUnknown, "%v, so the change may or may not take effect; a restriction "+
			"does once the two homes are connected again", err)}
	}
	return nil
}
