package ablation

import (
	"context"
	"fmt"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
)

// Studio is a member of an in-process mix.
type Studio struct {
	// Base is the result of the one-time training.
	Base    []byte
	trainer gan.BaseView
}

// NewStudio runs the one-time training on pairs.
func NewStudio(ctx context.Context, config *gan.Config, pairs *dataset.Pairs, task *apiv1.PretrainTask) (*Studio, error) {
	result, err := config.Pretrain(ctx, pairs, task, func(*apiv1.PretrainProgress) {})
	if err != nil {
		return nil, err
	}
	return LoadStudio(config, result.GetBase())
}

// LoadStudio returns the studio whose Base is base.
func LoadStudio(config *gan.Config, base []byte) (*Studio, error) {
	trainer, err := config.InspectBase(base)
	return &Studio{Base: base, trainer: trainer}, err
}

// Mix runs the plan of a model in one process, through the real codec and averaging.
type Mix struct {
	Config *gan.Config
	Seed   uint64
	// Studios and Weights are by member. The first is the requester.
	Studios []*Studio
	Weights []float64
	Conditions

	// The CPU times and UploadBytes are the sums over all members so far.
	MemberTime, RequesterTime time.Duration
	UploadBytes               int
	// ClippedRoundCount is the number of rounds in which the averaging took a delta for an outlier.
	ClippedRoundCount int
}

// Conditions are the ways in which a Mix can differ from a real one.
type Conditions struct {
	// IsAbsent, if not nil, tells whether a member misses an averaged round.
	IsAbsent func(member int, round uint32) bool
	// ZeroesDeltas replaces every trunk delta with zeros.
	ZeroesDeltas bool
	// IsUnaveraged gives each partner a trunk of its own.
	IsUnaveraged bool
	// OmitsOwnDelta fits each partner's head to the average of the other members' deposits.
	OmitsOwnDelta bool
	// ReusesGenerators gives the requester each partner's generator from an earlier mix of their two deposits.
	ReusesGenerators bool
	// IsSupervised gives the requester the partners' teachers, which were trained directly on their pairs.
	IsSupervised bool
}

// GetStudioName returns the name of the member with the given index.
func GetStudioName(member int) string { return fmt.Sprintf("studio-%d", member) }

// Run trains the mix and returns its generator, with the result of each style.
func (m *Mix) Run(ctx context.Context) (*gan.Generator, []*apiv1.StyleResult, error) {
	if m.Config.HasDeposits {
		return m.runWithDeposits(ctx)
	}
	members := make([]int, len(m.Studios))
	for member := range members {
		members[member] = member
	}
	task := m.createGeneratorTask()
	if !m.IsSupervised && !m.IsUnaveraged {
		if err := m.runRounds(ctx, members, task); err != nil {
			return nil, nil, err
		}
	}
	generator, styles, err := m.trainGenerator(ctx, task)
	if err != nil || !m.IsUnaveraged {
		return generator, styles, err
	}
	for _, partner := range members[1:] {
		task := m.createGeneratorTask()
		if err := m.runRounds(ctx, []int{partner}, task); err != nil {
			return nil, nil, err
		}
		trained, results, err := m.trainGenerator(ctx, task)
		if err != nil {
			return nil, nil, err
		}
		generator, styles[partner] = generator.ReplaceStyle(partner, trained), results[partner]
	}
	return generator, styles, nil
}

// createGeneratorTask returns a task in which every member is a style of the requester.
func (m *Mix) createGeneratorTask() *apiv1.GeneratorTask {
	task := &apiv1.GeneratorTask{Model: m.Config.Name, MixSeed: m.Seed, Seed: m.Seed}
	for member, studio := range m.Studios {
		style := &apiv1.MemberStyle{Studio: GetStudioName(member), Weight: m.Weights[member], Base: studio.Base}
		task.Members = append(task.Members, style)
	}
	return task
}

func (m *Mix) trainGenerator(ctx context.Context, task *apiv1.GeneratorTask) (*gan.Generator, []*apiv1.StyleResult, error) {
	defer executor.StartCPUTimer(&m.RequesterTime)()
	result, err := m.Studios[0].trainer.TrainGenerator(ctx, task, nil)
	if err != nil {
		return nil, nil, err
	}
	generator, err := gan.LoadGenerator(result.GetGenerator())
	return generator, result.GetStyles(), err
}

// rounds is the state of the coordinator and of the members that share one trunk.
type rounds struct {
	*Mix
	*coordinator
	members []int
	// localStates and residuals are by member.
	localStates map[int][]byte
	residuals   map[int][]float32
}

// runRounds trains one trunk with members, and puts it and the partners' heads into task.
func (m *Mix) runRounds(ctx context.Context, members []int, task *apiv1.GeneratorTask) error {
	coordinator, err := m.newCoordinator()
	if err != nil {
		return err
	}
	r := &rounds{Mix: m, coordinator: coordinator, members: members, localStates: map[int][]byte{}, residuals: map[int][]float32{}}
	defer executor.StartCPUTimer(&m.MemberTime)()
	for range m.Config.RoundCount {
		if err := r.runRound(ctx); err != nil {
			return fmt.Errorf("round %d: %w", r.weights.GetVersion()+1, err)
		}
	}
	task.Shared = r.weights.GetShared()
	for _, member := range members {
		style := task.GetMembers()[member]
		if style.Row, err = r.trainHead(ctx, member); err != nil {
			return err
		}
		style.Base = nil
	}
	return nil
}

func (r *rounds) getHeadSeed(member int) uint64 { return r.Seed<<8 + uint64(member) }

func (r *rounds) runRound(ctx context.Context) error {
	round, trunk := r.weights.GetVersion(), r.weights.GetShared()
	var payloads [][]byte
	for _, member := range r.members {
		if r.IsAbsent != nil && r.IsAbsent(member, round) {
			continue
		}
		result, err := r.Studios[member].trainer.TrainRound(ctx, &apiv1.RoundTask{
			Model: r.Config.Name, MixSeed: r.Seed, Seed: uint64(round), HeadSeed: r.getHeadSeed(member), Version: round,
			Shared: trunk, LocalState: r.localStates[member], IsRequester: member == 0,
		})
		if err != nil {
			return err
		}
		if r.ZeroesDeltas {
			result.Weights = trunk
		}
		delta, err := r.layout.EncodeDeltaWithFeedback(0, trunk, result.GetWeights(), r.residuals[member], apiv1.MaxBudgetBytes)
		if err != nil {
			return err
		}
		r.localStates[member], r.residuals[member] = result.GetLocalState(), delta.Residual
		payloads, r.UploadBytes = append(payloads, delta.Payload), r.UploadBytes+len(delta.Payload)
	}
	return r.commitRound(r.coordinator, payloads)
}

func (r *rounds) trainHead(ctx context.Context, member int) ([]float32, error) {
	result, err := r.Studios[member].trainer.TrainHead(ctx, &apiv1.HeadTask{
		Model: r.Config.Name, MixSeed: r.Seed, HeadSeed: r.getHeadSeed(member), Version: r.weights.GetVersion(),
		Shared: r.weights.GetShared(), LocalState: r.localStates[member], IsRequester: member == 0,
	})
	if err != nil || len(result.GetWeights()) == 0 {
		return nil, err
	}
	encoded, err := r.layout.EncodeHead(model.Head{Weights: result.GetWeights()}, apiv1.MaxBudgetBytes)
	if err != nil {
		return nil, err
	}
	r.UploadBytes += len(encoded)
	head, err := r.layout.DecodeHead(encoded)
	return head.Weights, err
}
