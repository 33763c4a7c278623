package training

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// MaxTeamSize is the number of threads beyond which a training step gets no faster.
	MaxTeamSize = 4
	// spinCount polls for about 100 µs, which is what it costs to wake a thread. A step's sections follow each other within that time.
	spinCount = 100_000
	// idleCheckInterval is how soon a helper returns a needed slot while no section runs.
	idleCheckInterval = 20 * time.Millisecond
)

// Team runs parallel sections of about a millisecond, on helpers that keep their slots between the sections. Only one goroutine may call
// its methods, and it should not call RunParallel before Stop.
type Team struct {
	helpers     *helperGroup
	maxSize     int32
	helperCount atomic.Int32
	current     atomic.Pointer[section]
	// wakeups holds a value for each helper that should look for a section.
	wakeups chan struct{}
}

// section is one call of Team.Run.
type section struct {
	count                     int32
	process                   func(index int)
	nextIndex, completedCount atomic.Int32
	completed                 chan struct{}
	panicValue                atomic.Pointer[any]
}

// StartTeam borrows up to maxSize - 1 slots, whenever they are available, until Stop. maxSize is from 2 to MaxTeamSize.
func StartTeam(ctx context.Context, maxSize int32) *Team {
	t := &Team{helpers: newHelperGroup(ctx), maxSize: maxSize, wakeups: make(chan struct{}, MaxTeamSize)}
	t.current.Store(&section{})
	t.helpers.work = t.runHelper
	t.helpers.requestHelper()
	return t
}

// Stop returns the borrowed slots. Its error is that of Yield.
func (t *Team) Stop() error { return t.helpers.waitForHelpers() }

func (t *Team) runHelper(_ context.Context, isSlotNeeded func() bool) {
	helperCount := t.helperCount.Add(1)
	defer t.helperCount.Add(-1)
	if helperCount >= t.maxSize { // It has replaced a helper together with another one.
		return
	} else if helperCount < t.maxSize-1 {
		t.helpers.requestHelper()
	}
	ticker := time.NewTicker(idleCheckInterval)
	defer ticker.Stop()
	for !isSlotNeeded() {
		joined := t.current.Load()
		if joined.processIndexes(); spinUntil(func() bool { return t.current.Load() != joined }) {
			continue
		}
		select {
		case <-t.wakeups:
		case <-ticker.C:
		case <-t.helpers.isEnding:
			return
		}
	}
	t.helpers.requestHelper()
}

func spinUntil(isDone func() bool) bool {
	for range spinCount {
		if isDone() {
			return true
		}
	}
	return false
}

// Run calls process once for each index below count, which is positive. The result must not depend on the number of threads.
func (t *Team) Run(count int, process func(index int)) {
	started := &section{count: int32(count), process: process, completed: make(chan struct{})}
	t.current.Store(started)
	for len(t.wakeups) < min(int(t.helperCount.Load()), MaxTeamSize) {
		t.wakeups <- struct{}{}
	}
	if started.processIndexes(); !spinUntil(func() bool { return started.completedCount.Load() == started.count }) {
		<-started.completed
	}
	if value := started.panicValue.Load(); value != nil {
		panic(*value)
	}
}

func (s *section) processIndexes() {
	for index := s.nextIndex.Add(1) - 1; index < s.count; index = s.nextIndex.Add(1) - 1 {
		s.processIndex(int(index))
	}
}

func (s *section) processIndex(index int) {
	defer func() {
		if value := recover(); value != nil {
			s.panicValue.Store(&value)
		}
		if s.completedCount.Add(1) == s.count {
			close(s.completed)
		}
	}()
	s.process(index)
}
