package mixes

// This file builds the records with which the studio leaves mixes, for the runner and for a home without an agent.

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func buildDepartures(reason string, specs ...*apiv1.MixSpec) *policypb.Record {
	record := &policypb.Record{}
	for _, spec := range specs {
		record.Mixes = append(record.Mixes, &policypb.MixDecision{GenesisHash: spec.GetGenesisHash(), Departure: reason})
	}
	return record
}

// BuildVeto returns the restriction of a veto, and the request that tells the coordinator.
func BuildVeto(author, studio string, spec *apiv1.MixSpec) (*policypb.Record, *apiv1.DropMembersRequest) {
	record := buildDepartures(reasonVetoed, spec)
	record.Author, record.Summary = author, "vetoed "+describeMix(spec)
	return record, &apiv1.DropMembersRequest{Mix: spec.GetNumber(), Studios: []string{studio}, Reason: reasonVetoed}
}

// BuildModelDepartures returns the restriction that leaves the mixes of a disabled model.
func BuildModelDepartures(specs []*apiv1.MixSpec) *policypb.Record {
	return buildDepartures(reasonModelDisabled, specs...)
}
