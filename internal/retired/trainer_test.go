package retired

import (
	"context"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
)

// Studios of different releases and architectures share a model by name, so a changed digest needs a new name.
func TestModelsArePinned(t *testing.T) {
	digests := map[string]string{}
	for _, definition := range GetModels() {
		layout, err := model.NewLayout(definition)
		require.NoError(t, err)
		digests[definition.GetManifest().GetName()] = hex.EncodeToString(layout.GetDigest()[:8])
	}
	require.Equal(t, map[string]string{"sketch16-v1": "6112a00ffd147ae4", "sketch32-v1": "04546808c6a16457", "sketch64-v1": "85ccff10d0b18a04"}, digests)
}

func TestNewTrainerRefusesUnusableInput(t *testing.T) {
	_, err := NewTrainer("other", dataset.NewPairs(100, 16))
	require.ErrorContains(t, err, `model "other" is not built in`)
	_, err = NewTrainer(DefaultModelName, dataset.NewPairs(31, 16))
	require.ErrorContains(t, err, "has 31 pairs")
	_, err = NewTrainer(DefaultModelName, dataset.NewPairs(100, 8))
	require.ErrorContains(t, err, "have size 8")
}

func TestSampleRepeatsASketchOnlyToReachTheMinimum(t *testing.T) {
	for distinctCount, expectedCount := range map[int]int{1: minPairCount, 50: 50, 200: 64} {
		pairs := dataset.NewPairs(200, 16)
		for index := range pairs.GetCount() {
			pairs.GetSketch(index)[0] = uint8(index % distinctCount)
		}
		indices, sketches := sampleDistinctPairs(pairs, 64), map[uint8]bool{}
		for _, index := range indices {
			sketches[pairs.GetSketch(index)[0]] = true
		}
		require.Len(t, indices, expectedCount)
		require.Len(t, sketches, min(distinctCount, expectedCount))
	}
}

var pretrainOutlineStudio = sync.OnceValues(func() ([]byte, error) {
	return newTestTrainer(outlineStudio, 16).Pretrain(context.Background(), 1)
})

func createRoundTask(t *testing.T, phase uint32) *apiv1.RoundTask {
	base, err := pretrainOutlineStudio()
	require.NoError(t, err)
	initial := newTrunk(&builtInConfigs[0])
	initial.initializeWeights(false)
	return &apiv1.RoundTask{Model: DefaultModelName, Phase: phase, Shared: initial.getWeights(), Base: base}
}

func TestRoundChangesTheTrunkAndDoesNotDependOnEarlierTasks(t *testing.T) {
	trainer, task := newTestTrainer(outlineStudio, 16), createRoundTask(t, trunkPhase)
	first, err := trainer.TrainRound(t.Context(), task)
	require.NoError(t, err)
	require.NotEqual(t, task.GetShared(), first.GetWeights())
	trainGenerator(t, trainer, createGeneratorTask(t, hatchStudio))
	second, err := trainer.TrainRound(t.Context(), task)
	require.NoError(t, err)
	require.Equal(t, first.GetWeights(), second.GetWeights())
}

func TestTrainRoundRefusesInvalidTasks(t *testing.T) {
	for expected, change := range map[string]func(*apiv1.RoundTask){
		`for model "other"`:    func(task *apiv1.RoundTask) { task.Model = "other" },
		"phase is 2":           func(task *apiv1.RoundTask) { task.Phase = 2 },
		"got 3 values":         func(task *apiv1.RoundTask) { task.Shared = task.Shared[:3] },
		"value 5 is NaN":       func(task *apiv1.RoundTask) { task.Shared[5] = float32(math.NaN()) },
		"base: load generator": func(task *apiv1.RoundTask) { task.Phase, task.Base = trunkPhase, []byte{1} },
	} {
		task := createRoundTask(t, headPhase)
		change(task)
		_, err := newTestTrainer(outlineStudio, 16).TrainRound(t.Context(), task)
		require.ErrorContains(t, err, expected)
	}
}

func TestCancellationStopsTraining(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := newTestTrainer(outlineStudio, 16).Pretrain(ctx, 1)
	require.ErrorIs(t, err, context.Canceled)
	_, err = newTestTrainer(outlineStudio, 16).TrainRound(ctx, createRoundTask(t, trunkPhase))
	require.ErrorIs(t, err, context.Canceled)
}

func TestBlankPairsGiveFiniteWeights(t *testing.T) {
	trainer, err := NewTrainer(DefaultModelName, dataset.NewPairs(64, 16))
	require.NoError(t, err)
	for _, phase := range []uint32{trunkPhase, headPhase} {
		result, err := trainer.TrainRound(t.Context(), createRoundTask(t, phase))
		require.NoError(t, err)
		require.NoError(t, checkValues(result.GetWeights(), len(result.GetWeights())))
	}
}

// encodeRandomGenerator returns a generator of the members a and b, with the weights 0.25 and 0.75.
func encodeRandomGenerator(t testing.TB) []byte {
	random, styles := rand.New(rand.NewPCG(1, 1)), []*style{newStyle(16), newStyle(16)}
	for _, s := range styles {
		s.regionWeights.FillUniform(random, 0.3)
	}
	encoded, err := encodeGenerator(generatorHeader{Model: DefaultModelName, Members: []member{{"a", 0.25}, {"b", 0.75}}}, styles...)
	require.NoError(t, err)
	return encoded
}

func TestDraw(t *testing.T) {
	generator, err := LoadGenerator(encodeRandomGenerator(t))
	require.NoError(t, err)
	photos := synthetic.NewStudio(1, 0).RenderPairs(19, 16).Photos
	draw := func(photos []uint8, weights map[string]float64, seed uint64) []uint8 {
		sketches, err := generator.Draw(photos, weights, seed)
		require.NoError(t, err)
		return sketches
	}
	blend := draw(photos, nil, 1)
	require.Equal(t, blend, draw(photos, map[string]float64{"a": 1, "b": 3}, 1))
	require.Equal(t, blend[17*256:18*256], draw(photos[17*256:18*256], nil, 1), "a sketch does not depend on other photos")
	require.NotEqual(t, blend, draw(photos, nil, 2))
	require.Empty(t, draw(nil, nil, 1))

	first, second := draw(photos, map[string]float64{"a": 2}, 1), draw(photos, map[string]float64{"b": 1}, 1)
	require.NotEqual(t, first, second)
	for i, ink := range blend {
		require.InDelta(t, 0.25*float64(first[i])+0.75*float64(second[i]), ink, 1)
	}

	for expected, weights := range map[string]map[string]float64{
		`studio "c"`: {"c": 1}, "a is -1": {"a": -1}, "b is NaN": {"b": math.NaN()}, "sum to 0": {}, "sum to +Inf": {"a": math.Inf(1)},
	} {
		_, err := generator.Draw(photos, weights, 1)
		require.ErrorContains(t, err, expected)
	}
	_, err = generator.Draw(photos[:100], nil, 1)
	require.ErrorContains(t, err, "100 bytes")
}

func TestLoadGeneratorRefusesDamagedRecords(t *testing.T) {
	encoded := encodeRandomGenerator(t)
	for index, expected := range map[int]string{0: "not a generator record", 4: "format version is 2", 8: "corrupt", 2000: "corrupt"} {
		damaged := slices.Clone(encoded)
		damaged[index]++
		_, err := LoadGenerator(damaged)
		require.ErrorContains(t, err, expected)
	}
	for _, length := range []int{0, 11, 16, len(encoded) - 4} {
		_, err := LoadGenerator(encoded[:length])
		require.Error(t, err)
	}
}
