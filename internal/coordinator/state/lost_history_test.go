package state_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func newRevocation(studio string) *statepb.Command {
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}}
}

func TestRecoveryRepeatsOnlyTheLaterRestrictionsOfARoster(t *testing.T) {
	f := newDepositFixture(t)
	f.commitDecisions("c", &commitRequest{Ids: []uint64{1}, Sharing: &apiv1.Sharing{}})
	earlier := f.readRoster()
	f.commitDecisions("c", &commitRequest{Ids: []uint64{2}, IsWidening: true, Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	survivor := maps.Clone(f.store)
	f.commitDecisions("b", &commitRequest{Ids: []uint64{1}, Sharing: &apiv1.Sharing{Studios: []string{"c"}}})
	heads := []*apiv1.Roster{earlier, f.readRoster()}

	f.store = survivor
	f.reloadMachine()
	f.requireApplied(newRollbackTick(&statepb.LostHistory{Consents: f.machine.ListLostConsents(heads, f.readRoster())}))
	require.False(t, f.machine.GetStudio("b").Sharing.IsSharedWith("a"))
	require.True(t, f.machine.GetStudio("b").Sharing.IsSharedWith("c"))
	require.True(t, f.machine.GetStudio("c").Sharing.IsSharedWith("a"))

	f.commitDecisions("c", &commitRequest{})
	listed, err := f.machine.ListPartners(f.store, "a", &apiv1.ListPartnersRequest{})
	require.NoError(t, err)
	require.True(t, listed.Partners[0].IsConsentUnconfirmed)
	require.False(t, listed.Partners[1].IsConsentUnconfirmed)
}

func TestRevokedHolderIsListedAfterARollback(t *testing.T) {
	f := newDepositFixture(t)
	f.requireApplied(newDelivery("a", f.createDepositMix("a", "b"), 1))
	survivor := maps.Clone(f.store)
	f.requireApplied(newRevocation("c"))
	known, listed := new(apiv1.ListRevokedHoldersResponse), new(apiv1.ListRevokedHoldersResponse)
	require.NoError(t, f.machine.ListRevokedHolders(f.store, "b", 0, known))

	f.store = survivor
	f.reloadMachine()
	f.requireApplied(newRollbackTick(&statepb.LostHistory{}))
	f.requireApplied(newRevocation("a"))
	require.NoError(t, f.machine.ListRevokedHolders(f.store, "b", known.EndedKeyCount, listed))
	require.Equal(t, []string{"a"}, listed.Holders)
}

func TestRestoreListsAHolderThatJoinedAndWasRevokedAfterTheBackup(t *testing.T) {
	f := newDepositFixture(t)
	f.requireApplied(newRevocation("a"))
	backup, known, listed := maps.Clone(f.store), new(apiv1.ListRevokedHoldersResponse), new(apiv1.ListRevokedHoldersResponse)
	require.NoError(t, f.machine.ListRevokedHolders(f.store, "b", 0, known))
	f.requireApplied(newInvite("a", "second invitation"))
	f.requireApplied(newEnroll("a", "second invitation", "new key"))
	f.requireApplied(newRevocation("a"))
	f.restoreBackup(backup)
	require.NoError(t, f.machine.ListRevokedHolders(f.store, "b", known.EndedKeyCount, listed))
	require.Greater(t, listed.EndedKeyCount, known.EndedKeyCount)
}

func TestCoordinatorSkipsTheNumbersOfLocalMixes(t *testing.T) {
	for _, usedNumber := range []uint64{apiv1.FirstLocalMix, 1_500_000_000, apiv1.LastLocalMix - 10_000_000} {
		f := newDepositFixture(t)
		tick := newRollbackTick(&statepb.LostHistory{LastMixNumber: usedNumber})
		tick.GetTick().UnixMs = f.readRoster().UnixMs // An older roster would skip further numbers.
		f.requireApplied(tick)
		require.Greater(t, f.createMix("a", "b"), uint64(apiv1.LastLocalMix))
	}
}

func TestEitherHomeTestifiesAndBothMustPin(t *testing.T) {
	f := newLeaseFixture(t)
	laptopKey, deskKey := state.FormatWitnessKey(f.laptop.KeyFingerprint), state.FormatWitnessKey(f.desk.KeyFingerprint)
	recordPin := func(key string, epoch uint64) (isPinned bool) {
		pinned := &statepb.PinnedGeneration{Epoch: epoch, Key: key}
		f.requireApplied(&statepb.Command{Studio: "a", Operation: &statepb.Command_RecordPin{RecordPin: pinned}})
		for step := f.machine.FindWitnessStep(); step != 0; step = f.machine.FindWitnessStep() {
			f.requireApplied(&statepb.Command{Operation: &statepb.Command_AdvanceWitnesses{AdvanceWitnesses: step}})
		}
		f.reloadMachine()
		require.True(t, f.machine.HasPinned("a", pinned))
		return f.machine.ReportPins(&statepb.PinnedGeneration{Epoch: epoch}).IsPinned
	}
	require.False(t, f.machine.CanWitness("a", f.desk.KeyFingerprint))
	f.requireApplied(newRaiseLevel(5))
	require.True(t, f.machine.CanWitness("a", f.desk.KeyFingerprint))
	require.True(t, recordPin(laptopKey, 0))
	require.True(t, recordPin(deskKey, 0))
	for key, expectedCount := range map[string]int{laptopKey: 0, deskKey: 0, "another key": 1} {
		missingCount, _ := f.machine.GetWitnesses().CountMissing(map[string]string{"a": key})
		require.Equal(t, expectedCount, missingCount)
	}
	require.False(t, recordPin(deskKey, 7), "the laptop would testify to the earlier generation")
	require.False(t, recordPin(deskKey, 7))
	require.True(t, recordPin(laptopKey, 7))

	f.requireApplied(f.newUpdate(f.laptop, 1, removeAction))
	require.True(t, recordPin(laptopKey, 8))
	require.Equal(t, laptopKey, f.machine.GetWitnesses().Sets[0]["a"])
}
