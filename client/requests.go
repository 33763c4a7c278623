package client

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// maxPendingBytes keeps a client below the node's limit per studio.
	maxPendingBytes = 1 << 20
	// requestOverheadBytes is the cost of a request beyond its payload.
	requestOverheadBytes = 512
	// maxBatchBytes is small because a node acts only on a whole message. On a slow uplink, a long one would exceed the
	// timeout for the Hello that it carries, and would make the studio appear offline.
	maxBatchBytes = 8 << 10
)

// request is a small upload or a skip. Exactly one of the two is set.
type request struct {
	upload *apiv1.Upload
	digest []byte
	skip   *apiv1.Skip
	result chan *apiv1.Refusal
	// ctx is the caller's. The request is not sent once it has ended.
	ctx context.Context
}

func (r *request) getCostBytes() int { return len(r.upload.GetPayload()) + requestOverheadBytes }

// requestQueue holds the session's unanswered requests across connections.
type requestQueue struct {
	capacity *semaphore.Weighted
	// hasUnsent wakes the sender.
	hasUnsent chan struct{}

	mutex     sync.Mutex // guards the fields below
	lastID    uint64
	pending   map[uint64]*request
	unsentIDs []uint64 // may name requests that are no longer pending
}

func newRequestQueue() *requestQueue {
	return &requestQueue{
		capacity: semaphore.NewWeighted(maxPendingBytes), hasUnsent: make(chan struct{}, 1), pending: map[uint64]*request{},
	}
}

func (q *requestQueue) addRequest(entry request) (uint64, <-chan *apiv1.Refusal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastID++
	entry.result = make(chan *apiv1.Refusal, 1)
	if entry.skip != nil {
		entry.skip = entry.skip.CloneVT()
		entry.skip.RequestId = q.lastID
	} else {
		entry.upload = &apiv1.Upload{RequestId: q.lastID, Header: entry.upload.GetHeader(), Payload: entry.upload.GetPayload()}
	}
	q.pending[q.lastID] = &entry
	if len(q.unsentIDs) > 2*maxPendingBytes/requestOverheadBytes {
		q.unsentIDs = slices.DeleteFunc(q.unsentIDs, func(id uint64) bool { return q.pending[id] == nil })
	}
	q.unsentIDs = append(q.unsentIDs, q.lastID)
	sendSignal(q.hasUnsent)
	return q.lastID, entry.result
}

// removeRequest returns nil if the request was answered or abandoned.
func (q *requestQueue) removeRequest(id uint64) *request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.pending[id]
	delete(q.pending, id)
	return entry
}

// requeuePending marks every unanswered request as unsent, for a new stream.
func (q *requestQueue) requeuePending() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unsentIDs = slices.Sorted(maps.Keys(q.pending))
}

// takeBatch removes the oldest unsent requests, up to about limitBytes, from the queue. They stay pending. Unless isStrict
// is set, the last of them may exceed the limit.
func (q *requestQueue) takeBatch(limitBytes int, isStrict bool) []*request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var batch []*request
	for ; len(q.unsentIDs) > 0 && limitBytes > 0; q.unsentIDs = q.unsentIDs[1:] {
		if entry := q.pending[q.unsentIDs[0]]; entry != nil && entry.ctx.Err() == nil {
			if isStrict && entry.getCostBytes() > limitBytes {
				break
			}
			batch = append(batch, entry)
			limitBytes -= entry.getCostBytes()
		}
	}
	if len(q.unsentIDs) > 0 {
		sendSignal(q.hasUnsent)
	}
	return batch
}

// sendSignal wakes the receiver of a channel of capacity 1.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Skip asks to be left out of a round's expected members.
func (c *Client) Skip(ctx context.Context, mix uint64, round uint32) error {
	return c.SkipRounds(ctx, &apiv1.Skip{Mix: mix, Round: round})
}

// SkipRounds is Skip for several rounds. Each of them still expects the studio if it needs it.
func (c *Client) SkipRounds(ctx context.Context, skip *apiv1.Skip) error {
	return c.submitRequest(ctx, request{skip: skip})
}

// submitRequest sends a request in the session and waits for its final reply.
func (c *Client) submitRequest(ctx context.Context, entry request) error {
	c.pending.addCall()
	defer c.pending.endCall(ctx)
	supervisor := c.startSupervisor()
	entry.ctx = ctx
	costBytes := int64(entry.getCostBytes())
	if c.requests.capacity.Acquire(ctx, costBytes) != nil {
		return c.explainTimeout(ctx)
	}
	defer c.requests.capacity.Release(costBytes)
	for {
		id, result := c.requests.addRequest(entry)
		select {
		case refusal := <-result:
			if refusal == nil {
				return nil
			}
			if !isTransient(refusal) {
				return refusal
			}
			if err := waitForRetry(ctx, refusal); err != nil {
				return err
			}
		case <-ctx.Done():
			c.requests.removeRequest(id)
			return c.explainTimeout(ctx)
		case <-supervisor.ctx.Done():
			c.requests.removeRequest(id)
			return context.Cause(supervisor.ctx)
		}
	}
}

func (c *Client) handleReply(reply *apiv1.Reply) {
	entry := c.requests.removeRequest(reply.GetRequestId())
	if entry == nil {
		return
	}
	if entry.upload != nil && !isTransient(reply.GetRefusal()) {
		c.config.Observer.ObserveUploadResult(entry.upload.GetHeader(), entry.digest, reply.GetRefusal())
	}
	entry.result <- reply.GetRefusal()
}
