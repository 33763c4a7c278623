package mixes

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestWaitForAKeyIsAProblemOnlyInAMixWithoutAPauseReason(t *testing.T) {
	status := &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{}, {}}}
	for featureLevel, expectedSource := range map[uint32]string{0: "mix/7", 2: ""} {
		spec := &apiv1.MixSpec{Number: 7, FeatureLevel: featureLevel}
		mix := &liveMix{spec: spec, memberIndex: 1, record: &storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: status}}}
		mix.updateProblemLocked(mixInputs{spec: spec, status: status, memberIndex: 1, blockingReason: ReasonKeyChanged})
		require.Equal(t, expectedSource, mix.problem.Source)
	}
}
