package adminserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

var errExpired = errors.New("has expired")

// watchCaller returns a context that ends when the certificate of an administrator or a monitor is revoked or expires.
func (s *Server) watchCaller(parent context.Context, caller pki.Identity, expiry time.Time) (context.Context, func()) {
	if caller.Role != pki.RoleAdmin && caller.Role != pki.RoleMonitor { // The other callers are self-signed.
		return parent, func() {}
	}
	ctx, release := s.config.Credentials.WatchPeer(parent, caller)
	ctx, cancel := context.WithDeadlineCause(ctx, expiry, fmt.Errorf("the certificate of %s %q %w", caller.Role, caller.Name, errExpired))
	return ctx, func() {
		cancel()
		release()
	}
}

// findLostAccess returns the refusal of a call whose context watchCaller has ended, and otherwise nil.
func findLostAccess(ctx context.Context) *apiv1.Refusal {
	if cause := context.Cause(ctx); errors.Is(cause, pki.ErrRevoked) || errors.Is(cause, errExpired) {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "%v", cause)
	}
	return nil
}

// checkCaller refuses a caller whom the applied state has revoked, which the node's credentials may not have adopted yet. It
// returns the sequence of that state's list.
func (s *Server) checkCaller(ctx context.Context) (sequence uint64, err error) {
	var list *statepb.RevocationList
	err = s.config.StateMachine.View(func(_ *state.Machine, store kv.Reader) (err error) {
		list, err = state.ReadRevocationList(store)
		return err
	})
	_ = s.config.Credentials.InstallRevocationLists(state.ListSignedForms(list)) // A list that cannot be stored is still adopted.
	if refusal := findLostAccess(ctx); refusal != nil {
		return 0, refusal
	}
	return state.GetRevocationSequence(list), err
}

// interruptBody ends a blocked read of the request's body once the caller has lost access. stop must precede the handler's end.
func interruptBody(ctx context.Context, writer http.ResponseWriter) (stop func()) {
	interrupted := make(chan struct{})
	cancel := context.AfterFunc(ctx, func() {
		defer close(interrupted)
		if findLostAccess(ctx) != nil {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
		}
	})
	return func() {
		if !cancel() {
			<-interrupted
		}
	}
}

// revocableBody fails once the caller has lost access, so that a request whose body arrives later reaches no handler.
type revocableBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b revocableBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if refusal := findLostAccess(b.ctx); refusal != nil {
		return 0, rpc.EncodeRefusal(refusal)
	}
	return count, err
}
