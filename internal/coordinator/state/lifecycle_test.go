package state_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestRepeatedRequestCreatesOneMix(t *testing.T) {
	f := newFixture(t, 1, 1)
	number := f.requireApplied(newCreate("spring", "a", "b")).Mix.Spec.Number
	require.Equal(t, number, f.requireApplied(newCreate("spring", "a", "b")).Mix.Spec.Number)
	f.requireRefused(newCreate("spring", "a", "c"), apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED)
	require.NotEqual(t, number, f.requireApplied(newCreate("spring", "b", "a")).Mix.Spec.Number)
}

func TestInvalidRequestIsRefused(t *testing.T) {
	f := newFixture(t, 1, 1)
	for _, change := range []func(*apiv1.MixRequest){
		func(request *apiv1.MixRequest) { request.Id = "../escape" },
		func(request *apiv1.MixRequest) { request.Cohort = request.Cohort[:1] },
		func(request *apiv1.MixRequest) { request.Cohort = newCreate("x", studioIDs...).GetCreateMix().Cohort },
		func(request *apiv1.MixRequest) { request.Cohort[0].Studio = "c" },
		func(request *apiv1.MixRequest) { request.Cohort[1].Studio = "a" },
		func(request *apiv1.MixRequest) { request.Cohort[1].WeightPpm = 0 },
		func(request *apiv1.MixRequest) { request.BudgetBytes = apiv1.MaxBudgetBytes + 1 },
		func(request *apiv1.MixRequest) { request.BudgetBytes = 1 },
		func(request *apiv1.MixRequest) { request.Designer = strings.Repeat("x", 129) },
	} {
		command := newCreate("valid", "a", "b")
		change(command.GetCreateMix())
		f.requireRefused(command, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
	}
	f.requireRefused(newCreate("valid", "a", "nobody"), apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN)
}

func TestQueuedMixesStartInOrder(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: 1, MaxQueuedMixCount: 3}))
	first, second := f.createMix("a", "b"), f.createMix("a", "b")
	f.requireApplied(newCancel("a", first))
	third := f.createMix("a", "b")
	f.createMix("a", "b")
	f.requireRefused(newCreate("over-limit", "a", "b"), apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED)
	f.reloadMachine()
	f.advanceTime(state.TickInterval)
	f.requireRoles(second, running, expected, expected)
	f.requireRoles(third, apiv1.MixState_MIX_STATE_QUEUED, noRole, noRole)
}

func TestCancelledMixStaysCancelled(t *testing.T) {
	f := newFixture(t, 1, 1)
	mix := f.createMix("a", "b")
	f.uploadDeltas(mix, "a")
	f.requireRefused(newCancel("b", mix), apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED)
	f.requireApplied(newCancel("a", mix))
	f.reloadMachine()
	f.requireApplied(newCancel("a", mix))
	f.requireRefused(f.newUpload("b", mix, 1), apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED)
	require.Empty(t, f.machine.ListLiveMixes("b"))
	require.Zero(t, f.countKeys('d'))
}

func TestAbsentMemberEndsMixAsPartialOrFailed(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newSettings(&apiv1.Settings{AbsenceTimeoutMs: 60_000}))
	f.disconnectStudios("c")
	partial, withoutPartner, withoutRequester := f.createMix("a", "b", "c"), f.createMix("a", "c"), f.createMix("c", "a", "b")
	f.uploadDeltas(partial, "a", "b", "a", "b")
	f.uploadDeltas(withoutRequester, "a", "b", "a", "b")
	f.advanceTime(time.Minute)

	status := f.requireApplied(f.newComplete(partial)).Mix.Status
	require.Equal(t, apiv1.MixState_MIX_STATE_PARTIAL, status.State)
	require.Equal(t, "delivered nothing for 1m0s", status.Members[2].DropReason)
	for _, mix := range []uint64{withoutPartner, withoutRequester} {
		require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(mix).State)
		require.Equal(t, "c: delivered nothing for 1m0s", f.getStatus(mix).Reason)
	}
}

