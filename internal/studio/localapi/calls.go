package localapi

import (
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/sketchmix/sketchmix/internal/studio/account"
)

// call is an authenticated request in progress.
type call struct {
	token  string
	cancel context.CancelCauseFunc
	// handlerSlot is full while a unary handler runs.
	handlerSlot chan struct{}
}

type callKey struct{}

// callRegistry ends the calls of a token when that token ends. Its zero value is ready for use.
type callRegistry struct {
	// calls has keys of the type *call.
	calls sync.Map
}

// registerCall must precede the authentication of token, so that endInvalidCalls misses no call.
func (r *callRegistry) registerCall(ctx context.Context, token string) (_ context.Context, unregister func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	registered := &call{token: token, cancel: cancel, handlerSlot: make(chan struct{}, 1)}
	r.calls.Store(registered, nil)
	return context.WithValue(ctx, callKey{}, registered), func() {
		r.calls.Delete(registered)
		cancel(nil)
	}
}

// endInvalidCalls cancels each call, other than that of ctx, whose token has ended. When it returns, none of them changes anything
// any more, unless the call of ctx has been cancelled too.
func (r *callRegistry) endInvalidCalls(ctx context.Context, accounts *account.Registry) {
	var ended []*call
	for key := range r.calls.Range {
		other := key.(*call)
		if _, err := accounts.Authenticate(other.token); err != nil && other != ctx.Value(callKey{}) {
			other.cancel(err)
			ended = append(ended, other)
		}
	}
	for _, other := range ended {
		select {
		case other.handlerSlot <- struct{}{}:
			<-other.handlerSlot
		case <-ctx.Done():
		}
	}
}

// findTokenError returns the error of the ended token of the call of ctx, or nil.
func findTokenError(ctx context.Context) error {
	if cause := context.Cause(ctx); hasErrorCode(cause, codeTokenInvalid) {
		return cause
	}
	return nil
}

// runUnaryHandler calls handle unless the token of the call of ctx has ended.
func runUnaryHandler(ctx context.Context, handle func() error) error {
	current := ctx.Value(callKey{}).(*call)
	current.handlerSlot <- struct{}{}
	defer func() { <-current.handlerSlot }()
	if err := findTokenError(ctx); err != nil {
		return err
	}
	return handle()
}

// authenticatedBody fails once its call's token has ended, so a request that is still arriving is never handled.
type authenticatedBody struct {
	io.ReadCloser
	ctx context.Context
}

func (b authenticatedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if tokenErr := findTokenError(b.ctx); tokenErr != nil {
		return 0, encodeError(tokenErr)
	}
	return count, err
}

// authenticatedWriter ends a download with its call's token.
type authenticatedWriter struct {
	http.ResponseWriter
	ctx context.Context
}

func (w authenticatedWriter) Write(data []byte) (int, error) {
	if err := findTokenError(w.ctx); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}
