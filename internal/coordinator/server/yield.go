package server

import (
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

const (
	minReadSlice = 100 * time.Microsecond
	// A read may hold the lock for this fraction of the time that it has waited for it. A busy Apply would otherwise starve it.
	readSliceDivisor = 8
)

// yieldingStore is the state.LockHolder of one ViewYielding.
type yieldingStore struct {
	kv.Reader
	owner     *StateMachine
	machine   *state.Machine
	startTime time.Time // of the current slice
	slice     time.Duration
	// lockTime is the sum of the slices that have ended.
	lockTime time.Duration
}

func (s *yieldingStore) acquireLock() {
	requestTime := time.Now()
	s.owner.mutex.RLock()
	s.startTime = time.Now()
	s.slice = max(minReadSlice, s.startTime.Sub(requestTime)/readSliceDivisor)
}

func (s *yieldingStore) releaseLock() {
	s.lockTime += time.Since(s.startTime)
	s.owner.mutex.RUnlock()
}

func (s *yieldingStore) YieldLock() error {
	if time.Since(s.startTime) < s.slice {
		return nil
	}
	return s.runUnlocked(func() error { return nil })
}

// runUnlocked releases the lock during read, which may use the store but not the machine.
func (s *yieldingStore) runUnlocked(read func() error) (err error) {
	s.releaseLock()
	defer func() {
		if s.acquireLock(); s.owner.machine != s.machine {
			err = newReloadError()
		}
	}()
	return read()
}

// ViewYielding is View for a read of any length. Apply can run wherever read calls state.YieldLock, so the items of a listing are from
// successive states.
func (m *StateMachine) ViewYielding(read func(*state.Machine, kv.Reader) error) error {
	_, err := m.measureView(read)
	return err
}

// measureView is ViewYielding that returns for how long it has held the lock.
func (m *StateMachine) measureView(read func(*state.Machine, kv.Reader) error) (lockTime time.Duration, err error) {
	store := &yieldingStore{owner: m}
	store.acquireLock()
	defer func() {
		store.releaseLock()
		lockTime = store.lockTime
	}()
	if store.machine, store.Reader = m.machine, m.store; m.machine == nil {
		return 0, errNotLoaded
	}
	return 0, read(m.machine, store)
}
