package lease

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ErrNotLeased is the result of RunTask after Task.OfferTimeout.
var ErrNotLeased = errors.New("the task was not leased")

// ErrSilent accompanies ErrLost if the executor's heartbeats have stopped.
var ErrSilent = errors.New("sent no heartbeat")

// ErrRejected marks a report that Task.CheckReport refused.
var ErrRejected = errors.New("invalid result")

// Task is one execution of a task by a remote executor.
type Task struct {
	Queue string
	// Lease is what the executor receives. RunTask sets its ID.
	Lease *apiv1.Lease
	// Input and ReserveResult serve the executor's calls of the same names. Each may be nil.
	Input         io.Reader
	ReserveResult func(context.Context) error
	// ProgressTimeout is how long the task may run without a growing completed_fraction.
	ProgressTimeout time.Duration
	// ProgressGracePeriod is the time from the lease's start in which every heartbeat counts as progress, unless the task
	// has been cancelled. It is for a task whose executor reports no completed_fraction.
	ProgressGracePeriod time.Duration
	// MaxSilence replaces HeartbeatTimeout if it is set. A lease is then lost to silence only while another executor waits,
	// because a healthy trainer can block its heartbeat thread, and losing its task gains nothing otherwise.
	MaxSilence time.Duration
	// OfferTimeout, if not nil, ends the wait for an executor. An executor that is waiting goes first.
	OfferTimeout <-chan time.Time
	// CheckWait, if not nil, is called before the wait for an executor and at each HeartbeatInterval of it. No executor
	// can take the task during a call. RunTask returns its error.
	CheckWait func() error
	// IsAwaited, if not nil, gives RenewLeaseResponse.is_awaited.
	IsAwaited func() bool
	// ReportProgress, if not nil, receives the executor's progress reports.
	ReportProgress func(*apiv1.GeneratorResult)
	// CheckReport, if not nil, validates a successful report while its executor can still be notified. It may change it.
	CheckReport func(*apiv1.CompleteTaskRequest) error
}

type outcome struct {
	report *apiv1.CompleteTaskRequest
	err    error
}

// lease connects the goroutine in RunTask, which alone decides how the lease ends, with the executor's calls.
type lease struct {
	ctx  context.Context
	task Task
	// holder, grantTime and disconnected are set before started is closed.
	holder             Holder
	grantTime          time.Time
	disconnected       <-chan struct{}
	started, ended     chan struct{}
	heartbeats         chan *apiv1.GeneratorResult
	outcomes           chan outcome
	isCancellationSent atomic.Bool
	isRenewed          atomic.Bool
}

// RunTask waits for an executor and for its report, which is nil if there was none. When ctx ends, the executor is notified
// to stop, and RunTask returns once it has, because its slot is busy until then.
func (b *Broker) RunTask(ctx context.Context, task Task) (*apiv1.CompleteTaskRequest, error) {
	// An earlier lease of the same task may still be being sent, so its message is not changed.
	task.Lease = &apiv1.Lease{
		Id: rand.Text(), Task: task.Lease.GetTask(), Draw: task.Lease.GetDraw(),
		Tensors: task.Lease.GetTensors(), TrainableTensors: task.Lease.GetTrainableTensors(),
		BaseVersion: task.Lease.GetBaseVersion(), Preparation: task.Lease.GetPreparation(),
	}
	offered := &lease{
		ctx: ctx, task: task, started: make(chan struct{}), ended: make(chan struct{}),
		heartbeats: make(chan *apiv1.GeneratorResult), outcomes: make(chan outcome),
	}
	if err := b.offerLease(offered); err != nil {
		return nil, err
	}
	<-offered.started
	result := offered.waitForOutcome(b)
	b.endLease(offered, result)
	if ctx.Err() != nil {
		result.err = ctx.Err()
	}
	return result.report, result.err
}

func (b *Broker) offerLease(offered *lease) error {
	offers := b.getOffers(offered.task.Queue)
	for {
		var nextCheck <-chan time.Time
		if offered.task.CheckWait != nil {
			if err := offered.task.CheckWait(); err != nil {
				return err
			}
			nextCheck = time.After(HeartbeatInterval)
		}
		select {
		case offers <- offered:
			return nil
		default:
		}
		select {
		case offers <- offered:
			return nil
		case <-nextCheck:
		case <-offered.task.OfferTimeout:
			return ErrNotLeased
		case <-offered.ctx.Done():
			return offered.ctx.Err()
		}
	}
}

func (l *lease) waitForOutcome(broker *Broker) outcome {
	maxSilence := cmp.Or(l.task.MaxSilence, HeartbeatTimeout)
	heartbeatTimer, progressTimer := time.NewTimer(maxSilence), time.NewTimer(l.task.ProgressTimeout)
	completedFraction, startTime := 0.0, time.Now()
	for {
		select {
		case progress := <-l.heartbeats:
			heartbeatTimer.Reset(maxSilence)
			if fraction := progress.GetCompletedFraction(); fraction > completedFraction && fraction <= 1 {
				completedFraction = fraction
				progressTimer.Reset(l.task.ProgressTimeout)
			} else if time.Since(startTime) < l.task.ProgressGracePeriod && l.ctx.Err() == nil {
				progressTimer.Reset(l.task.ProgressTimeout)
			}
			if progress != nil && l.task.ReportProgress != nil {
				l.task.ReportProgress(progress)
			}
		case result := <-l.outcomes:
			return result
		case <-l.disconnected:
			return outcome{err: newLossError(l.holder, "disconnected")}
		case <-heartbeatTimer.C:
			if l.task.MaxSilence != 0 && !broker.hasWaitingSlot(l.task.Queue) {
				heartbeatTimer.Reset(HeartbeatInterval)
				continue
			}
			return outcome{err: fmt.Errorf("%w: %s %w for %s", ErrLost, l.holder.Name, ErrSilent, maxSilence)}
		case <-progressTimer.C:
			return outcome{err: newLossError(l.holder, fmt.Sprintf("reported no progress for %s", l.task.ProgressTimeout))}
		case <-broker.shutdown:
			return outcome{err: context.Canceled}
		}
	}
}

func (b *Broker) endLease(held *lease, result outcome) {
	b.mutex.Lock()
	delete(b.leases, held.task.Lease.GetId())
	switch tasks := &b.getHolderStateLocked(held.holder).tasks; {
	case errors.Is(result.err, ErrLost):
		tasks.LostCount++
	case result.err == nil:
		tasks.CompletedCount++
		tasks.CpuSeconds += GetCPUTime(result.report).Seconds()
	case held.ctx.Err() == nil:
		tasks.FailedCount++
	}
	b.mutex.Unlock()
	b.removeSlot(held.holder, held.disconnected != nil && result.err == nil)
	close(held.ended)
}

func sendUnlessEnded[T any](held *lease, channel chan<- T, value T) (isSent bool) {
	select {
	case channel <- value:
		return true
	case <-held.ended:
		return false
	}
}

func newLossError(holder Holder, reason string) error {
	return fmt.Errorf("%w: %s %s", ErrLost, holder.Name, reason)
}

func newFailureError(holder Holder, reason string) error {
	return fmt.Errorf("%s: %.500s", holder.Name, reason)
}

// GetCPUTime returns the CPU time that a report states, or 0 if it is nil or implausible.
func GetCPUTime(report *apiv1.CompleteTaskRequest) time.Duration {
	const maxCPUSeconds = 1e9
	if seconds := report.GetCpuSeconds(); seconds > 0 && seconds < maxCPUSeconds {
		return time.Duration(seconds * float64(time.Second))
	}
	return 0
}
