package state_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

// registerLargeModel registers the test model with a further tensor that no phase trains, so that its rounds stay cheap.
func (f *fixture) registerLargeModel(kind apiv1.TensorKind, weightCount uint32) {
	manifest := f.layout.GetManifest().CloneVT()
	frozen := manifest.Tensors[0].CloneVT()
	frozen.Name, frozen.Kind, frozen.Shape = "frozen", kind, []uint32{weightCount}
	manifest.Name, manifest.Tensors = "large", append(manifest.Tensors, frozen)
	shared, row := make([]float32, tensorLength+weightCount), make([]float32, tensorLength)
	if kind == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER {
		shared, row = row, shared
	}
	registered, err := model.NewModel(manifest, shared, row)
	require.NoError(f.t, err)
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}})
}

func (f *fixture) createLargeMix(cohort ...string) uint64 {
	command := newCreate(fmt.Sprint("large-", len(f.log)), cohort...)
	command.GetCreateMix().Model = "large"
	return f.requireApplied(command).Mix.Spec.Number
}

func TestMixWithALargeCheckpointKeepsItsVersions(t *testing.T) {
	const roundCount = state.MaxTailLength + 1
	f := newFixture(t, roundCount, 1)
	f.requireApplied(newRaiseLevel(3))
	f.registerLargeModel(apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, 1<<21)
	small, large := f.createMix("a", "b"), f.createLargeMix("a", "b")
	for range roundCount {
		f.uploadDeltas(small, "a", "b")
		f.uploadDeltas(large, "a", "b")
	}
	for mix, hasCheckpoint := range map[uint64]bool{small: true, large: false} {
		checkpoint, err := f.machine.GetCheckpoint(f.store, "a", mix)
		require.NoError(t, err)
		first, err := f.machine.GetVersion(f.store, "a", mix, 1)
		require.NoError(t, err)
		require.Equal(t, []bool{hasCheckpoint, hasCheckpoint}, []bool{checkpoint != nil, first == nil})
	}
}

// prepareSimultaneousRounds returns mixes of 8 Mi weights whose rounds all reach their quorum when d withdraws.
func prepareSimultaneousRounds(t *testing.T, level uint32, mixCount int) (f *fixture, mixes []uint64) {
	f = newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(level))
	f.registerLargeModel(apiv1.TensorKind_TENSOR_KIND_AVERAGED, model.MaxWeightCount/4-tensorLength)
	for index := range mixCount {
		mixes = append(mixes, f.createLargeMix("a", "b", "c", "d"))
		f.uploadDeltas(mixes[index], "a", "b")
	}
	f.disconnectStudios("c")
	return f, mixes
}

func TestOneCommandCommitsABoundedNumberOfWeights(t *testing.T) {
	t.Parallel()
	f, mixes := prepareSimultaneousRounds(t, 3, 10)
	f.requireApplied(newSetSharing("d", &apiv1.Sharing{}))
	for _, expectedCount := range []uint32{4, 8, 10} {
		var versionCount uint32
		for _, mix := range mixes {
			versionCount += f.getStatus(mix).Version
		}
		require.Equal(t, expectedCount, versionCount)
		f.applyTick(state.TickInterval)
	}
}

// readCounter records the most deferred reads that were in progress at once. Each takes a fixed time.
type readCounter struct {
	kv.Memory
	count, maxCount *atomic.Int32
}

func (r readCounter) GetDeferred(key []byte) kv.DeferredRead {
	read := r.Memory.GetDeferred(key)
	return func(buffer *[]byte) ([]byte, error) {
		defer r.count.Add(-1)
		for count := r.count.Add(1); count > r.maxCount.Load(); {
			r.maxCount.CompareAndSwap(r.maxCount.Load(), count)
		}
		time.Sleep(20 * time.Millisecond)
		return read(buffer)
	}
}

func TestLoggedCommandAveragesABoundedNumberOfWeightsAtOnce(t *testing.T) {
	f, mixes := prepareSimultaneousRounds(t, 2, 20)
	store := readCounter{f.store, new(atomic.Int32), new(atomic.Int32)}
	_, _, err := f.machine.Apply(store, []*statepb.Command{newSetSharing("d", &apiv1.Sharing{})})
	require.NoError(t, err)
	require.EqualValues(t, 1, f.getStatus(mixes[len(mixes)-1]).Version)
	require.LessOrEqual(t, store.maxCount.Load(), int32(8))
}

func TestSealedMixNeedsABudgetForItsHeads(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(3))
	f.registerLargeModel(apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, 100_000)
	command := newCreate("sealed", "a", "b")
	request := command.GetCreateMix()
	request.Model, request.HeadKey, request.BudgetBytes = "large", []byte{1}, 25_000
	f.requireRefused(command, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
	request.BudgetBytes = 25_200
	f.requireApplied(command)
}