func TestPlanWithoutRowsDropsMemberThatNeverContributed(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.disconnectStudios("c")
	mix := f.createMix("a", "b", "c")
	f.uploadDeltas(mix, "a", "b")
	require.Equal(t, apiv1.MixState_MIX_STATE_PARTIAL, f.requireApplied(f.newComplete(mix)).Mix.Status.State)
}

func TestWithdrawalOutdatesGenerator(t *testing.T) {
	f := newFixture(t, 1, 1)
	mix := f.createMix("a", "b", "c")
	f.uploadDeltas(mix, "a", "b", "c", "a", "b", "c")
	withAllMembers := f.newComplete(mix)
	f.requireApplied(newSetSharing("c", &apiv1.Sharing{Studios: []string{"a"}}))
	f.requireRefused(withAllMembers, apiv1.RefusalCode_REFUSAL_CODE_GENERATOR_OUTDATED)
	require.Zero(t, f.readWeights("a", mix).GetRow(2)[0])

	f.requireRefused(newCreate("forbidden", "a", "b", "c"), apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED)
	f.createMix("a", "c")
}

func TestApprovalAndVeto(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newSetSharing("b", &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}))
	approved, vetoed := f.createMix("a", "b"), f.createMix("a", "b")
	f.requireRoles(approved, waiting, standby, noRole)
	f.requireRefused(f.newUpload("b", approved, 1), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
	f.requireApplied(newApprove("b", approved))
	f.requireRoles(approved, running, expected, expected)

	f.requireRefused(newDrop("b", vetoed, "a"), apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED)
	f.requireRefused(newDrop("a", vetoed, "b"), apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
	require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.requireApplied(newDrop("b", vetoed, "b")).Mix.Status.State)
}

func TestRowIsServedToOwnerAndRequesterOnly(t *testing.T) {
	f := newFixture(t, 1, 40)
	mix := f.createMix("a", "b", "c")
	for range 41 {
		f.uploadDeltas(mix, "a", "b", "c")
	}
	require.InDelta(t, 40, f.readWeights("a", mix).GetRow(1)[0], 1)
	require.InDelta(t, 40, f.readWeights("b", mix).GetRow(1)[0], 1)
	require.Zero(t, f.readWeights("c", mix).GetRow(1)[0])
	_, err := f.machine.GetVersion(f.store, "non-member", mix, 41)
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN, apiv1.FindRefusal(err).GetCode())

	f.requireApplied(f.newComplete(mix))
	waitingMix := f.createMix("c", "b")
	require.Equal(t, []string{"a"}, f.requireApplied(newRemove("b")).StyleHolders)
	require.Zero(t, f.readWeights("a", mix).GetRow(1)[0])
	require.InDelta(t, 40, f.readWeights("a", mix).GetRow(2)[0], 1)
	require.Equal(t, "b: left the consortium", f.getStatus(waitingMix).Reason)
}

func TestRetentionDeletesWeightsThenReceipts(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newSettings(&apiv1.Settings{WeightRetentionMs: 10_000, ReceiptRetentionMs: 20_000}))
	keyCount := len(f.store)
	mix := f.createMix("a", "b")
	f.uploadDeltas(mix, "a", "b", "a", "b")
	f.requireApplied(f.newComplete(mix))
	f.advanceTime(12 * time.Second)
	_, err := f.machine.GetVersion(f.store, "a", mix, 1)
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_WEIGHTS_EXPIRED, apiv1.FindRefusal(err).GetCode())
	require.Len(t, f.getReceipts(mix), 2)

	f.advanceTime(10 * time.Second)
	require.Len(t, f.store, keyCount+1)
	f.requireRefused(newCreate("mix-1", "a", "b"), apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED)
}

func TestListMixesPagesOverLiveAndEndedMixes(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.createMix("a", "b")
	f.requireApplied(newCancel("a", f.createMix("a", "c")))
	f.createMix("c", "d")
	f.createMix("a", "c")
	for viewer, expectedNumbers := range map[string][]uint64{"": {2, 3}, "a": {2, 4}, "b": nil} {
		mixes, err := f.machine.ListMixes(f.store, viewer, 1, 2)
		require.NoError(t, err)
		var numbers []uint64
		for _, mix := range mixes {
			numbers = append(numbers, mix.Spec.Number)
		}
		require.Equal(t, expectedNumbers, numbers)
	}
}

