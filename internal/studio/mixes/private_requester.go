package mixes

// A requester uploads nothing that it has learned from a style which it does not share with the whole cohort. A built-in generator
// draws that style with its own teacher, so the mix continues on the partners' deltas.

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	reasonPrivate         = "it uploads nothing of its private style"
	reasonPrivateIsNeeded = "its style is private, and the mix cannot finish without its deltas; share the style with the partners"
)

// decidePrivateWork applies while the coordinator expects deltas of a private requester: until it has committed the withdrawal, or
// permanently if the request does not allow a private requester.
func decidePrivateWork(inputs mixInputs) decision {
	switch isAllowed := inputs.spec.GetRequest().GetAllowsPrivateRequester(); {
	case isAllowed:
	case inputs.isBuiltIn && inputs.status.GetIsCatchUp(): // The requester's head is empty.
		return decision{work: selectWork(inputs), preview: selectPreview(inputs), reason: inputs.delayReason}
	case !inputs.isBuiltIn:
		return decision{work: workKey{kind: workWithdrawal}, reason: reasonPrivateIsNeeded}
	case inputs.status.CountActiveMembers() <= apiv1.MinCohortSize:
		work := selectWork(inputs)
		if work.kind == workDelta {
			work.kind = workZeroDelta
		}
		return decision{work: work, preview: selectPreview(inputs), reason: inputs.delayReason}
	}
	return decision{preview: selectPreview(inputs), reason: reasonPrivate}
}

// deliverZeroDelta uploads a delta that depends on no pair, to a round that has no quorum without the requester.
func (m *liveMix) deliverZeroDelta(ctx context.Context, key workKey, job *scheduler.Job) error {
	defer m.runner.compute.RemoveJob(job)
	m.runner.mutex.Lock()
	shared := m.weights.GetShared()
	m.runner.mutex.Unlock()
	encoded, err := m.codec.EncodeDeltaWithFeedback(key.phase, shared, shared, nil, m.getBudgetBytes())
	if err != nil {
		return err
	}
	return m.uploadToRounds(ctx, job, &storepb.Delta{Phase: key.phase, Base: key.base, Payload: encoded.Payload})
}
