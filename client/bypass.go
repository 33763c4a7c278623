package client

// A call that can restrict the consent never waits behind the studio's other calls. On a congested connection it would wait for one of the 128
// streams, and its answer for up to connectionWindowBytes, so it is repeated on a second connection to the same node. See
// journal/requester-link.md.

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

const (
	// congestionBytes of other traffic during an unanswered call distinguish a congested connection from a slow node, which a further
	// handshake would only burden.
	congestionBytes = 4 << 10
	// bypassTimeout ends an attempt on the second connection, which has no heartbeats.
	bypassTimeout = 5 * time.Second
	// maxBypassCount allows for a second connection that the node has just closed as idle.
	maxBypassCount = 2
)

var errBypassed = errors.New("the call is repeated on a second connection")

// bypassRoute holds a connection's optional second connection for restrictions. The node closes that when it is idle.
type bypassRoute struct {
	dialSlot   *semaphore.Weighted
	connection atomic.Pointer[connection]
}

// getConnection returns nil unless the second connection is open.
func (r *bypassRoute) getConnection() *connection {
	if second := r.connection.Load(); second != nil && second.ctx.Err() == nil {
		return second
	}
	return nil
}

// isRestrictionRequest reports whether the confirmation of a restriction can depend on request.
func isRestrictionRequest(request any) bool {
	switch request.(type) {
	case *apiv1.GetCommitPointRequest, *apiv1.CommitDecisionsRequest, *apiv1.GetSharingRequest, *apiv1.SetSharingRequest,
		*apiv1.DropMembersRequest, *apiv1.LeaveRequest:
		return true
	}
	return false
}

// sendWithBypass calls send, which must tolerate a repetition as after a failover, with conn or its second connection. Only a refusal, or an
// error on conn itself, is returned.
func (c *Client) sendWithBypass(ctx context.Context, conn *connection, requestBytes int, send func(context.Context, *connection) error) error {
	isAnswered := func(err error) bool { return err == nil || rpc.DecodeRefusal(err) != nil || ctx.Err() != nil }
	for range maxBypassCount {
		if conn.bypass.getConnection() == nil {
			attemptCtx, cancel := context.WithCancelCause(ctx)
			isDone := make(chan struct{})
			go func() {
				defer close(isDone)
				if c.waitForCongestion(attemptCtx, conn, requestBytes) && c.openBypass(attemptCtx, conn) {
					cancel(errBypassed)
				}
			}()
			err := send(attemptCtx, conn)
			cancel(nil)
			if <-isDone; isAnswered(err) || !errors.Is(context.Cause(attemptCtx), errBypassed) {
				return err
			}
		}
		second := conn.bypass.connection.Load()
		timer := time.AfterFunc(bypassTimeout, func() { second.fail(context.DeadlineExceeded) })
		err := send(ctx, second)
		if timer.Stop(); isAnswered(err) {
			return err
		}
		second.fail(err)
	}
	return send(ctx, conn)
}

// waitForCongestion returns true once a call of requestBytes that starts now is overdue behind other traffic, and false if ctx ends.
func (c *Client) waitForCongestion(ctx context.Context, conn *connection, requestBytes int) bool {
	countBytes := func() uint64 { return c.byteCounts.Sent.Load() + c.byteCounts.Received.Load() }
	limitBytes := countBytes() + uint64(2*requestBytes+congestionBytes) // The answer repeats the consent.
	for delay := hedgeDelay + 2*conn.roundTripTime; clock.Sleep(ctx, delay) == nil; delay = hedgeDelay {
		if countBytes() >= limitBytes || conn.http.Available() == 0 {
			return true
		}
	}
	return false
}

// openBypass returns true once conn has a second connection, and false if ctx ends.
func (c *Client) openBypass(ctx context.Context, conn *connection) bool {
	if conn.bypass.dialSlot.Acquire(ctx, 1) != nil {
		return false
	}
	defer conn.bypass.dialSlot.Release(1)
	for conn.bypass.getConnection() == nil {
		if second, err := c.openSecondConnection(ctx, conn, 0); err == nil {
			conn.bypass.connection.Store(second)
			break
		} else if clock.Sleep(ctx, maxBackoff) != nil {
			return false
		}
	}
	return true
}
