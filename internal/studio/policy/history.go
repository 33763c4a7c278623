package policy

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// ListDecisions returns the records that have a summary, as the owner sees them.
func (p *Policy) ListDecisions(request *apiv1.ListDecisionsRequest) *apiv1.ListDecisionsResponse {
	states := make(map[uint64]apiv1.DecisionState, len(p.applied))
	for _, record := range p.applied {
		states[record.GetId()] = apiv1.DecisionState_DECISION_STATE_APPLIED
	}
	for _, record := range p.uncommitted {
		states[record.GetId()] = apiv1.DecisionState_DECISION_STATE_UNCONFIRMED
	}
	listed := selectRecords(p.Records, func(record *policypb.Record) bool {
		return record.GetSummary() != "" && record.GetUnixMs() >= request.GetSinceUnixMs()
	})
	if limit := int(request.GetLimit()); limit > 0 {
		listed = listed[max(0, len(listed)-limit):]
	}
	isMissing := func(id uint64) bool { return p.Records[id] == nil }
	response := &apiv1.ListDecisionsResponse{IsIncomplete: p.Point.GetLog().GetOmittedCount() > 0 || slices.ContainsFunc(p.orderedIDs, isMissing)}
	for _, record := range listed {
		state, isApplied := states[record.GetId()]
		if !isApplied {
			state = apiv1.DecisionState_DECISION_STATE_NOT_APPLIED
		}
		response.Decisions = append(response.Decisions,
			&apiv1.OwnerDecision{UnixMs: record.GetUnixMs(), Author: record.GetAuthor(), Summary: record.GetSummary(), State: state})
	}
	return response
}
