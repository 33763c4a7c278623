// Package lease hands tasks to executors in other processes, and notices when one dies or stalls.
//
// An executor's slot exists only while it waits in AcquireLease or holds a lease, and for a moment after, so there is no session to expire. A
// lease is lost when its executor disconnects, misses heartbeats for HeartbeatTimeout, or reports no progress for the
// task's timeout. The broker never retries: RunTask returns ErrLost, and its caller decides where the task runs next.
package lease

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// PollTimeout is the longest wait of AcquireLease.
	PollTimeout = 10 * time.Second
	// HeartbeatInterval is the longest wait of RenewLease.
	HeartbeatInterval = time.Second
	// HeartbeatTimeout ends a lease that is not renewed.
	HeartbeatTimeout = 10 * time.Second
	// returnTimeout keeps a worker's slot between two polls. Otherwise each result would reassign the running tasks.
	returnTimeout = 500 * time.Millisecond
	// firstHeartbeatTimeout ends the attachment of a slot whose lease has never been renewed. Its executor has probably died
	// without an open call, which is the only sign of a trainer's death.
	firstHeartbeatTimeout = 3 * HeartbeatTimeout
)

// ErrLost is the result of a task whose executor died or stalled.
var ErrLost = errors.New("the lease was lost")

// Holder identifies an executor. Queue selects the tasks that it can run.
type Holder struct{ Queue, Name string }

// Activity describes one holder.
type Activity struct {
	SlotCount int
	// IsAttached stays set in the moment between a holder's result and its next AcquireLease.
	IsAttached bool
	Tasks      *apiv1.TaskCounts
	// LatestRequest is the holder's last argument of RecordRequest, or nil.
	LatestRequest *apiv1.AcquireTaskRequest
}

type holderState struct {
	slotCount int
	// returnTimers has a timer for each of the slots that is between two calls of AcquireLease.
	returnTimers []*time.Timer
	// lastRelease is when the holder last released a slot.
	lastRelease   time.Time
	tasks         apiv1.TaskCounts
	latestRequest *apiv1.AcquireTaskRequest
}

// Broker is safe for concurrent use.
type Broker struct {
	// StartReturnTimer starts the timers of returnTimeout. It is time.AfterFunc, unless a test replaces it before any other call.
	StartReturnTimer func(time.Duration, func()) *time.Timer

	addSlots func(queue string, count int)
	shutdown <-chan struct{}

	mutex sync.Mutex // guards the fields below
	// offers holds one unbuffered channel per queue, so a task goes only to a slot that is waiting.
	offers  map[string]chan *lease
	leases  map[string]*lease
	holders map[Holder]*holderState
	// waitingCounts holds the number of calls of AcquireLease in progress, by queue.
	waitingCounts map[string]int
}

// NewBroker returns a broker that reports each change of a queue's slot count to addSlots. Closing shutdown ends all leases.
func NewBroker(addSlots func(queue string, count int), shutdown <-chan struct{}) *Broker {
	return &Broker{
		StartReturnTimer: time.AfterFunc, addSlots: addSlots, shutdown: shutdown, waitingCounts: map[string]int{},
		offers: map[string]chan *lease{}, leases: map[string]*lease{}, holders: map[Holder]*holderState{},
	}
}

// RecordRequest stores the request with which a holder is about to call AcquireLease.
func (b *Broker) RecordRequest(holder Holder, request *apiv1.AcquireTaskRequest) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.getHolderStateLocked(holder).latestRequest = request
}

// AcquireLease waits for a task of the holder's queue. It returns nil after PollTimeout, or once ctx or interrupt ends.
// If disconnected is not nil, closing it loses the lease, also before the first heartbeat.
func (b *Broker) AcquireLease(ctx context.Context, holder Holder, interrupt, disconnected <-chan struct{}) *apiv1.Lease {
	b.changeWaitingCount(holder.Queue, 1)
	defer b.changeWaitingCount(holder.Queue, -1)
	b.addSlot(holder)
	select {
	case granted := <-b.getOffers(holder.Queue):
		b.mutex.Lock()
		granted.holder, granted.disconnected, b.leases[granted.task.Lease.GetId()] = holder, disconnected, granted
		granted.grantTime = time.Now()
		b.mutex.Unlock()
		close(granted.started)
		return granted.task.Lease
	case <-time.After(PollTimeout):
	case <-interrupt:
	case <-ctx.Done():
	}
	b.removeSlot(holder, disconnected != nil && ctx.Err() == nil)
	return nil
}

