package privacy

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"gonum.org/v1/gonum/mat"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/training"
)

const (
	consortiumSeed = 1
	budgetBytes    = apiv1.MaxBudgetBytes - 1
)

// observer computes what a studio with a given data set would upload in a fixed list of rounds.
type observer struct {
	t          *testing.T
	layout     *model.Layout
	newTrainer func(*dataset.Pairs) (training.Trainer, error)
	imageSize  int
	// base is pretrained on other pairs of the studio's style.
	base   []byte
	rounds []observedRound
}

// observedRound is what the coordinator knows of a round before it receives the delta.
type observedRound struct {
	mixSeed     uint64
	phase       uint32
	checkpoint  *apiv1.Checkpoint
	shared, row []float32
}

// addMix runs a mix on a partner's deltas, and observes its per-member rounds or its averaged rounds.
func (o *observer) addMix(mixSeed uint64, partner synthetic.Studio, isPerMember bool) {
	trainer, base := o.pretrainStudio(partner)
	weights := o.layout.NewWeights(singleMemberSpec)
	for version := range o.layout.GetRoundCount() {
		round := observedRound{mixSeed, o.layout.FindPhase(version), weights.EncodeCheckpoint(), weights.GetShared(), weights.GetRow(0)}
		if o.layout.IsPerMember(round.phase) == isPerMember {
			o.rounds = append(o.rounds, round)
		}
		trained, err := o.trainRound(trainer, round, base, mixSeed)
		require.NoError(o.t, err)
		weights, err = o.transmitDelta(round, trained)
		require.NoError(o.t, err)
	}
}

func (o *observer) pretrainStudio(studio synthetic.Studio) (training.Trainer, []byte) {
	trainer, err := o.newTrainer(studio.RenderPairs(256, o.imageSize))
	require.NoError(o.t, err)
	base, err := trainer.Pretrain(o.t.Context(), 0)
	require.NoError(o.t, err)
	return trainer, base
}

func (o *observer) trainRound(trainer training.Trainer, round observedRound, base []byte, seed uint64) ([]float32, error) {
	result, err := trainer.TrainRound(o.t.Context(), &apiv1.RoundTask{
		Model: o.layout.GetManifest().GetName(), MixSeed: round.mixSeed, Seed: seed, Phase: round.phase,
		Version: round.checkpoint.GetReceipt().GetVersion(), Shared: round.shared, Row: round.row, Base: base,
	})
	return result.GetWeights(), err
}

var singleMemberSpec = &apiv1.MixSpec{GenesisHash: make([]byte, 32), Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{}}}}

// transmitDelta encodes the delta as an agent does, and returns the round's weights with the decoded delta added.
func (o *observer) transmitDelta(round observedRound, trained []float32) (*model.Weights, error) {
	isPerMember, before := o.layout.IsPerMember(round.phase), round.shared
	if isPerMember {
		before = round.row
	}
	payload, err := o.layout.EncodeDelta(round.phase, before, trained, budgetBytes)
	if err != nil {
		return nil, err
	}
	weights := o.layout.NewWeights(singleMemberSpec)
	if err := weights.LoadCheckpoint(round.checkpoint); err != nil {
		return nil, err
	}
	receipt := &apiv1.Receipt{Version: weights.GetVersion() + 1, Phase: round.phase, Contributions: []*apiv1.Contribution{{Digest: model.Digest(payload)}}}
	version := &apiv1.Version{Receipt: receipt, Rows: []*apiv1.Row{{Payload: payload}}}
	if !isPerMember {
		version.Rows, version.Update, receipt.UpdateDigest = nil, payload, model.Digest(payload)
	}
	receipt.Hash = model.HashReceipt(weights.GetHash(), receipt)
	return weights, weights.ApplyVersion(version)
}

// run is one data set with the seed of its tasks. Only the attacker's own runs are exact, which skips quantization.
type run struct {
	pairs   *dataset.Pairs
	seed    uint64
	isExact bool
}

// observeRuns returns one matrix per round, with the weights after each run's delta in a row.
func (o *observer) observeRuns(runCount int, createRun func(index int) run) []*mat.Dense {
	var matrices []*mat.Dense
	for _, round := range o.rounds {
		weightCount := len(round.shared)
		if o.layout.IsPerMember(round.phase) {
			weightCount = len(round.row)
		}
		matrices = append(matrices, mat.NewDense(runCount, weightCount, nil))
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range runCount {
		current := createRun(index)
		group.Go(func() error { return o.observeRun(current, matrices, index) })
	}
	require.NoError(o.t, group.Wait())
	return matrices
}

func (o *observer) observeRun(current run, matrices []*mat.Dense, runIndex int) error {
	trainer, err := o.newTrainer(current.pairs)
	if err != nil {
		return err
	}
	for index, round := range o.rounds {
		values, err := o.trainRound(trainer, round, o.base, current.seed+uint64(index))
		if err != nil {
			return err
		}
		if !current.isExact {
			weights, err := o.transmitDelta(round, values)
			if err != nil {
				return err
			}
			if values = weights.GetShared(); o.layout.IsPerMember(round.phase) {
				values = weights.GetRow(0)
			}
		}
		for column, value := range values {
			matrices[index].Set(runIndex, column, float64(value))
		}
	}
	return nil
}

// replacePair returns a copy of pairs with pair sourceIndex of source at each of the given indices. The copies differ by
// one level in one pixel each, so that they count as distinct.
func replacePair(pairs, source *dataset.Pairs, sourceIndex int, indices ...int) *dataset.Pairs {
	pairs = &dataset.Pairs{Size: pairs.Size, Photos: slices.Clone(pairs.Photos), Sketches: slices.Clone(pairs.Sketches)}
	for copyIndex, index := range indices {
		copyPair(pairs, index, source, sourceIndex)
		pairs.GetSketch(index)[copyIndex] ^= uint8(min(copyIndex, 1))
	}
	return pairs
}

func copyPair(pairs *dataset.Pairs, index int, source *dataset.Pairs, sourceIndex int) {
	copy(pairs.GetPhoto(index), source.GetPhoto(sourceIndex))
	copy(pairs.GetSketch(index), source.GetSketch(sourceIndex))
}