func TestInvitationIsSingleUseAndExpires(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newEnroll("a", "invitation", "key"))
	f.requireApplied(newInvite("a", "invitation"))
	f.requireRefused(newEnroll("a", "invitation", "other key"), apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID)

	f.requireApplied(newInvite("a", "second"))
	late := newEnroll("a", "second", "new key")
	late.GetEnroll().UnixMs = 1000
	f.requireRefused(late, apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID)
	f.requireApplied(newEnroll("a", "second", "new key"))
	require.Equal(t, []byte("new key"), f.machine.GetStudio("a").KeyFingerprint)
}

func TestModelIsImmutable(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: newTestModel(t, 1, 1)}})
	f.requireRefused(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: newTestModel(t, 2, 1)}},
		apiv1.RefusalCode_REFUSAL_CODE_MODEL_EXISTS)
}

func TestRestoreFailsLiveMixesAndReusesNoNumber(t *testing.T) {
	f := newFixture(t, 1, 1)
	mix := f.createMix("a", "b")
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: &statepb.StartEpoch{UnixMs: 5000}}})
	require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(mix).State)
	require.EqualValues(t, 5001, f.createMix("a", "b"))
}

func TestNewerFormatAndUnknownCommandAreFatal(t *testing.T) {
	globals, err := proto.Marshal(&statepb.Globals{FormatVersion: apiv1.MaxFeatureLevel + 1})
	require.NoError(t, err)
	_, err = state.Load(kv.Memory{"g": globals})
	require.ErrorContains(t, err, "format version 6")

	f := newFixture(t, 1, 1)
	_, _, err = f.machine.Apply(f.store, []*statepb.Command{{}})
	require.ErrorContains(t, err, "does not know")
	f.reloadMachine()
	_, _, err = f.machine.Apply(f.store, []*statepb.Command{newRaiseLevel(apiv1.MaxFeatureLevel + 1)})
	require.ErrorContains(t, err, "does not know")
}

func TestProgressOnOtherMixesDoesNotPostponeAMissingApproval(t *testing.T) {
	f := newFixture(t, 100, 1)
	f.requireApplied(newSettings(&apiv1.Settings{AbsenceTimeoutMs: 60_000}))
	f.requireApplied(newSetSharing("b", &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}))
	unapproved, other := f.createMix("a", "b"), f.createMix("b", "c")
	for range 6 {
		require.Equal(t, waiting, f.getStatus(unapproved).State)
		f.uploadDeltas(other, "b", "c")
		f.advanceTime(10 * time.Second)
	}
	require.Equal(t, "b: did not approve the mix within 1m0s", f.getStatus(unapproved).Reason)
}

func TestRowThatWasWithdrawnBeforeItsCommitHasNoHolder(t *testing.T) {
	f := newFixture(t, 1, 1)
	mix := f.createMix("a", "b", "c")
	f.uploadDeltas(mix, "a", "b", "c", "c")
	f.requireApplied(newDrop("c", mix, "c"))
	f.uploadDeltas(mix, "a", "b")
	require.True(t, f.getStatus(mix).HasFinishedRounds)
	require.Empty(t, f.requireApplied(newRemove("c")).StyleHolders)
}

func TestRequeuedMixReportsTheCurrentQuorumAndPresence(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(apiv1.MaxFeatureLevel))
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: 1}))
	mix := f.createMix("a", "b", "c", "d")
	f.requireApplied(newPause("c", mix, "no trainer"))
	f.disconnectStudios("d")
	f.createMix("a", "b")
	f.requireApplied(newPause("c", mix, ""))
	require.True(t, f.getStatus(mix).Members[3].IsOffline)

	f.connectStudio("d", 0)
	f.advanceTime(state.TickInterval)
	require.False(t, f.getStatus(mix).Members[3].IsOffline)
	require.EqualValues(t, 2, f.requireApplied(newDrop("c", mix, "c")).Mix.Status.Quorum)
	f.requireRoles(mix, apiv1.MixState_MIX_STATE_QUEUED, noRole, noRole, noRole, noRole)
}
