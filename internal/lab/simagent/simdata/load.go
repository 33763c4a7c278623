package simdata

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// UseLoadModels makes an engine serve the "synthetic-N" models and load no images. The agent also needs NewLoadCodec.
func UseLoadModels(config *compute.Config) { config.Data, config.FindExtraModel = nil, findLoadModel }

func findLoadModel(name string) (training.Model, bool) {
	suffix, hasPrefix := strings.CutPrefix(name, "synthetic-")
	deltaBytes, err := strconv.Atoi(suffix)
	if !hasPrefix || err != nil || strconv.Itoa(deltaBytes) != suffix {
		return training.Model{}, false
	}
	definition, err := loadmodel.NewModel(deltaBytes)
	newTrainer := func([]byte) (training.StyleTrainer, error) { return loadTrainer{}, nil }
	return training.Model{Definition: definition, NewTrainer: newTrainer}, err == nil
}

// loadTrainer computes nothing.
type loadTrainer struct{}

func (loadTrainer) TrainRound(context.Context, *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	return &apiv1.RoundResult{}, nil
}

func (loadTrainer) TrainHead(context.Context, *apiv1.HeadTask) (*apiv1.HeadResult, error) {
	return &apiv1.HeadResult{Weights: []float32{1}}, nil
}

func (loadTrainer) TrainGenerator(_ context.Context, task *apiv1.GeneratorTask, _ func(*apiv1.GeneratorResult),
) (*apiv1.GeneratorResult, error) {
	styles := slices.Repeat([]*apiv1.StyleResult{{}}, len(task.GetMembers()))
	return &apiv1.GeneratorResult{Generator: []byte(task.GetModel()), Styles: styles}, nil
}

// NewLoadCodec returns a codec whose payloads are valid, random and of the model's full size.
func NewLoadCodec(plan *model.Layout) mixes.Codec { return loadCodec{plan} }

type loadCodec struct{ plan *model.Layout }

func (loadCodec) NewWeights(spec *apiv1.MixSpec) mixes.Weights {
	return &loadWeights{receipt: &apiv1.Receipt{Hash: spec.GetGenesisHash()}}
}

func (loadCodec) AddDelayedChange(uint32, []float32, []float32, int) {}

func (c loadCodec) EncodeDeltaWithFeedback(phase uint32, _, _, _ []float32, _ int) (model.Delta, error) {
	return model.Delta{Payload: loadmodel.GenerateDelta(c.plan, phase, rand.Uint64())}, nil
}

func (c loadCodec) EncodeHead(_ model.Head, budgetBytes int) ([]byte, error) {
	payload := loadmodel.GenerateDelta(c.plan, 0, rand.Uint64())
	return payload[:max(1, min(len(payload)-sealing.OverheadBytes, budgetBytes-1))], nil
}

func (loadCodec) DecodeHead([]byte) (model.Head, error) { return model.Head{}, nil }

// loadWeights holds no values, because nothing trains on them. The client has verified the versions' hashes.
type loadWeights struct {
	receipt *apiv1.Receipt
	heads   []*apiv1.Row
}

func (w *loadWeights) ApplyVersion(version *apiv1.Version) error {
	w.receipt, w.heads = version.GetReceipt(), slices.Concat(w.heads, version.GetRows())
	return nil
}

func (w *loadWeights) LoadCheckpoint(checkpoint *apiv1.Checkpoint) error {
	w.receipt, w.heads = checkpoint.GetReceipt(), checkpoint.GetRows()
	return nil
}

func (w *loadWeights) EncodeCheckpoint() *apiv1.Checkpoint {
	return &apiv1.Checkpoint{Receipt: w.receipt, Rows: w.heads}
}

func (w *loadWeights) GetVersion() uint32 { return w.receipt.GetVersion() }
func (w *loadWeights) GetHash() []byte    { return w.receipt.GetHash() }
func (*loadWeights) GetShared() []float32 { return nil }
func (*loadWeights) GetRow(int) []float32 { return nil }

func (w *loadWeights) GetHead(memberIndex int) []byte {
	for _, head := range w.heads {
		if int(head.GetMemberIndex()) == memberIndex {
			return head.GetPayload()
		}
	}
	return nil
}
