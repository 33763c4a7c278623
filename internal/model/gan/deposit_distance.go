package gan

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// publicDeposit is the output of internal/lab/publicdeposit for a procedural style on Alexey Grigorev's clothing-dataset-small (CC0).
// No other studio needs it to use a deposit, so it may change without a new model name.
//
//go:embed public_deposit.bin
var publicDeposit []byte

// initializeDeposit returns the weights from which a deposit is trained.
func (w *workspace) initializeDeposit() *network.Deposit {
	d := w.newDeposit()
	d.InitializeHead(w.random)
	if w.StartsFromPublicDeposit {
		public := w.newDeposit()
		values, err := record.Decode(publicDeposit, &struct{}{})
		if err = cmp.Or(err, loadParameters(slices.Concat(public.ListTrunk(), public.ListHead()), values)); err != nil {
			panic(fmt.Sprintf("gan: the public deposit does not fit model %s: %v", w.Name, err))
		}
		d.CopyFeatures(public)
	}
	return d
}

// distanceState trains the distance branch of deposit.
type distanceState struct {
	*memberState
	deposit *network.Deposit
}

// newDistanceState returns a state whose optimizer has no parameters yet.
func (w *workspace) newDistanceState(d *network.Deposit, samples *sampleSet) distanceState {
	const momentum = 0.9
	selected := *samples
	if w.hasLayout() {
		selected.selector = new(cropSelector)
	}
	return distanceState{&memberState{workspace: w, samples: &selected, discriminator: d.Discriminator, optimizer: newOptimizer(momentum)}, d}
}

// newDepositState returns the state that trains the distance branch of d.
func (w *workspace) newDepositState(d *network.Deposit, samples *sampleSet) distanceState {
	// Higher rates gain nothing after the averaging, and from 0.08 the result collapses.
	const spatialRate, headKernelRate, gainRate = 0.015, 0.01, 0.05
	positionRate := float32(headKernelRate)
	if w.StartsFromPublicDeposit { // Its style has no marks at fixed positions.
		positionRate *= 3
	}
	s, pointwise, positions := w.newDistanceState(d, samples), d.ListPointwiseKernels(), d.ListPositionKernels()
	s.optimizer.addParameters(d.ListTrunk(), spatialRate, 0)
	s.optimizer.addParameters(slices.Concat(pointwise[:len(pointwise)-len(positions)], d.ListPhotoHead()), headKernelRate, gainRate)
	s.optimizer.addParameters(positions, positionRate, 0)
	return s
}

func listDistanceWeights(d *network.Deposit) nn.Parameters {
	return slices.Concat(d.ListTrunk(), d.ListPointwiseKernels(), d.ListPhotoHead())
}

// trainDistanceBranch runs the steps of plan that have no live generator. A color model's batch always has two shards, so the result
// does not depend on the number of threads.
func (s distanceState) trainDistanceBranch(ctx context.Context, plan schedule) error {
	stepCount := plan.length - plan.liveStepCount
	if !s.isColor() { // Its steps are too short to share.
		_, err := s.trainSteps(ctx, 0, stepCount, plan)
		return err
	}
	second := s.acquireWorkspace(s.random.Uint64(), 0)
	defer second.releaseTape()
	shards := []distanceState{s, second.newDistanceState(s.newDeposit(), s.samples)}
	listDistanceWeights(s.deposit).AddReplicas(listDistanceWeights(shards[1].deposit))
	team := training.StartTeam(ctx, int32(len(shards)))
	err := s.runSteps(ctx, 0, stepCount, func(step int) {
		team.Run(len(shards), func(index int) {
			shard := shards[index]
			shard.tape.Reset()
			reals := shard.samples.sampleBatch(shard.tape, s.DiscriminatorBatchSize/len(shards), s.CropSize, shard.random)
			shard.addDistanceGradients(reals, shard.filters.EmbedSketches(shard.tape, reals.sketches), nil)
		})
		s.optimizer.applyStepInTeam(team, computeRateFactor(step, plan.length))
	})
	return cmp.Or(err, team.Stop())
}
