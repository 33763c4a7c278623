package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestGeneratorFromAfterADropSupersedesOneFromBeforeIt(t *testing.T) {
	styles := []*apiv1.GeneratorStyle{{Studio: "a"}, {Studio: "b"}, {Studio: "c"}}
	earlier := &storepb.MixRecord{Generator: &apiv1.GeneratorInfo{Styles: styles}}
	later := &storepb.MixRecord{Generator: &apiv1.GeneratorInfo{Styles: styles[:2]}}
	require.True(t, isGeneratorSuperseded(earlier, later))
	require.False(t, isGeneratorSuperseded(later, earlier))
}

func TestReportedCancellationBeatsARebuiltOneOfItsVersion(t *testing.T) {
	newRecord := func(endedUnixMs int64) *storepb.MixRecord {
		return &storepb.MixRecord{Mix: &apiv1.Mix{Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_CANCELLED, EndedUnixMs: endedUnixMs}}}
	}
	reported, rebuilt := newRecord(1), newRecord(2)
	require.True(t, isStatusSuperseded(rebuilt, reported))
	require.False(t, isStatusSuperseded(reported, rebuilt))
}

func TestOriginalReplacesARetrainedGeneratorOfEqualRevisions(t *testing.T) {
	newRecord := func(state apiv1.MixState, revision uint64) *storepb.MixRecord {
		spec := &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}}
		return &storepb.MixRecord{
			Mix:       &apiv1.Mix{Spec: spec, Status: &apiv1.MixStatus{State: state}},
			Generator: &apiv1.GeneratorInfo{Styles: []*apiv1.GeneratorStyle{{Studio: "a", Revision: revision}, {Studio: "b"}}},
		}
	}
	complete, live := apiv1.MixState_MIX_STATE_COMPLETE, apiv1.MixState_MIX_STATE_WAITING
	require.True(t, isRetrainedGenerator(newRecord(complete, 1), newRecord(live, 1)))
	require.False(t, isRetrainedGenerator(newRecord(complete, 2), newRecord(live, 1)))
	require.False(t, isRetrainedGenerator(newRecord(complete, 0), newRecord(live, 0)))
}
