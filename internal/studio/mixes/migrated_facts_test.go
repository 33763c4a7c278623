package mixes

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/records"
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
			runner := newRunnerWithStore(t, "a")
			reported := &apiv1.MixStatus{
				State: apiv1.MixState_MIX_STATE_FAILED, HasFinishedRounds: true,
				Members: []*apiv1.MemberStatus{{}, {}, {}, {DropReason: testCase.dropReason}},
			}
			record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: reported}, Generator: testCase.generator}
			MigratedFacts{State: apiv1.MixState_MIX_STATE_PARTIAL}.completeRecord(record)
			require.NoError(t, runner.recoverRebuiltRecord(record))
			require.Equal(t, apiv1.MixState_MIX_STATE_PARTIAL, record.GetMix().GetStatus().GetState())
			require.Nil(t, GetCurrentGenerator(record))
			require.Contains(t, record.GetRecoveryError(), "which members were dropped")
		})
	}
}

// rebuildWithGeneratorFile returns the generator of a rebuilt partial mix of 4 members. Its file was written after the drop of
// member 3, at a later version than the coordinator's. loggedDrops has one bit for each member index.
func rebuildWithGeneratorFile(t *testing.T, loggedDrops uint32) *apiv1.GeneratorInfo {
	cohort := []*apiv1.Share{{Studio: "a"}, {Studio: "b"}, {Studio: "c"}, {Studio: "d"}}
	spec := &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{Cohort: cohort}}
	runner := newRunnerWithStore(t, "a")
	trained := &apiv1.MixStatus{Version: 2, Members: []*apiv1.MemberStatus{{}, {}, {}, {DropReason: "vetoed"}}}
	info := &apiv1.GeneratorInfo{Version: 2, Styles: []*apiv1.GeneratorStyle{{Studio: "a"}, {Studio: "b"}, {Studio: "c"}}}
	require.NoError(t, runner.store.Generators.PutGenerator(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: trained}}, &storepb.Generator{Info: info}))
	reported := &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_FAILED, Version: 1, Members: []*apiv1.MemberStatus{{}, {}, {}, {}}}
	record := &storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: reported}}
	MigratedFacts{State: apiv1.MixState_MIX_STATE_PARTIAL, DroppedMembers: loggedDrops}.completeRecord(record)
	require.NoError(t, runner.recoverRebuiltRecord(record))
	return GetCurrentGenerator(record)
}

func TestRebuiltRecordTakesAGeneratorUnlessItPrecedesADrop(t *testing.T) {
	require.NotNil(t, rebuildWithGeneratorFile(t, 1<<3))
	require.Nil(t, rebuildWithGeneratorFile(t, 1<<3|1<<2))
}

// Member 2 was dropped after the file was written, and the end log has lost both drops.
func TestGeneratorFileBetweenTwoUnloggedDropsIsHidden(t *testing.T) {
	require.Nil(t, rebuildWithGeneratorFile(t, 0))
}

func newRunnerWithStore(t *testing.T, studio string) *Runner {
	database, err := store.Open(vfs.Default, store.GetDirectory(t.TempDir()), studio, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	runner := &Runner{studio: studio, store: database, config: Config{Studio: studio, Store: database, Records: records.NewInMemory()}}
	runner.recordKeeper, runner.generatorRecovery = newRecordKeeper(&runner.config), newGeneratorRecovery(&runner.config, runner)
	return runner
}
