package ablation

import (
	"context"
	"fmt"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/retired"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/training"
)

const budgetBytes = 400_000

// Studio is a member of an in-process mix.
type Studio struct {
	pairs    *dataset.Pairs
	executor *executor.Local
	base     []byte
}

// NewStudio returns a studio that has loaded its pairs and pretrained its own style.
func NewStudio(ctx context.Context, config *retired.Config, pairs *dataset.Pairs, seed uint64) (*Studio, error) {
	trainer, err := config.NewTrainer(pairs)
	if err != nil {
		return nil, err
	}
	base, err := trainer.Pretrain(ctx, seed)
	return &Studio{pairs: pairs, base: base, executor: &executor.Local{FindTrainer: func(string) (training.Trainer, error) { return trainer, nil }}}, err
}

// Mix runs the plan of a model in one process, through the real codec and averaging.
type Mix struct {
	Config *retired.Config
	Seed   uint64
	// Studios and Weights are by member. The first is the requester.
	Studios []*Studio
	Weights []float64
	// IsAbsent, if not nil, tells whether a member misses an averaged round.
	IsAbsent func(member int, round uint32) bool

	// CPUTime and UploadBytes are the sums over all members so far.
	CPUTime     time.Duration
	UploadBytes int
}

// GetStudioName returns the name of the member with the given index.
func GetStudioName(member int) string { return fmt.Sprintf("studio-%d", member) }

func (m *Mix) runTask(ctx context.Context, studio *Studio, task *apiv1.TrainingTask) (*apiv1.TrainingResult, error) {
	task.Model = m.Config.Name
	result, cpuTime, err := studio.executor.Execute(ctx, task, nil)
	m.CPUTime += cpuTime
	return result, err
}

func (m *Mix) createRoundTask(member int, phase uint32, weights *model.Weights) *apiv1.RoundTask {
	return &apiv1.RoundTask{
		Model: m.Config.Name, MixSeed: m.Seed, Seed: m.Seed<<16 + uint64(weights.GetVersion())<<8 + uint64(member), Phase: phase,
		Version: weights.GetVersion(), Shared: weights.GetShared(), Row: weights.GetRow(member), Base: m.Studios[member].base,
	}
}

// RunRounds commits every round of the plan and returns the requester's task.
func (m *Mix) RunRounds(ctx context.Context) (*apiv1.GeneratorTask, error) {
	definition, err := m.Config.CreateModel()
	if err != nil {
		return nil, err
	}
	layout, err := model.NewLayout(definition)
	if err != nil {
		return nil, err
	}
	weights := layout.NewWeights(&apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: make([]*apiv1.Share, len(m.Studios))}})
	for range layout.GetRoundCount() {
		if err := m.runRound(ctx, layout, weights); err != nil {
			return nil, fmt.Errorf("round %d: %w", weights.GetVersion()+1, err)
		}
	}
	task := &apiv1.GeneratorTask{Model: m.Config.Name, MixSeed: m.Seed, Seed: m.Seed, Shared: weights.GetShared(), Base: m.Studios[0].base}
	for member, weight := range m.Weights {
		task.Members = append(task.Members, &apiv1.MemberStyle{Studio: GetStudioName(member), Weight: weight, Row: weights.GetRow(member)})
	}
	return task, nil
}

func (m *Mix) runRound(ctx context.Context, layout *model.Layout, weights *model.Weights) (err error) {
	phase := layout.FindPhase(weights.GetVersion())
	version := &apiv1.Version{Receipt: &apiv1.Receipt{Version: weights.GetVersion() + 1, Phase: phase}}
	var deltas [][]byte
	for member, studio := range m.Studios {
		task := m.createRoundTask(member, phase, weights)
		base := task.GetRow()
		if !layout.IsPerMember(phase) {
			if base = task.GetShared(); m.IsAbsent != nil && m.IsAbsent(member, weights.GetVersion()) {
				continue
			}
		}
		result, err := m.runTask(ctx, studio, &apiv1.TrainingTask{Round: task})
		if err != nil {
			return err
		}
		delta, err := layout.EncodeDelta(phase, base, result.GetRound().GetWeights(), budgetBytes)
		if err != nil {
			return err
		}
		deltas, m.UploadBytes = append(deltas, delta), m.UploadBytes+len(delta)
		version.Receipt.Contributions = append(version.Receipt.Contributions, &apiv1.Contribution{MemberIndex: uint32(member), Digest: model.Digest(delta)})
		version.Rows = append(version.Rows, &apiv1.Row{MemberIndex: uint32(member), Payload: delta})
	}
	if !layout.IsPerMember(phase) {
		if version.Update, err = layout.AverageDeltas(phase, deltas, budgetBytes); err != nil {
			return err
		}
		version.Rows, version.Receipt.UpdateDigest = nil, model.Digest(version.Update)
	}
	version.Receipt.Hash = model.HashReceipt(weights.GetHash(), version.Receipt)
	return weights.ApplyVersion(version)
}

// TrainGenerator runs the requester's task.
func (m *Mix) TrainGenerator(ctx context.Context, task *apiv1.GeneratorTask) (*retired.Generator, *apiv1.GeneratorResult, error) {
	result, err := m.runTask(ctx, m.Studios[0], &apiv1.TrainingTask{Generator: task})
	if err != nil {
		return nil, nil, err
	}
	generator, err := retired.LoadGenerator(result.GetGenerator().GetGenerator())
	return generator, result.GetGenerator(), err
}
