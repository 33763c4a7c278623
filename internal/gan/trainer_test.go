package gan

import (
	"context"
	"encoding/hex"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// Studios of different releases and architectures share a model by name, so a changed digest needs a new name.
func TestDefaultModelIsPinned(t *testing.T) {
	layout, err := getDefaultLayout()
	require.NoError(t, err)
	require.Equal(t, "2b61d3107f7daf59d2098c4924abf471a0839c498ba52d06ba2114589f532ddc", hex.EncodeToString(layout.GetDigest()))
}

func TestNewTrainerRefusesUnusableInput(t *testing.T) {
	_, err := NewTrainer("other", dataset.NewPairs(100, 16))
	require.ErrorContains(t, err, `model "other" is not built in`)
	_, err = NewTrainer(DefaultModelName, dataset.NewPairs(31, 16))
	require.ErrorContains(t, err, "has 31 pairs")
	_, err = NewTrainer(DefaultModelName, dataset.NewPairs(100, 8))
	require.ErrorContains(t, err, "have size 8")
}

func TestTrainingAndHeldOutSamplesPartitionThePairs(t *testing.T) {
	for _, pairCount := range []int{32, 63, 64, 65} {
		random, isHeldOut := newTestTrainer().newWorkspace(1).random, map[int]bool{}
		for range 2000 {
			isHeldOut[sampleHeldOutIndex(random, pairCount)] = true
		}
		for range 2000 {
			index := sampleTrainingIndex(random, pairCount)
			require.True(t, index < pairCount && !isHeldOut[index], "index %d of %d", index, pairCount)
			isHeldOut[index] = false
		}
		require.Len(t, isHeldOut, pairCount)
	}
}

func createRoundTask(phase uint32) *apiv1.RoundTask {
	a := newTestAdversary()
	return &apiv1.RoundTask{Model: DefaultModelName, Phase: phase, Shared: a.trunk.getWeights(), Row: a.realMean}
}

func TestTrainRoundRefusesInvalidTasks(t *testing.T) {
	for expected, change := range map[string]func(*apiv1.RoundTask){
		`for model "other"`:        func(task *apiv1.RoundTask) { task.Model = "other" },
		"phase is 2":               func(task *apiv1.RoundTask) { task.Phase = 2 },
		"got 3 values":             func(task *apiv1.RoundTask) { task.Shared = task.Shared[:3] },
		"value 5 is NaN":           func(task *apiv1.RoundTask) { task.Row[5] = float32(math.NaN()) },
		"local_state: the 1 bytes": func(task *apiv1.RoundTask) { task.Phase, task.LocalState = trunkPhase, []byte{1} },
	} {
		task := createRoundTask(headPhase)
		change(task)
		_, err := newTestTrainer().TrainRound(t.Context(), task)
		require.ErrorContains(t, err, expected)
	}
}

func TestCancellationStopsTraining(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := newTestTrainer().Pretrain(ctx, 1)
	require.ErrorIs(t, err, context.Canceled)
	_, err = newTestTrainer().TrainRound(ctx, createRoundTask(trunkPhase))
	require.ErrorIs(t, err, context.Canceled)
}

func TestBlankPairsGiveFiniteWeights(t *testing.T) {
	trainer, err := NewTrainer(DefaultModelName, dataset.NewPairs(64, 16))
	require.NoError(t, err)
	for _, phase := range []uint32{trunkPhase, headPhase} {
		result, err := trainer.TrainRound(t.Context(), createRoundTask(phase))
		require.NoError(t, err)
		require.NoError(t, checkValues(result.GetWeights(), len(result.GetWeights())))
	}
}

// encodeRandomGenerator returns a generator of the members a and b, with the weights 0.25 and 0.75.
func encodeRandomGenerator(t *testing.T) []byte {
	a := newTestAdversary()
	styles := []*nn.Parameter{newStyle(a.config), newStyle(a.config), newStyle(a.config)}
	for _, style := range styles {
		style.FillUniform(a.random, 0.3)
	}
	a.network.convolutions[a.config.GeneratorDepth].Biases.Values[0] = 1.5
	encoded, err := encodeGenerator(a.network, []member{{"a", 0.25}, {"b", 0.75}}, styles[:2], styles[2])
	require.NoError(t, err)
	return encoded
}

func TestDraw(t *testing.T) {
	generator, err := LoadGenerator(encodeRandomGenerator(t))
	require.NoError(t, err)
	photos := newTestTrainer().pairs.Photos[:19*256]
	draw := func(photos []uint8, weights map[string]float64, seed uint64) []uint8 {
		sketches, err := generator.Draw(photos, weights, seed)
		require.NoError(t, err)
		return sketches
	}
	blend := draw(photos, nil, 1)
	require.Equal(t, blend, draw(photos, map[string]float64{"a": 1, "b": 3}, 1), "the requested weights give the refined blend")
	require.Equal(t, blend[17*256:18*256], draw(photos[17*256:18*256], nil, 1), "a sketch does not depend on other photos")
	require.NotEqual(t, blend, draw(photos, nil, 2))
	require.Empty(t, draw(nil, nil, 1))

	pure, err := generator.createStyle(map[string]float64{"b": 2})
	require.NoError(t, err)
	require.Equal(t, generator.styles[1].Values, pure.Values)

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
	for index, expected := range map[int]string{0: "not a record", 4: "format version is 2", 8: "corrupt", 5000: "corrupt"} {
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
