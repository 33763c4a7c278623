package state

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// partialModelRetentionMs is how long an interrupted registration can be continued.
const partialModelRetentionMs = hourMs

func (m *Machine) findPartialModel(digest []byte) *statepb.PartialModel {
	for _, partial := range m.globals.PartialModels {
		if bytes.Equal(partial.Digest, digest) {
			return partial
		}
	}
	return nil
}

// CountModelPieces returns the number of stored pieces of the model whose encoding has digest.
func (m *Machine) CountModelPieces(digest []byte) uint32 {
	return m.findPartialModel(digest).GetPieceCount()
}

func getPieceKey(digest []byte, index uint32) key {
	return append(newKey(modelPiecePrefix), digest...).addNumber(uint64(index))
}

func (t *transaction) addModelPiece(piece *statepb.ModelPiece) error {
	partial := t.findPartialModel(piece.Digest)
	switch count := partial.GetPieceCount(); {
	case !t.HasLevel3() || len(piece.Data) == 0:
		return apiv1.NewInvalidRequest("a piece of a model needs feature level 3, and must not be empty")
	case piece.Index != count:
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the piece has index %d, expected %d", piece.Index, count)
	case piece.IsLast:
		return t.registerPieces(piece)
	case partial == nil:
		partial = &statepb.PartialModel{Digest: piece.Digest}
		t.globals.PartialModels = append(t.globals.PartialModels, partial)
	}
	t.batch.Set(getPieceKey(piece.Digest, piece.Index), piece.Data)
	partial.PieceCount, partial.LastPieceMs = piece.Index+1, t.globals.NowMs
	return nil
}

func (t *transaction) registerPieces(last *statepb.ModelPiece) error {
	pieces := make([][]byte, last.Index)
	for index := range last.Index {
		var err error
		if pieces[index], err = t.batch.Get(getPieceKey(last.Digest, index)); err != nil {
			return err
		}
	}
	registered := new(apiv1.Model)
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(slices.Concat(append(pieces, last.Data)...), registered) != nil {
		return newUndecodableRefusal()
	}
	if err := t.registerModel(registered); err != nil {
		return err
	}
	t.deletePartialModels(func(partial *statepb.PartialModel) bool { return bytes.Equal(partial.Digest, last.Digest) })
	return nil
}

func (t *transaction) sweepPartialModels() {
	t.deletePartialModels(func(partial *statepb.PartialModel) bool {
		return t.globals.NowMs-partial.LastPieceMs >= partialModelRetentionMs
	})
}

func (t *transaction) deletePartialModels(isSelected func(*statepb.PartialModel) bool) {
	for _, partial := range t.globals.PartialModels {
		for index := uint32(0); isSelected(partial) && index < partial.PieceCount; index++ {
			t.batch.Delete(getPieceKey(partial.Digest, index))
		}
	}
	t.globals.PartialModels = slices.DeleteFunc(t.globals.PartialModels, isSelected)
}
