package state_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const commitPointOutdated = apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED

type commitRequest = apiv1.CommitDecisionsRequest

func newLevel4Fixture(t require.TestingT, averagedRoundCount, rowRoundCount uint32) *fixture {
	f := newFixture(t, averagedRoundCount, rowRoundCount)
	f.requireApplied(newRaiseLevel(4))
	return f
}

func (f *fixture) getCommitPoint(studio string) *apiv1.CommitPoint {
	point, err := f.machine.GetCommitPoint(f.store, studio)
	require.NoError(f.t, err)
	return point
}

func (f *fixture) newCommit(studio string, request *commitRequest) *statepb.Command {
	request.BaseToken = f.getCommitPoint(studio).Token
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_CommitDecisions{CommitDecisions: request}}
}

func (f *fixture) commitDecisions(studio string, request *commitRequest) *apiv1.CommitPoint {
	return f.requireApplied(f.newCommit(studio, request)).CommitPoint
}

func (f *fixture) newUploadAtToken(studio string, mix, token uint64) *statepb.Command {
	upload := f.newUpload(studio, mix, 1)
	upload.GetUpload().Header.CommitPoint = token
	return upload
}

// restoreBackup replaces the state by backup, and applies the present roster to it.
func (f *fixture) restoreBackup(backup kv.Memory) {
	roster := f.readRoster()
	roster.RestoreCount, roster.RestoreUnixMs = roster.RestoreCount+1, roster.RestoreUnixMs+1000
	encoded, err := proto.Marshal(roster)
	require.NoError(f.t, err)
	f.store = maps.Clone(backup)
	f.reloadMachine()
	epoch := &statepb.StartEpoch{UnixMs: roster.RestoreUnixMs, RestoreCount: roster.RestoreCount, Roster: encoded}
	f.requireApplied(state.NewRestoreCommand(epoch, roster))
	f.reloadMachine()
}

func TestOnlyAWideningAtTheCommitPointWidens(t *testing.T) {
	f, sharedWithAll := newLevel4Fixture(t, 2, 1), &apiv1.Sharing{IsSharedWithAll: true}
	f.requireRefused(f.newCommit("b", &commitRequest{Ids: []uint64{9}, IsWidening: true}), commitPointOutdated)
	mix := f.createMix("a", "b", "c")
	restriction := f.newCommit("b", &commitRequest{Ids: []uint64{1}, Sharing: &apiv1.Sharing{Studios: []string{"a"}}})
	f.requireApplied(restriction)
	require.False(t, f.getStatus(mix).Members[1].IsActive())

	delayed := f.newCommit("b", &commitRequest{Ids: []uint64{2}, IsWidening: true, Sharing: sharedWithAll})
	require.False(t, f.commitDecisions("b", &commitRequest{Ids: []uint64{3}, Sharing: sharedWithAll}).Sharing.IsSharedWith("c"))
	f.requireRefused(delayed, commitPointOutdated)

	widened := f.commitDecisions("b", &commitRequest{Ids: []uint64{4}, IsWidening: true, Sharing: sharedWithAll})
	require.True(t, widened.Sharing.IsSharedWith("c"))
	require.Equal(t, []uint64{1, 3, 4}, widened.Log.Ids)
	require.True(t, proto.Equal(widened, f.requireApplied(restriction).CommitPoint), "a repeated commit changes nothing")
}

func TestUploadNamesTheCurrentCommitPoint(t *testing.T) {
	f := newLevel4Fixture(t, 2, 1)
	create := newCreate("sealed", "a", "b")
	create.GetCreateMix().HeadKey = []byte("key")
	mix := f.requireApplied(create).Mix.Spec.Number
	earlier := f.commitDecisions("b", &commitRequest{})
	current := f.commitDecisions("b", &commitRequest{Ids: []uint64{1}})
	for _, token := range []uint64{0, earlier.Token} {
		upload, preview := f.newUploadAtToken("b", mix, token), f.newPreview("b", mix)
		preview.GetUpload().Header.CommitPoint = token
		for _, command := range []*statepb.Command{upload, newClaim(upload, 1), preview} {
			f.requireRefused(command, commitPointOutdated)
		}
	}
	accepted := f.newUploadAtToken("b", mix, current.Token)
	f.requireApplied(accepted)
	f.commitDecisions("b", &commitRequest{Ids: []uint64{2}})
	f.requireApplied(accepted)
	f.uploadDeltas(mix, "a")
	require.EqualValues(t, 1, f.getStatus(mix).Version)
}

