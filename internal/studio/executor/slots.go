package executor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/model/training"
)

// MaxSlotCount bounds the slots of one process.
const MaxSlotCount = 1024

// Slots runs the tasks of a worker, and lends them the slots that have no task. It is safe for concurrent use.
type Slots struct {
	run Runner

	mutex sync.Mutex // guards the fields below
	// idleCount is negative from the start of a task until a helper has returned its slot.
	idleCount int
	// released is closed and replaced when idleCount grows.
	released chan struct{}
}

// NewSlots returns count slots whose work runs in run.
func NewSlots(count int, run Runner) *Slots {
	return &Slots{run: run, idleCount: count, released: make(chan struct{})}
}

// RunTask runs work at once. The caller bounds the calls by the number of slots. If hasHelpers is set, work may borrow idle slots, and
// must return them within milliseconds. The CPU time includes those.
func (s *Slots) RunTask(ctx context.Context, hasHelpers bool, work Work) (time.Duration, error) {
	s.changeIdleCount(-1, func(int) bool { return true })
	defer s.changeIdleCount(1, func(int) bool { return true })
	var helperCPUTime atomic.Int64
	if hasHelpers {
		helpers := make(chan struct{}, training.MaxThreadCount-1)
		ctx = training.WithSlotLender(ctx, func(ctx context.Context, cancelWait <-chan struct{}, work func(context.Context, func() bool)) {
			select {
			case helpers <- struct{}{}:
				helperCPUTime.Add(int64(s.lendSlot(ctx, cancelWait, work)))
				<-helpers
			case <-cancelWait:
			}
		})
	}
	cpuTime, err := s.run(ctx, work)
	return cpuTime + time.Duration(helperCPUTime.Load()), err
}

func (s *Slots) lendSlot(ctx context.Context, cancelWait <-chan struct{}, work func(context.Context, func() bool)) time.Duration {
	for {
		isAcquired, released := s.changeIdleCount(-1, func(idleCount int) bool { return idleCount > 0 })
		if isAcquired {
			break
		}
		select {
		case <-released:
		case <-cancelWait:
			return 0
		case <-ctx.Done():
			return 0
		}
	}
	isReturned := false
	defer s.changeIdleCount(1, func(int) bool { return !isReturned })
	cpuTime, _ := s.run(training.WithYield(ctx, ctx.Err), func(ctx context.Context) error {
		work(ctx, func() bool {
			isReturned, _ = s.changeIdleCount(1, func(idleCount int) bool { return idleCount < 0 })
			return isReturned
		})
		return nil
	})
	return cpuTime
}

// changeIdleCount adds change if isAllowed, and returns a channel that the next release closes.
func (s *Slots) changeIdleCount(change int, isAllowed func(idleCount int) bool) (isChanged bool, released <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isChanged = isAllowed(s.idleCount); isChanged {
		if s.idleCount += change; change > 0 {
			close(s.released)
			s.released = make(chan struct{})
		}
	}
	return isChanged, s.released
}
