package checker

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// The tests in this file compare internal/model with the plain implementation of this package.

func TestAverageAgreesWithThePlainImplementation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tensor := &apiv1.Tensor{
			Name: "weight", Kind: apiv1.TensorKind_TENSOR_KIND_AVERAGED, FractionBits: 20,
			Shape: []uint32{rapid.SampledFrom([]uint32{
				1, 2, 63, 64, 65, 700, 700, 700, blockSize, blockSize + 17,
			}).Draw(t, "size")},
			MaxDeltaNorm:          rapid.Uint64Range(1, model.MaxDeltaNorm).Draw(t, "maxNorm"),
			QuantizerStepPermille: rapid.Uint32Range(1, 6000).Draw(t, "stepPermille"),
		}
		tensors, size := []*apiv1.Tensor{tensor}, countWeights(tensor)
		base := make([]float32, size)
		built, err := model.NewModel(&apiv1.Manifest{
			Name: "test", Tensors: tensors, Phases: []*apiv1.Phase{{RoundCount: 1, Tensors: []string{"weight"}}}, RoundTimeoutMs: 1,
		}, base, nil)
		require.NoError(t, err)
		layout, err := model.NewLayout(built)
		require.NoError(t, err)
		budgetBytes := rapid.IntRange(8+size/64, 8+4*size).Draw(t, "budgetBytes")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))

		var payloads [][]byte
		sum := newDeltaSum()
		for range rapid.IntRange(1, apiv1.MaxCohortSize).Draw(t, "deltaCount") {
			trained, scale := make([]float32, size), rapid.SampledFrom([]float64{0, 1e-6, 1e-3, 1, 1e30}).Draw(t, "scale")
			for i := range trained {
				trained[i] = float32(random.NormFloat64() / (random.Float64() + 1e-3) * scale) // heavy tails
			}
			payload, err := layout.EncodeDelta(0, base, trained, budgetBytes)
			require.NoError(t, err)
			require.Less(t, len(payload), budgetBytes)
			decoded, err := decodePayload(payload, tensors)
			require.NoError(t, err)
			require.True(t, decoded[0].isWithinNorm(int64(tensor.GetMaxDeltaNorm())))
			sum.addDelta(payload, tensors, decoded)
			payloads = append(payloads, payload)
		}
		update, err := layout.AverageDeltas(0, payloads, budgetBytes)
		require.NoError(t, err)
		require.Less(t, len(update), budgetBytes)
		decoded, err := decodePayload(update, tensors)
		require.NoError(t, err)
		require.NoError(t, sum.compareWithMean("weight", decoded[0], len(update) >= budgetBytes/16))
	})
}

// FuzzDecodersAgree requires both decoders to accept the same payloads, and to read the same values from them.
func FuzzDecodersAgree(f *testing.F) {
	built := newTestModel(f, testTrunkSize)
	layout, err := model.NewLayout(built)
	require.NoError(f, err)
	tensors := listPhaseTensors(built.GetManifest(), 0)
	random := rand.New(rand.NewPCG(1, 2))
	for _, budgetBytes := range []int{16, 25, 40, 1000} {
		trained := make([]float32, testTrunkSize+8)
		for i := range trained {
			trained[i] = float32(random.NormFloat64()/(random.Float64()+0.01)) / 1000
		}
		payload, err := layout.EncodeDelta(0, make([]float32, len(trained)), trained, budgetBytes)
		require.NoError(f, err)
		update, err := layout.AverageDeltas(0, slices.Repeat([][]byte{payload}, 6), 1000)
		require.NoError(f, err)
		f.Add(payload)
		f.Add(update)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		decoded, err := decodePayload(payload, tensors)
		isValid := err == nil && !slices.ContainsFunc(decoded, func(tensor decodedTensor) bool {
			return !tensor.isWithinNorm(int64(tensors[0].GetMaxDeltaNorm()))
		})
		refusal := layout.ValidateDelta(0, payload)
		require.Equal(t, isValid, refusal == nil, "plain decoder: %v; refusal: %v", err, refusal)
		if !isValid {
			return
		}
		update, err := layout.AverageDeltas(0, [][]byte{payload}, apiv1.MaxBudgetBytes)
		require.NoError(t, err)
		decodedUpdate, err := decodePayload(update, tensors)
		require.NoError(t, err)
		sum := newDeltaSum()
		sum.addDelta(payload, tensors, decoded)
		for i, tensor := range tensors {
			require.NoError(t, sum.compareWithMean(tensor.GetName(), decodedUpdate[i], false))
		}
	})
}
