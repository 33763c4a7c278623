package mixes

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestNewGeneratorTakesNoRevisionFromItsPredecessor(t *testing.T) {
	record := &storepb.MixRecord{
		Mix: &apiv1.Mix{
			Spec:   &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 1}, {Studio: "b", WeightPpm: 1}}}},
			Status: &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{}, {StyleRevision: 2}}},
		},
		Generator: &apiv1.GeneratorInfo{Styles: []*apiv1.GeneratorStyle{{Studio: "a"}, {Studio: "b", Revision: 1}}},
	}
	require.EqualValues(t, 2, listGeneratorStyles(record)[1].GetRevision())
	require.EqualValues(t, 1, ListStyles(record)[1].GetRevision())
}
