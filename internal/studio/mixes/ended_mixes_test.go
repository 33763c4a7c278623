package mixes

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestLoggedPartialStateWithoutItsDropsGivesNoGenerator(t *testing.T) {
	spec := &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{}}
	fullGenerator := &apiv1.GeneratorInfo{}
	for _, studio := range []string{"a", "b", "c", "d"} {
		spec.Request.Cohort = append(spec.Request.Cohort, &apiv1.Share{Studio: studio})
		fullGenerator.Styles = append(fullGenerator.Styles, &apiv1.GeneratorStyle{Studio: studio})
	}
	for name, testCase := range map[string]struct {
		dropReason string
		generator  *apiv1.GeneratorInfo
	}{
		"the backup has no drop":         {},
		"the backup has an earlier drop": {dropReason: "vetoed"},
		"a generator precedes the drop":  {generator: fullGenerator},
	} {
		t.Run(name, func(t *testing.T) {
			runner := &Runner{studio: "a", config: Config{Home: t.TempDir()}}
			runner.loggedEnds = map[mixKey]uint32{getMixKey(spec): uint32(apiv1.MixState_MIX_STATE_PARTIAL)}
			reported := &apiv1.MixStatus{
				State: apiv1.MixState_MIX_STATE_FAILED, HasFinishedRounds: true,
				Members: []*apiv1.MemberStatus{{}, {}, {}, {DropReason: testCase.dropReason}},
			}
			for range 2 { // The second store reads what the first has logged.
				record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: reported}, Generator: testCase.generator}
				runner.applyEndLog(record, reported)
				runner.logEnd(record)
				require.Equal(t, apiv1.MixState_MIX_STATE_PARTIAL, record.GetMix().GetStatus().GetState())
				require.Nil(t, GetCurrentGenerator(record))
				require.Contains(t, record.GetRecoveryError(), "which members were dropped")
			}
		})
	}
}
