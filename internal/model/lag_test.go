package model

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// Each member moves a fifth of the way to one optimum per round. The residuals delay that, and a long delay overshoots.
func TestTrunkApproachesTheOptimumUnderATightBudget(t *testing.T) {
	const size, roundCount, scale = 4000, 60, 0.01
	// measureError returns the trunk's final distance to the optimum, relative to the initial one.
	measureError := func(bitsPerWeight float64) float64 {
		mix, budgetBytes := newSimulatedMix(t, newTrunkManifest(size, 2000, roundCount)), int(bitsPerWeight*size/8)
		averager, optimum := mix.layout.NewAverager(budgetBytes), generateNormalValues(size, scale, 1)
		var residual []float32
		for range roundCount {
			base, trained := mix.weights.GetShared(), make([]float32, size)
			for i := range trained {
				trained[i] = base[i] + (optimum[i]-base[i])/5
			}
			delta, err := mix.layout.EncodeDeltaWithFeedback(0, base, trained, residual, budgetBytes)
			require.NoError(t, err)
			residual = delta.Residual
			update, _, err := averager.AverageRound([][]byte{delta.Payload, delta.Payload})
			require.NoError(t, err)
			receipt := &apiv1.Receipt{Version: mix.weights.GetVersion() + 1, UpdateDigest: Digest(update)}
			receipt.Hash = HashReceipt(mix.weights.GetHash(), receipt)
			require.NoError(t, mix.weights.ApplyVersion(&apiv1.Version{Receipt: receipt, Update: update}))
		}
		return measureRMSError(optimum, mix.weights.GetShared()) / scale
	}
	require.Less(t, measureError(1), 0.01)
	var violation error
	if relativeError := measureError(0.16); relativeError >= 1 {
		violation = fmt.Errorf("at 0.16 bit per weight, the trunk ends %.1f times as far from the optimum as it began", relativeError)
	}
	knownbug.ExpectFailure(t, "sparse-trunk", violation)
}
