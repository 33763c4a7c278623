package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageNamesAHeadWhoseRoundHasNotCommitted(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(2))
	create := newCreate("sealed", "a", "b")
	create.GetCreateMix().HeadKey = []byte{1}
	mix := f.requireApplied(create).Mix.Spec.Number
	listHeadMembers := func() []uint32 {
		stored, err := f.machine.GetMix(f.store, "b", mix)
		require.NoError(t, err)
		return stored.Usage.HeadMembers
	}
	f.uploadDeltas(mix, "a", "b")
	require.True(t, f.getStatus(mix).IsCatchUp)
	require.Empty(t, listHeadMembers())
	f.uploadDeltas(mix, "b")
	require.EqualValues(t, 1, f.getStatus(mix).Version)
	require.Equal(t, []uint32{1}, listHeadMembers())
	f.requireApplied(newCancel("a", mix))
	require.Equal(t, []uint32{1}, listHeadMembers())
}

func TestUsageNamesAHeadThatAVetoHasDiscarded(t *testing.T) {
	// The veto fails the mix of two members.
	for _, partners := range [][]string{{"b"}, {"b", "c"}} {
		f := newFixture(t, 1, 1)
		f.requireApplied(newRaiseLevel(2))
		f.requireApplied(newRaiseLevel(3))
		cohort := append([]string{"a"}, partners...)
		create := newCreate("sealed", cohort...)
		create.GetCreateMix().HeadKey = []byte{1}
		mix := f.requireApplied(create).Mix.Spec.Number
		f.uploadDeltas(mix, cohort...)
		f.uploadDeltas(mix, "b")
		require.EqualValues(t, 1, f.getStatus(mix).Version)
		f.requireApplied(newDrop("b", mix, "b"))
		if len(partners) > 1 {
			f.uploadDeltas(mix, "a", "c")
			require.True(t, f.getStatus(mix).HasFinishedRounds)
		}
		stored, err := f.machine.GetMix(f.store, "b", mix)
		require.NoError(t, err)
		require.Contains(t, stored.Usage.HeadMembers, uint32(1))
	}
}