func TestStudioReportsBeforeItUploadsOrWidens(t *testing.T) {
	for name, interrupt := range map[string]func(f *fixture){
		"restore":        func(f *fixture) { f.restoreBackup(f.store) },
		"lossy recovery": func(f *fixture) { f.requireApplied(newRollbackTick(&statepb.LostHistory{})) },
		"lossless recovery": func(f *fixture) {
			f.tick = &statepb.Tick{Term: 5<<20 + 1}
			f.applyTick(time.Second)
		},
		"readmission": func(f *fixture) {
			f.requireApplied(newRemove("b"))
			f.requireApplied(newInvite("b", "second"))
			f.requireApplied(newEnroll("b", "second", "new key"))
		},
		"partial report": func(f *fixture) { f.commitDecisions("b", &commitRequest{IsPartial: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLevel4Fixture(t, 2, 1)
			earlier := f.commitDecisions("b", &commitRequest{Ids: []uint64{1}})
			interrupt(f)
			mix, point := f.createMix("a", "b"), f.getCommitPoint("b")
			require.NotEqual(t, earlier.Token, point.Token)
			require.Equal(t, []uint64{1}, point.Log.Ids)
			f.requireRefused(f.newUploadAtToken("b", mix, point.Token), commitPointOutdated)
			f.requireRefused(f.newCommit("b", &commitRequest{Ids: []uint64{2}, IsWidening: true}), commitPointOutdated)
			f.requireRefused(newSetSharing("b", &apiv1.Sharing{}), apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL)
			f.requireApplied(f.newUploadAtToken("b", mix, f.commitDecisions("b", &commitRequest{}).Token))
		})
	}
}

func TestRestoreKeepsTheCommitPointOfTheRoster(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(3))
	backup := maps.Clone(f.store)
	f.requireApplied(newRaiseLevel(4))
	latest := f.commitDecisions("b", &commitRequest{Ids: []uint64{1, 2}, Digests: &apiv1.DecisionDigests{Tokens: []byte("digest")}})
	f.restoreBackup(backup)
	restored := f.getCommitPoint("b")
	require.True(t, proto.Equal(latest.Log, restored.Log))
	require.NotEqual(t, latest.Generation, restored.Generation)
	f.requireRefused(f.newUpload("b", f.createMix("a", "b"), 1), commitPointOutdated)
}

func TestCommitPointStaysSmallForTenYears(t *testing.T) {
	t.Parallel()
	f := newLevel4Fixture(t, 2, 1)
	var ids []uint64
	var known, oldCopy *apiv1.CommittedLog
	var backup kv.Memory
	for day := range uint64(3650) {
		ids = append(ids, 7*day+1)
		known = f.commitDecisions("b", &commitRequest{Ids: ids[day:]}).Log.ExpandIDs(known)
		if day == 3000 {
			backup, oldCopy = maps.Clone(f.store), known
		}
	}
	require.Equal(t, ids, known.Ids)
	require.Less(t, f.getCommitPoint("b").SizeVT(), 8500)
	require.Less(t, f.readRoster().Histories["b"].CommittedLog.SizeVT(), 320)
	require.Equal(t, ids, f.getCommitPoint("b").Log.ExpandIDs(oldCopy).Ids, "an old copy learns what it lacks")

	f.restoreBackup(backup)
	restored := f.getCommitPoint("b").Log
	require.Equal(t, ids, restored.ExpandIDs(known).Ids)
	require.Positive(t, restored.ExpandIDs(oldCopy).OmittedCount)
	known.Ids[5]++
	require.Positive(t, restored.ExpandIDs(known).OmittedCount, "the IDs of another history prove nothing")
}

func TestRecoveryKeepsALostFirstCommit(t *testing.T) {
	for _, level := range []uint32{3, 4} {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(level))
		request := &apiv1.StartRecoveryRequest{StyleHolders: map[string]*apiv1.StudioHistory{"b": {CommittedLog: &apiv1.CommittedLog{Ids: []uint64{7}}}}}
		f.requireApplied(newRollbackTick(state.BuildLostHistory(request, &apiv1.Roster{})))
		f.requireRefused(newSetSharing("b", &apiv1.Sharing{}), apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL)
		require.Equal(t, []uint64{7}, f.getCommitPoint("b").Log.Ids)
		f.requireApplied(newSetSharing("a", &apiv1.Sharing{}))
	}
}
