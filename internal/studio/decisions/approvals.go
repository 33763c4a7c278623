package decisions

// A widening takes two round trips, and only one runs at a time. So the approvals of mixes that arrive meanwhile share the next one.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// maxApprovalCount bounds the approvals in one record.
const maxApprovalCount = 64

// Approval is an owner's decision for one mix.
type Approval struct {
	Author string
	// Subject names the mix in the history.
	Subject     string
	GenesisHash []byte
}

// pendingApproval is a call of ApproveMix.
type pendingApproval struct {
	Approval
	ctx context.Context
	// initial is the policy at its arrival.
	initial *policy.Policy
	// wasSent is set once a widening has it, and isCommitted once that has succeeded. approvalQueue.mutex guards them.
	wasSent, isCommitted bool
}

type approvalQueue struct {
	// slot admits one call at a time to Widen.
	slot    *semaphore.Weighted
	mutex   sync.Mutex // guards pending
	pending []*pendingApproval
}

// ApproveMix is Widen for an approval. Concurrent approvals of one author can share a record.
func (l *Log) ApproveMix(ctx context.Context, approval Approval) (err error) {
	ctx, cancel := context.WithTimeout(ctx, ConfirmationTimeout)
	defer cancel()
	queue, own := &l.approvals, &pendingApproval{Approval: approval, ctx: ctx, initial: l.GetPolicy()}
	queue.mutex.Lock()
	queue.pending = append(queue.pending, own)
	queue.mutex.Unlock()
	if err = policy.ErrOffline; queue.slot.Acquire(ctx, 1) == nil {
		err = l.commitApprovals(own)
		queue.slot.Release(1)
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.pending = slices.DeleteFunc(queue.pending, func(other *pendingApproval) bool { return other == own })
	switch {
	case own.isCommitted:
		return nil
	case own.wasSent && err != nil && !errors.Is(err, ErrOutcomeUnknown): // Another call's widening may still apply.
		return ErrOutcomeUnknown
	}
	return err
}

// commitApprovals requires the slot. If the widening fails, each other call makes its own attempt.
func (l *Log) commitApprovals(own *pendingApproval) error {
	queue := &l.approvals
	queue.mutex.Lock()
	isCommitted := own.isCommitted
	queue.mutex.Unlock()
	if isCommitted {
		return nil
	}
	var others []*pendingApproval
	err := l.Widen(own.ctx, func(current *policy.Policy) (*policypb.Record, error) {
		if err := checkWideningGuard(own.ctx, own.initial, current); err != nil {
			return nil, err
		}
		others = queue.selectOthers(own, current)
		record, subjects := &policypb.Record{Author: own.Author}, []string{}
		for _, approval := range append([]*pendingApproval{own}, others...) {
			record.Mixes = append(record.Mixes, &policypb.MixDecision{GenesisHash: approval.GenesisHash, IsApproved: true})
			subjects = append(subjects, approval.Subject)
		}
		record.Summary = "approved " + strings.Join(subjects, ", ")
		return record, nil
	})
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if own.isCommitted = err == nil; own.isCommitted {
		for _, other := range others {
			other.isCommitted = true
		}
	}
	return err
}

// selectOthers returns the waiting approvals that the widening of own may include, and marks them as sent.
func (q *approvalQueue) selectOthers(own *pendingApproval, current *policy.Policy) (others []*pendingApproval) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, other := range q.pending {
		if other != own && !other.isCommitted && other.Author == own.Author && len(others) < maxApprovalCount-1 &&
			cmp.Or(other.ctx.Err(), checkWideningGuard(other.ctx, other.initial, current)) == nil {
			other.wasSent, others = true, append(others, other)
		}
	}
	return others
}
