package mixes

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestUploadCountsARevisionThatTheGeneratorHadUsed(t *testing.T) {
	spec := &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}}
	runner := newRunnerWithStore(t, "b")
	runner.config.OnChange = func(_, _ *storepb.MixRecord, _ bool) []*storepb.Event { return nil }
	mix := &liveMix{runner: runner, spec: spec, plan: newScriptLayout(t), record: &storepb.MixRecord{
		Mix: &apiv1.Mix{Spec: spec}, Disclosure: apiv1.Disclosure_DISCLOSURE_DELTAS, UploadedRevisionCount: 1,
		UsedRevisions: []*storepb.StyleRevision{{Studio: "b", Revision: 1}, {Studio: "b", Revision: 2}},
	}}
	runner.liveMixes = map[uint64]*liveMix{1: mix}
	require.NoError(t, mix.recordDisclosureLocked(apiv1.Disclosure_DISCLOSURE_DELTAS, []*apiv1.PairSource{{Revision: 2}}))
	require.EqualValues(t, 2, mix.record.GetUploadedRevisionCount())
}