// RenewLease records a heartbeat, and then waits so that it can report a cancellation or notice a disconnection at once.
func (b *Broker) RenewLease(ctx context.Context, holder Holder, request *apiv1.RenewLeaseRequest) *apiv1.RenewLeaseResponse {
	held := b.findLease(holder, request.GetLeaseId())
	if held == nil || !sendUnlessEnded(held, held.heartbeats, request.GetProgress()) {
		return &apiv1.RenewLeaseResponse{HasEnded: true}
	}
	held.isRenewed.Store(true)
	cancelled := held.ctx.Done()
	if held.isCancellationSent.Load() {
		cancelled = nil
	}
	select {
	case <-held.ended:
		return &apiv1.RenewLeaseResponse{HasEnded: true}
	case <-ctx.Done():
		sendUnlessEnded(held, held.outcomes, outcome{err: newLossError(holder, "disconnected")})
	case <-cancelled:
		held.isCancellationSent.Store(true)
	case <-time.After(HeartbeatInterval):
	}
	return &apiv1.RenewLeaseResponse{IsCancelled: held.ctx.Err() != nil, IsAwaited: held.task.IsAwaited != nil && held.task.IsAwaited()}
}

// CompleteLease ends a lease. It returns the error of Task.CheckReport, which fails the task.
func (b *Broker) CompleteLease(holder Holder, report *apiv1.CompleteTaskRequest) (err error) {
	held := b.findLease(holder, report.GetLeaseId())
	if held == nil {
		return nil
	}
	result := outcome{report: report}
	if report.GetError() != "" {
		result.err = newFailureError(holder, report.GetError())
	} else if held.task.CheckReport != nil {
		if err = held.task.CheckReport(report); err != nil {
			result.err = fmt.Errorf("%w from %w", ErrRejected, newFailureError(holder, err.Error()))
		}
	}
	sendUnlessEnded(held, held.outcomes, result)
	<-held.ended // The executor's next poll must not count as a further slot.
	return err
}

// FindTask returns the task of one of the holder's leases, or the zero value.
func (b *Broker) FindTask(holder Holder, leaseID string) Task {
	if held := b.findLease(holder, leaseID); held != nil {
		return held.task
	}
	return Task{}
}

// GetActivity returns the state of a holder, which may never have connected.
func (b *Broker) GetActivity(holder Holder) Activity {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := b.getHolderStateLocked(holder)
	liveSlotCount := state.slotCount
	for _, held := range b.leases {
		if held.holder == holder && !held.isRenewed.Load() && time.Since(held.grantTime) >= firstHeartbeatTimeout {
			liveSlotCount--
		}
	}
	return Activity{
		SlotCount: state.slotCount, Tasks: proto.CloneOf(&state.tasks), LatestRequest: state.latestRequest,
		IsAttached: liveSlotCount > 0 || time.Since(state.lastRelease) < HeartbeatInterval,
	}
}

func (b *Broker) getHolderStateLocked(holder Holder) *holderState {
	if b.holders[holder] == nil {
		b.holders[holder] = &holderState{}
	}
	return b.holders[holder]
}

// addSlot counts the slot of a call of AcquireLease, unless that slot is returning.
func (b *Broker) addSlot(holder Holder) {
	b.mutex.Lock()
	state := b.getHolderStateLocked(holder)
	for len(state.returnTimers) > 0 {
		timer := state.returnTimers[0]
		if state.returnTimers = state.returnTimers[1:]; timer.Stop() {
			b.mutex.Unlock()
			return
		}
	}
	state.slotCount++
	b.mutex.Unlock()
	b.addSlots(holder.Queue, 1)
}

// removeSlot first waits for returnTimeout if isReturning is set.
func (b *Broker) removeSlot(holder Holder, isReturning bool) {
	b.mutex.Lock()
	state := b.getHolderStateLocked(holder)
	if isReturning {
		state.returnTimers = append(state.returnTimers, b.StartReturnTimer(returnTimeout, func() { b.removeSlot(holder, false) }))
		b.mutex.Unlock()
		return
	}
	state.slotCount, state.lastRelease = state.slotCount-1, time.Now()
	b.mutex.Unlock()
	b.addSlots(holder.Queue, -1)
}

func (b *Broker) changeWaitingCount(queue string, change int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waitingCounts[queue] += change
}

func (b *Broker) hasWaitingSlot(queue string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waitingCounts[queue] > 0
}

func (b *Broker) getOffers(queue string) chan *lease {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.offers[queue] == nil {
		b.offers[queue] = make(chan *lease)
	}
	return b.offers[queue]
}

func (b *Broker) findLease(holder Holder, id string) *lease {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A trainer names its queue only in AcquireLease, so the name alone is compared.
	if held := b.leases[id]; held != nil && held.holder.Name == holder.Name {
		return held
	}
	return nil
}
