package replica

import (
	"context"
	"fmt"
	"io"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// submission is a request on its way to the core.
type submission struct {
	request *protocol.Request
	start   func(*protocol.Core, *protocol.Request)
}

func countRequestBytes(request *protocol.Request) int64 {
	return int64(len(request.Command)) + requestOverheadBytes
}

func checkCommandSize(command []byte) error {
	if len(command) > MaxCommandBytes {
		return fmt.Errorf("command has %d bytes, the limit is %d", len(command), MaxCommandBytes)
	}
	return nil
}

// Propose replicates command from any node. It returns the local Apply result once the command is durable on a
// majority and applied here, and waits while too many bytes are in flight. The caller must not modify command
// afterwards. The command is applied once, or twice if a snapshot hid the first application from this node, and never
// after a successful return. After an error it may or may not be applied.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	if err := checkCommandSize(command); err != nil {
		return nil, err
	}
	return n.waitForResult(ctx, submission{request: &protocol.Request{Command: command}, start: (*protocol.Core).Propose})
}

// ProposeAsync is Propose with a callback. It returns ErrOverloaded instead of waiting. If it returns nil, onDone is
// called exactly once, on the node's event loop, and must not block. Concurrent proposals apply in any order.
func (n *Node) ProposeAsync(command []byte, onDone func(result any, err error)) error {
	if err := checkCommandSize(command); err != nil {
		return err
	}
	request := &protocol.Request{Command: command, OnDone: onDone}
	if !n.inflightBytes.TryAcquire(countRequestBytes(request)) {
		return ErrOverloaded
	}
	return n.submitRequest(submission{request: request, start: (*protocol.Core).Propose})
}

// WaitLinearizable returns once this node has applied everything that was committed before the call.
func (n *Node) WaitLinearizable(ctx context.Context) error {
	return n.runRequest(ctx, (*protocol.Core).Read)
}

// AddMember admits a node, which then joins with an empty data directory. For an existing member it sets the addresses.
// It returns ErrMembershipChanged unless Status.MembershipIndex is baseIndex. A baseIndex of 0 means the present one.
func (n *Node) AddMember(ctx context.Context, peer Peer, baseIndex uint64) error {
	return n.runOperation(ctx, func(core *protocol.Core, request *protocol.Request) { core.AddMember(request, peer, baseIndex) })
}

// RemoveMember removes the named node, unless the remaining voters would lack a healthy majority. baseIndex is as for
// AddMember.
func (n *Node) RemoveMember(ctx context.Context, name string, baseIndex uint64) error {
	return n.runOperation(ctx, func(core *protocol.Core, request *protocol.Request) {
		core.RemoveMember(request, name, baseIndex)
	})
}

// CheckRecovery returns an error if SealRecovery would refuse plan, or if the cluster may not need it.
func (n *Node) CheckRecovery(ctx context.Context, plan RecoveryPlan) error {
	return n.callCore(ctx, func(core *protocol.Core) error { return core.CheckRecovery(plan) })
}

// SealRecovery is the first step of an administrator's recovery. It returns once the seal is durable. If isLogChanged, the
// plan must not be started.
func (n *Node) SealRecovery(ctx context.Context, plan RecoveryPlan) (isLogChanged bool, err error) {
	result, err := n.waitForResult(ctx, submission{
		request: &protocol.Request{}, start: func(core *protocol.Core, request *protocol.Request) { core.SealRecovery(request, plan) },
	})
	return result == true, err
}

// StartRecovery is the second step, on the plan's Source. Every survivor with data must be sealed.
func (n *Node) StartRecovery(ctx context.Context, plan RecoveryPlan) error {
	return n.callCore(ctx, func(core *protocol.Core) error { return core.StartRecovery(plan) })
}

// HandlePin stops this node from serving if it lacks a generation that the named node has announced to a client.
func (n *Node) HandlePin(ctx context.Context, pinned protocol.Generation, signerName string) error {
	return n.callCore(ctx, func(core *protocol.Core) error {
		core.HandlePin(pinned, signerName)
		return nil
	})
}

