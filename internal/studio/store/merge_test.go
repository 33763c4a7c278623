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

func TestReportedCancellationSupersedesARebuiltOneOfTheSameVersion(t *testing.T) {
	newRecord := func(endedUnixMs int64) *storepb.MixRecord {
		return &storepb.MixRecord{Mix: &apiv1.Mix{Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_CANCELLED, EndedUnixMs: endedUnixMs}}}
	}
	reported, rebuilt := newRecord(1), newRecord(2)
	require.True(t, isStatusSuperseded(rebuilt, reported))
	require.False(t, isStatusSuperseded(reported, rebuilt))
}
