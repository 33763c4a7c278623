package policy

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// findFirstSteps returns the IDs of the restrictions that only preceded a widening. A change of a style's sharing first restricts the
// consent to the stated one, and then widens it to that. Once both have applied, they are one decision.
func findFirstSteps(applied []*policypb.Record) map[uint64]bool {
	isFirstStep, latestByStyle := map[uint64]bool{}, map[string]*policypb.Record{}
	for _, record := range applied {
		for _, stated := range record.GetSharing() {
			previous := latestByStyle[stated.GetStyle()]
			latestByStyle[stated.GetStyle()] = record
			if record.GetKind() != policypb.Kind_KIND_WIDENING || previous.GetKind() != policypb.Kind_KIND_RESTRICTION ||
				previous.GetAuthor() != record.GetAuthor() || len(previous.GetSharing()) != 1 {
				continue
			}
			restricted := ExtractStyle(previous.GetSharing()[0].GetSharing(), "")
			if restricted.GetTerms() == nil { // The change has kept the present terms.
				restricted.Terms = stated.GetSharing().GetTerms()
			}
			isFirstStep[previous.GetId()] = isEqualSharing(restricted, stated.GetSharing())
		}
	}
	return isFirstStep
}

// ListDecisions returns the records that have a summary, as the owner sees them.
func (p *Policy) ListDecisions(request *apiv1.ListDecisionsRequest) *apiv1.ListDecisionsResponse {
	states := make(map[uint64]apiv1.DecisionState, len(p.applied))
	for _, record := range p.applied {
		states[record.GetId()] = apiv1.DecisionState_DECISION_STATE_APPLIED
	}
	for _, record := range p.uncommitted {
		states[record.GetId()] = apiv1.DecisionState_DECISION_STATE_UNCONFIRMED
	}
	isFirstStep := findFirstSteps(p.applied)
	listed := selectRecords(p.Records, func(record *policypb.Record) bool {
		return record.GetSummary() != "" && !isFirstStep[record.GetId()] && record.GetUnixMs() >= request.GetSinceUnixMs()
	})
	if limit := int(request.GetLimit()); limit > 0 {
		listed = listed[max(0, len(listed)-limit):]
	}
	response := &apiv1.ListDecisionsResponse{IsIncomplete: p.Point.GetLog().GetOmittedCount() > 0 || slices.ContainsFunc(p.orderedIDs, p.LacksRecord)}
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