// HandleTestimony counts studio as a witness of this node's restart, unless it has pinned a later generation.
func (n *Node) HandleTestimony(ctx context.Context, studio, key string, pinned protocol.Generation, nonce uint64) error {
	return n.callCore(ctx, func(core *protocol.Core) error {
		core.HandleTestimony(studio, key, pinned, nonce)
		return nil
	})
}

// WaitForAllMembers returns on the leader once every member has stored that the applied entries are committed.
func (n *Node) WaitForAllMembers(ctx context.Context) error {
	return n.runRequest(ctx, (*protocol.Core).WaitForAllMembers)
}

// callCore runs call on the event loop.
func (n *Node) callCore(ctx context.Context, call func(*protocol.Core) error) error {
	return n.runRequest(ctx, func(core *protocol.Core, request *protocol.Request) { core.CompleteRequest(request, call(core)) })
}

// TransferLeadership makes the named node the leader. On the leader, an empty name selects the most current follower.
func (n *Node) TransferLeadership(ctx context.Context, name string) error {
	return n.runOperation(ctx, func(core *protocol.Core, request *protocol.Request) { core.TransferLeadership(request, name) })
}

// WriteBackup streams a checksummed copy of the state that includes everything committed before the call.
func (n *Node) WriteBackup(ctx context.Context, writer io.Writer) error {
	current := n.driver.Load()
	if err := n.WaitLinearizable(ctx); err != nil {
		return err
	}
	disk := current.disk.Load()
	if disk == nil || current != n.driver.Load() {
		return ErrOutcomeUnknown
	}
	return disk.WriteBackup(cancellableWriter{ctx: ctx, stopped: current.stopped, writer: writer}, n.config.ResolvePeer)
}

// cancellableWriter fails once its context or its driver has ended.
type cancellableWriter struct {
	ctx     context.Context
	stopped <-chan struct{}
	writer  io.Writer
}

func (w cancellableWriter) Write(data []byte) (int, error) {
	select {
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	case <-w.stopped:
		return 0, ErrStopped
	default:
		return w.writer.Write(data)
	}
}

// runOperation runs an administrative request against the current membership.
func (n *Node) runOperation(ctx context.Context, start func(*protocol.Core, *protocol.Request)) error {
	if err := n.WaitLinearizable(ctx); err != nil {
		return err
	}
	return n.runRequest(ctx, start)
}

func (n *Node) runRequest(ctx context.Context, start func(*protocol.Core, *protocol.Request)) error {
	_, err := n.waitForResult(ctx, submission{request: &protocol.Request{}, start: start})
	return err
}

func (n *Node) waitForResult(ctx context.Context, pending submission) (any, error) {
	if err := n.inflightBytes.Acquire(ctx, countRequestBytes(pending.request)); err != nil {
		return nil, err
	}
	done := make(chan protocol.Completion, 1)
	pending.request.OnDone = func(result any, err error) { done <- protocol.Completion{Result: result, Err: err} }
	if err := n.submitRequest(pending); err != nil {
		return nil, err
	}
	select {
	case completion := <-done:
		return completion.Result, completion.Err
	case <-ctx.Done():
		pending.request.IsCancelled.Store(true)
		return nil, ctx.Err()
	}
}

// submitRequest queues a request whose bytes the caller has acquired.
func (n *Node) submitRequest(pending submission) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isStopped {
		n.inflightBytes.Release(countRequestBytes(pending.request))
		return ErrStopped
	}
	if n.submissions = append(n.submissions, pending); len(n.submissions) == 1 {
		select {
		case n.submitted <- struct{}{}:
		default:
		}
	}
	return nil
}

// takeSubmissions empties the queue. It reuses the slice that it returned last, which the caller passes back.
func (n *Node) takeSubmissions(previous []submission) []submission {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	taken := n.submissions
	n.submissions = previous[:0]
	return taken
}

func (n *Node) completeRequest(completion protocol.Completion) {
	n.inflightBytes.Release(countRequestBytes(completion.Request))
	completion.Request.OnDone(completion.Result, completion.Err)
}
