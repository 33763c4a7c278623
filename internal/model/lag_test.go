package model

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Each member moves a fifth of the way to its optimum per round. The residuals delay that, and a long delay must not overshoot.
func TestTrunkApproachesTheOptimumUnderATightBudget(t *testing.T) {
	const size, roundCount, scale = 4000, 60, 0.01
	// measureError returns the trunk's final distance to the mean of the members' optima, relative to the initial one.
	measureError := func(bitsPerWeight float64, disagreement float32) float64 {
		mix, budgetBytes := newSimulatedMix(t, newTrunkManifest(size, 2000, roundCount)), int(bitsPerWeight*size/8)
		averager, optimum, offsets := mix.layout.NewAverager(budgetBytes), generateNormalValues(size, scale, 1), generateNormalValues(size, scale, 2)
		var residuals [2][]float32
		for range roundCount {
			var payloads [][]byte
			for member, offsetFactor := range []float32{-disagreement, disagreement} {
				base, trained := mix.weights.GetShared(), make([]float32, size)
				mix.layout.AddDelayedChange(0, base, residuals[member], budgetBytes)
				for i := range trained {
					trained[i] = base[i] + (optimum[i]+offsetFactor*offsets[i]-base[i])/5
				}
				delta, err := mix.layout.EncodeDeltaWithFeedback(0, base, trained, residuals[member], budgetBytes)
				require.NoError(t, err)
				residuals[member], payloads = delta.Residual, append(payloads, delta.Payload)
			}
			update, _, err := averager.AverageRound(payloads)
			require.NoError(t, err)
			receipt := &apiv1.Receipt{Version: mix.weights.GetVersion() + 1, UpdateDigest: Digest(update)}
			receipt.Hash = HashReceipt(mix.weights.GetHash(), receipt)
			require.NoError(t, mix.weights.ApplyVersion(&apiv1.Version{Receipt: receipt, Update: update}))
		}
		return measureRMSError(optimum, mix.weights.GetShared()) / scale
	}
	require.Less(t, measureError(1, 0), 0.01)
	require.Less(t, measureError(0.5, 0), 0.01)
	require.Less(t, measureError(0.16, 0), 0.25)
	require.Less(t, measureError(0.3, 0.5), 0.4)
}

func TestSparseDeltaCarriesValuesOfOneMagnitude(t *testing.T) {
	const size, budgetBytes = 4000, 100
	layout, trained := newSimulatedMix(t, newTrunkManifest(size, 2000, 1)).layout, slices.Repeat([]float32{1.0 / 128}, size)
	delta, err := layout.EncodeDeltaWithFeedback(0, make([]float32, size), trained, nil, budgetBytes)
	require.NoError(t, err)
	require.Less(t, len(delta.Payload), budgetBytes)
	delayed := slices.DeleteFunc(delta.Residual, func(value float32) bool { return value < trained[0]/10 })
	require.Equal(t, 8*budgetBytes/sparseValueBits, size-len(delayed))
}
