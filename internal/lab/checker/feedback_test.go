package checker

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// drawManifest returns a manifest of three tensors and two averaged phases, and its weight count.
func drawManifest(t *rapid.T) (manifest *apiv1.Manifest, weightCount int) {
	manifest = &apiv1.Manifest{Name: "random", RoundTimeoutMs: 1}
	for i := range 3 {
		size := rapid.OneOf(rapid.IntRange(1, 300), rapid.IntRange(1, 3), rapid.Just(blockSize+5)).Draw(t, "size")
		manifest.Tensors = append(manifest.Tensors, &apiv1.Tensor{
			Name: fmt.Sprint(i), Shape: []uint32{uint32(size)}, Kind: apiv1.TensorKind_TENSOR_KIND_AVERAGED,
			MaxDeltaNorm:          model.MaxDeltaNorm,
			FractionBits:          rapid.Uint32Range(10, 28).Draw(t, "fractionBits"),
			QuantizerStepPermille: rapid.SampledFrom([]uint32{2000, 1, 300, 6000}).Draw(t, "stepPermille"),
		})
		weightCount += size
	}
	for range 2 {
		roundCount := rapid.Uint32Range(1, 5).Draw(t, "roundCount")
		manifest.Phases = append(manifest.Phases, &apiv1.Phase{RoundCount: roundCount, Tensors: []string{"0", "1", "2"}})
	}
	return manifest, weightCount
}

func TestCheckerRecomputesExactlyTheUpdatesOfLevel2(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		manifest, weightCount := drawManifest(t)
		zeros := make([]float32, weightCount)
		definition, err := model.NewModel(manifest, zeros, nil)
		require.NoError(t, err)
		layout, err := model.NewLayout(definition)
		require.NoError(t, err)
		roundCount := rapid.Uint32Range(2, layout.GetRoundCount()).Draw(t, "requested rounds")
		layout = layout.ResolvePlan(&apiv1.MixSpec{Request: &apiv1.MixRequest{HeadKey: []byte{1}, RoundCount: roundCount}})
		manifest = resolveSealedPlan(manifest, roundCount)
		budgetBytes := rapid.SampledFrom([]int{apiv1.MaxBudgetBytes, 20 + weightCount/10}).Draw(t, "budgetBytes")
		random, averager := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), layout.NewAverager(budgetBytes)
		decode := func(payload []byte) []decodedTensor {
			decoded, err := decodePayload(payload, manifest.GetTensors())
			require.NoError(t, err)
			return decoded
		}
		var feedback *feedbackState
		for version := uint32(1); version <= roundCount; version++ {
			if isFirstOfPhase(manifest, version) {
				feedback = &feedbackState{version: version - 1, residuals: map[string][]int64{}}
			}
			var payloads [][]byte
			var deltas [][]decodedTensor
			for range 1 + random.IntN(3) {
				values, scale := make([]float32, weightCount), math.Pow(10, 4*random.Float64()-4)
				for i := range values {
					values[i] = float32(scale * random.NormFloat64())
				}
				payload, err := layout.EncodeDelta(0, zeros, values, budgetBytes)
				require.NoError(t, err)
				payloads, deltas = append(payloads, payload), append(deltas, decode(payload))
			}
			encoded, normLimit, err := averager.AverageRound(payloads)
			require.NoError(t, err)
			update, receipt := decode(encoded), &apiv1.Receipt{NormLimit: normLimit}
			isFaulty := version == roundCount && random.IntN(2) == 0
			if isFaulty && update[0].stepCode != 0 && random.IntN(2) == 0 {
				update[0].stepCode += 40
			} else if isFaulty {
				receipt.NormLimit++
			}
			err = feedback.compareUpdate(manifest, receipt, deltas, update, budgetBytes < apiv1.MaxBudgetBytes)
			require.Equal(t, isFaulty, err != nil, "version %d: %v", version, err)
		}
	})
}
