package executor

import (
	"context"
	"sync"
)

// MaxSlotCount bounds the slots of one process.
const MaxSlotCount = 1024

// Slots is a semaphore whose size can change. It is safe for concurrent use.
type Slots struct {
	// free holds one element for each slot that is not in use.
	free chan struct{}

	mutex sync.Mutex // guards the fields below
	count int
	// excessCount is the number of slots in use that SetCount has removed.
	excessCount int
}

// NewSlots returns no slots. SetCount adds them.
func NewSlots() *Slots { return &Slots{free: make(chan struct{}, MaxSlotCount)} }

// SetCount changes the number of slots and returns the difference. A removed slot that is in use ends with its release.
func (s *Slots) SetCount(count int) (change int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change = count - s.count
	for ; s.count < count; s.count++ {
		s.addFreeSlot()
	}
	for ; s.count > count; s.count-- {
		if !s.TryAcquire() {
			s.excessCount++
		}
	}
	return change
}

// GetFreeChannel returns a channel from which one receive acquires a slot.
func (s *Slots) GetFreeChannel() <-chan struct{} { return s.free }

// TryAcquire acquires a slot if one is free.
func (s *Slots) TryAcquire() bool {
	select {
	case <-s.free:
		return true
	default:
		return false
	}
}

// Acquire waits for a slot.
func (s *Slots) Acquire(ctx context.Context) error {
	select {
	case <-s.free:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Release returns an acquired slot.
func (s *Slots) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addFreeSlot()
}

func (s *Slots) addFreeSlot() {
	if s.excessCount > 0 {
		s.excessCount--
	} else {
		s.free <- struct{}{}
	}
}
