package mixes

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// Weights follows the versions of one mix and verifies their hashes. model.Weights documents the methods.
type Weights interface {
	ApplyVersion(version *apiv1.Version) error
	LoadCheckpoint(checkpoint *apiv1.Checkpoint) error
	EncodeCheckpoint() *apiv1.Checkpoint
	GetVersion() uint32
	GetHash() []byte
	GetShared() []float32
	GetRow(memberIndex int) []float32
	GetHead(memberIndex int) []byte
}

// Codec converts between a trainer's floats and the payloads of one mix. model.Layout documents the methods.
type Codec interface {
	NewWeights(spec *apiv1.MixSpec) Weights
	AddDelayedChange(phase uint32, shared, residual []float32, budgetBytes int)
	EncodeDeltaWithFeedback(phase uint32, base, trained, residual []float32, budgetBytes int) (model.Delta, error)
	EncodeHead(head model.Head, budgetBytes int) ([]byte, error)
	DecodeHead(plaintext []byte) (model.Head, error)
}

// NewCodec returns the Codec of the protocol.
func NewCodec(plan *model.Layout) Codec { return layoutCodec{plan} }

type layoutCodec struct{ *model.Layout }

func (c layoutCodec) NewWeights(spec *apiv1.MixSpec) Weights { return c.Layout.NewWeights(spec) }

// advanceWeights applies a checkpoint or the next version.
func advanceWeights(weights Weights, update *apiv1.GetVersionsResponse) error {
	if update.GetCheckpoint() != nil {
		return weights.LoadCheckpoint(update.GetCheckpoint())
	}
	return weights.ApplyVersion(update.GetVersion())
}
