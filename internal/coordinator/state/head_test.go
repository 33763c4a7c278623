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
