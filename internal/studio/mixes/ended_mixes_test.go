package mixes

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/store"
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
		"a generator is between drops":   {dropReason: "vetoed", generator: &apiv1.GeneratorInfo{Styles: fullGenerator.GetStyles()[:3]}},
	} {
		t.Run(name, func(t *testing.T) {
			runner := newRunnerWithLoggedPartialState(t, spec)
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

func newRunnerWithLoggedPartialState(t *testing.T, spec *apiv1.MixSpec) *Runner {
	home := t.TempDir()
	records, err := store.Open(vfs.Default, store.GetDirectory(home), "a", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, records.Close()) })
	return &Runner{
		studio: "a", config: Config{Home: home}, store: records,
		loggedEnds: map[mixKey]uint32{getMixKey(spec): uint32(apiv1.MixState_MIX_STATE_PARTIAL)},
	}
}

// rebuildWithGeneratorFile returns the generator of a rebuilt partial mix of 4 members. Its file was written after the drop of
// member 3, at a later version than the coordinator's. loggedDrops has one bit for each member index.
func rebuildWithGeneratorFile(t *testing.T, loggedDrops uint32) *apiv1.GeneratorInfo {
	cohort := []*apiv1.Share{{Studio: "a"}, {Studio: "b"}, {Studio: "c"}, {Studio: "d"}}
	spec := &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{Cohort: cohort}}
	runner := newRunnerWithLoggedPartialState(t, spec)
	runner.loggedEnds[getDetailKey(spec)] = loggedDrops
	trained := &apiv1.MixStatus{Version: 2, Members: []*apiv1.MemberStatus{{}, {}, {}, {DropReason: "vetoed"}}}
	info := &apiv1.GeneratorInfo{Version: 2, Styles: []*apiv1.GeneratorStyle{{Studio: "a"}, {Studio: "b"}, {Studio: "c"}}}
	require.NoError(t, runner.store.PutGenerator(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: trained}}, &storepb.Generator{Info: info}))
	reported := &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_FAILED, Version: 1, Members: []*apiv1.MemberStatus{{}, {}, {}, {}}}
	record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: reported}}
	runner.applyEndLog(record, reported)
	return GetCurrentGenerator(record)
}

func TestRebuiltRecordTakesAGeneratorFileUnlessItPrecedesALoggedDrop(t *testing.T) {
	require.NotNil(t, rebuildWithGeneratorFile(t, 1<<3))
	require.Nil(t, rebuildWithGeneratorFile(t, 1<<3|1<<2))
}

// Member 2 was dropped after the file was written, and the end log has lost both drops.
func TestGeneratorFileBetweenTwoUnloggedDropsIsHidden(t *testing.T) {
	require.Nil(t, rebuildWithGeneratorFile(t, 0))
}

// rebuildCounts returns the counts of a mix that has ended in state, and those of its record after a restore and a loss of the store.
func rebuildCounts(t *testing.T, state apiv1.MixState) (expectedCounts, actualCounts []*uint32) {
	spec := &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}}
	runner := &Runner{studio: "a", config: Config{Home: t.TempDir()}, loggedEnds: map[mixKey]uint32{}}
	expected := &apiv1.MixStatus{
		State: state, Version: 4, RefusedRoundCount: 1,
		Members: []*apiv1.MemberStatus{{ContributionCount: 3}, {ContributionCount: 2}},
	}
	runner.logEnd(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: expected}})
	var err error
	runner.loggedEnds, err = compactLog(getEndLogPath(runner.config.Home))
	require.NoError(t, err)
	reported := &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_FAILED, Members: []*apiv1.MemberStatus{{}, {}}}
	record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: reported}}
	runner.applyEndLog(record, reported)
	return listCounts(expected), listCounts(record.GetMix().GetStatus())
}

func TestRebuiltCancellationHasTheFinalCounts(t *testing.T) {
	expected, actual := rebuildCounts(t, apiv1.MixState_MIX_STATE_CANCELLED)
	require.Equal(t, expected, actual)
}

func TestKnownBugRebuiltFailureHasTheCountsOfTheClusterBackup(t *testing.T) {
	var violation error
	if expected, actual := rebuildCounts(t, apiv1.MixState_MIX_STATE_FAILED); *actual[0] != *expected[0] {
		violation = fmt.Errorf("the rebuilt record has version %d instead of %d", *actual[0], *expected[0])
	}
	knownbug.ExpectFailure(t, "rebuilt-counts", violation)
}
