package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestPiecesOfAModelApplyInOrderAndLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	f, registered := newFixture(t, 1, 1), newTestModel(t, 1, 1)
	f.requireApplied(newRaiseLevel(3))
	registered.Manifest.Name = "pieces"
	encoded, err := registered.MarshalVT()
	require.NoError(t, err)
	newPiece := func(index uint32) *statepb.Command {
		data := [][]byte{encoded[:5], encoded[5:9], encoded[9:]}[index]
		piece := &statepb.ModelPiece{Digest: []byte("digest"), Index: index, Data: data, IsLast: index == 2}
		return &statepb.Command{Operation: &statepb.Command_ModelPiece{ModelPiece: piece}}
	}
	f.requireApplied(newPiece(0))
	f.requireRefused(newPiece(0), apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
	f.requireRefused(newPiece(2), apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
	f.reloadMachine()
	f.requireApplied(newPiece(1))
	f.requireApplied(newPiece(2))
	stored, err := f.machine.GetModel(f.store, "pieces")
	require.NoError(t, err)
	require.Equal(t, registered.String(), stored.String())
	require.Zero(t, f.countKeys('P'))

	f.requireApplied(newPiece(0))
	clear(f.backlogs)
	f.advanceTime(time.Hour - time.Second)
	require.Equal(t, 1, f.countKeys('P'))
	f.advanceTime(time.Second)
	require.Zero(t, f.countKeys('P'))
}
