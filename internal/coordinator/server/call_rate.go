package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// The limits of one studio's unary calls on one node. journal/overload.md has the measurements.
const (
	callsPerSecond = 500
	callBurstCount = 2000
	// readTimePerCall counts as one more call, so that a studio's reads hold the state's lock for at most 5% of the time.
	readTimePerCall = 100 * time.Microsecond
)

// callRates limits reads and commands separately, so that a studio's reads cannot delay its own withdrawal.
type callRates struct {
	reads, commands *rate.Limiter
	// readMutex admits one read at a time, so that Apply waits for at most one, and each read is charged before the next.
	readMutex sync.Mutex
}

func newCallRates() *callRates {
	return &callRates{reads: rate.NewLimiter(callsPerSecond, callBurstCount), commands: rate.NewLimiter(callsPerSecond, callBurstCount)}
}

func newRateRefusal(kind string) *apiv1.Refusal {
	return newOverloadRefusal("the studio has exceeded its limit of %d %s per second", callsPerSecond, kind)
}

// admitCommand paces a script with few concurrent calls, which then needs no retries.
func (r *callRates) admitCommand(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, overloadRetryMs*time.Millisecond)
	defer cancel()
	if r.commands.Wait(ctx) != nil {
		return newRateRefusal("commands")
	}
	return nil
}

// admitRead calls waitLinearizable and then fillResponse, unless the studio has exceeded its rate of reads.
func (r *callRates) admitRead(waitLinearizable, fillResponse func() error) error {
	if !r.reads.Allow() {
		return newRateRefusal("reads")
	}
	if err := waitLinearizable(); err != nil {
		return err
	}
	r.readMutex.Lock()
	defer r.readMutex.Unlock()
	if r.reads.Tokens() < 0 {
		return newRateRefusal("reads")
	}
	startTime := time.Now()
	err := fillResponse()
	// The cap keeps one pause of this process from using the whole burst.
	r.reads.ReserveN(time.Now(), min(int(time.Since(startTime)/readTimePerCall), callsPerSecond))
	return err
}
