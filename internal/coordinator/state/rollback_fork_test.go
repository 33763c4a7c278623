package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// The lost history may have closed the round with other deltas than those beyond the survivor's commit index.
func TestRecoveryServesNoVersionBeyondTheCommitIndex(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(3))
		mix := f.createMix("a", "b")
		lost := state.BuildLostHistory(&apiv1.StartRecoveryRequest{}, f.readRoster())
		lost.CommittedVersions = f.machine.ListCommittedVersions()
		if f.uploadDeltas(mix, "a", "b"); isCommitted {
			lost.CommittedVersions = f.machine.ListCommittedVersions()
		}
		f.requireApplied(newRollbackTick(lost))
		f.reloadMachine()
		require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(mix).State)
		receipt := f.getReceipts(mix)[0]
		require.Len(t, receipt.Contributions, 2)
		require.Equal(t, !isCommitted, receipt.IsUnconfirmed)
		require.Equal(t, isCommitted, len(receipt.Hash) > 0)
		_, err := f.machine.GetVersion(f.store, "a", mix, 1)
		require.Equal(t, isCommitted, err == nil, "error: %v", err)
	}
}

func TestHeldVersionIsLostIfItIsAbsentOrHasAnotherHash(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	for range 2 {
		f.uploadDeltas(mix, "a", "b")
	}
	hasLostVersion := func(version, hashPrefix uint32) bool {
		isLost, err := f.machine.HasLostVersion(f.store, "a", mix, version, hashPrefix)
		require.NoError(t, err)
		return isLost
	}
	require.Len(t, f.getReceipts(mix), 2)
	for _, receipt := range f.getReceipts(mix) {
		require.False(t, hasLostVersion(receipt.Version, 0))
		require.False(t, hasLostVersion(receipt.Version, apiv1.GetHashPrefix(receipt.Hash)))
		require.True(t, hasLostVersion(receipt.Version, apiv1.GetHashPrefix(receipt.Hash)+1))
	}
	require.True(t, hasLostVersion(3, 0))

	isLost, err := f.machine.HasLostVersion(f.store, "c", mix, 3, 0)
	require.NoError(t, err)
	require.False(t, isLost, "a studio outside the cohort can distinguish the mix from a nonexistent one")
}
