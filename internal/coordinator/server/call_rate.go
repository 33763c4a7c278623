package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// The limits of each kind of request, for one studio on one node. journal/overload.md has the measurements.
const (
	callsPerSecond = 500
	// callCostBytes is the least cost of a call.
	callCostBytes      = 2000
	costBytesPerSecond = callsPerSecond * callCostBytes
	// smallMessageCostBytes allows ten times callsPerSecond, which exceeds the heartbeats of maxCallCount sessions.
	smallMessageCostBytes = callCostBytes / 10
	// A burst of writes enters the log at once, before the other studios' uploads. A read is also charged for pauses of this process.
	writeBurstBytes, readBurstBytes = costBytesPerSecond, 4 * costBytesPerSecond
	// readTimePerCall costs as much as a call, so that a studio's reads hold the state's lock for at most 5% of the time.
	readTimePerCall = 100 * time.Microsecond
	// maxRateDelay paces a script with few concurrent calls, which then needs no retries. A refusal takes as long, so that a client that
	// ignores its retry hint costs the node little.
	maxRateDelay = overloadRetryMs * time.Millisecond
)

// callRates limits the kinds separately, so that a studio's reads, uploads or requests for mixes cannot delay its own withdrawal.
type callRates struct {
	reads, sessions                     *readRate
	commands, consentChanges, downloads *costRate
	uploads                             *uploadRate
	// smallMessages is charged for heartbeats and small chunks, which no other limit counts.
	smallMessages *rate.Limiter
}

func newCallRates() *callRates {
	return &callRates{
		reads:          &readRate{costRate: newCostRate("reads", readBurstBytes)},
		sessions:       &readRate{costRate: newCostRate("new sessions", readBurstBytes)},
		commands:       newCostRate("commands", writeBurstBytes),
		consentChanges: newCostRate("changes of its consent", writeBurstBytes),
		smallMessages:  rate.NewLimiter(costBytesPerSecond, writeBurstBytes),
		downloads:      newCostRate("downloads", readBurstBytes),
		uploads:        &uploadRate{costRate: newCostRate("uploads that add no delta to a round", writeBurstBytes)},
	}
}

// paceSmallMessage delays the reader of a stream, whose flow control then delays the client.
func (r *callRates) paceSmallMessage(ctx context.Context) {
	_ = r.smallMessages.WaitN(ctx, smallMessageCostBytes) // The caller notices the end of ctx itself.
}

// costRate is a token bucket of cost in bytes.
type costRate struct {
	limiter *rate.Limiter
	kind    string
}

func newCostRate(kind string, burstBytes int) *costRate {
	return &costRate{limiter: rate.NewLimiter(costBytesPerSecond, burstBytes), kind: kind}
}

// admitCost waits until the studio can pay costBytes, which may be 0, or refuses the request.
func (r *costRate) admitCost(ctx context.Context, costBytes int) *apiv1.Refusal {
	if r.limiter.AllowN(time.Now(), costBytes) {
		return nil
	}
	waitCtx, cancel := context.WithTimeout(ctx, maxRateDelay)
	defer cancel()
	if r.limiter.WaitN(waitCtx, costBytes) == nil {
		return nil
	}
	return r.refuseAfterDelay(waitCtx)
}

func (r *costRate) refuseAfterDelay(ctx context.Context) *apiv1.Refusal {
	_ = clock.Sleep(ctx, maxRateDelay)
	return r.newRefusal()
}

// isExceeded reports whether the studio owes more than the calls that wait in admitCost can.
func (r *costRate) isExceeded() bool {
	return r.limiter.Tokens() < -costBytesPerSecond*maxRateDelay.Seconds()
}

func (r *costRate) newRefusal() *apiv1.Refusal {
	return newOverloadRefusal("the studio has exceeded its limit for %s: %d per second, and fewer if they are large", r.kind, callsPerSecond)
}

// chargeCost makes the next requests pay for one that has been served. The cap keeps one large deposit, or one pause of this process,
// from costing more than a second.
func (r *costRate) chargeCost(costBytes int) {
	r.limiter.ReserveN(time.Now(), min(costBytes, costBytesPerSecond))
}

// uploadRate is charged for every upload, offer and skip that adds no delta to a round. The rounds limit the others.
type uploadRate struct {
	*costRate
	mutex sync.Mutex // guards creditBytes
	// creditBytes is earned by accepted deltas, because a part of a busy studio's uploads arrives after their rounds have closed.
	creditBytes int
}

func (r *uploadRate) recordResult(costBytes int, isNewDelta bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case isNewDelta:
		r.creditBytes = min(r.creditBytes+costBytes, costBytesPerSecond)
	case r.creditBytes >= costBytes:
		r.creditBytes -= costBytes
	default:
		r.chargeCost(costBytes)
	}
}

// readRate also charges the time for which a read holds the state's lock.
type readRate struct {
	*costRate
	// mutex admits one read at a time, so that each is charged before the next.
	mutex sync.Mutex
}

// admitRead calls waitLinearizable and then read, unless the studio has exceeded its rate.
func (r *readRate) admitRead(ctx context.Context, waitLinearizable func() error, read func() (lockTime time.Duration, err error)) error {
	if refusal := r.admitCost(ctx, callCostBytes); refusal != nil {
		return refusal
	}
	if err := waitLinearizable(); err != nil {
		return err
	}
	return r.runCharged(ctx, read)
}

// runCharged calls read for a request that has been admitted, unless other reads have exceeded the rate meanwhile.
func (r *readRate) runCharged(ctx context.Context, read func() (lockTime time.Duration, err error)) error {
	r.mutex.Lock()
	if r.isExceeded() {
		r.mutex.Unlock()
		return r.refuseAfterDelay(ctx)
	}
	defer r.mutex.Unlock()
	lockTime, err := read()
	r.chargeCost(int(lockTime/readTimePerCall) * callCostBytes)
	return err
}
