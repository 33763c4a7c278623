package nn

import (
	"slices"
	"sync"
	"time"
)

// tapeIdleTimeout is the time for which the pool keeps an unused tape at least. It frees it after twice that at most.
const tapeIdleTimeout = 5 * time.Second

// tapePool replaces a sync.Pool, which keeps a tape for each processor that a thread has run on and loses them in collections. A tape that
// draws 256 pixels has 35 MB, and a one-time training allocated hundreds. journal/onboarding-on-workers.md has the measurements.
type tapePool struct {
	mutex sync.Mutex // guards the fields below
	// free ends with the tape that was released last. Its first idleCount tapes have been free since the last trim.
	free            []*Tape
	idleCount       int
	isTrimScheduled bool
}

var sharedTapes tapePool

// AcquireTape returns a tape that is reset for inference without approximation. Pass it to ReleaseTape afterwards.
func AcquireTape() *Tape { return sharedTapes.acquireTape() }

// ReleaseTape lets a later AcquireTape reuse the memory of tape.
func ReleaseTape(tape *Tape) { sharedTapes.releaseTape(tape) }

func (p *tapePool) acquireTape() *Tape {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 {
		return &Tape{isInference: true}
	}
	last := len(p.free) - 1
	tape := p.free[last]
	p.free, p.idleCount = slices.Delete(p.free, last, last+1), min(p.idleCount, last)
	tape.AllowsApproximation = false
	tape.ResetForInference()
	return tape
}

func (p *tapePool) releaseTape(tape *Tape) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.free = append(p.free, tape); !p.isTrimScheduled {
		p.isTrimScheduled = true
		time.AfterFunc(tapeIdleTimeout, p.trimTapes)
	}
}

func (p *tapePool) trimTapes() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = slices.Delete(p.free, 0, p.idleCount)
	if p.idleCount, p.isTrimScheduled = len(p.free), len(p.free) > 0; p.isTrimScheduled {
		time.AfterFunc(tapeIdleTimeout, p.trimTapes)
	}
}
