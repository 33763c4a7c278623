package model

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// The test replaces kernels, so it is not parallel.
func TestEveryKernelSetAndBothPathsReachTheSameMergedVersion(t *testing.T) {
	defer func(original kernelSet) { kernels = original }(kernels)
	rapid.Check(t, func(t *rapid.T) {
		const roundCount = 5
		size := rapid.OneOf(rapid.IntRange(1, 100), rapid.IntRange(blockSize-20, blockSize+20)).Draw(t, "size")
		manifest := newTrunkManifest(size, rapid.Uint32Range(10, 4200).Draw(t, "stepPermille"), roundCount)
		manifest.MomentumPermille = rapid.SampledFrom([]uint32{0, 500}).Draw(t, "momentumPermille")
		exponents := rapid.SliceOfN(rapid.IntRange(-9, 3), roundCount, roundCount).Draw(t, "exponents")
		var hashes [][]byte
		for _, kernels = range supportedKernels {
			mix := newSimulatedMix(t, manifest)
			following, skipping := mix.layout.NewWeights(sealedSpec), mix.layout.NewWeights(sealedSpec)
			for round, exponent := range exponents {
				deviation := math.Pow10(exponent)
				version := mix.commitRound(generateNormalValues(size, deviation, uint64(round)), generateNormalValues(size, deviation, 9))
				if receipt := version.Receipt; receipt.Version == roundCount {
					merged, err := following.ComputeMergedUpdate(version.Update)
					require.NoError(t, err)
					maxChange := max(slices.Max(mix.weights.shared), -slices.Min(mix.weights.shared)) // The initial weights are 0.
					require.Equal(t, maxChange > maxUpdateNorm, merged == nil, "the largest change is %d", maxChange)
					if merged == nil {
						return
					}
					receipt.MergedUpdateDigest = Digest(merged)
					receipt.Hash = HashReceipt(following.GetHash(), receipt)
					require.NoError(t, skipping.LoadCheckpoint(&apiv1.Checkpoint{Receipt: receipt, MergedUpdate: merged}))
				}
				require.NoError(t, following.ApplyVersion(version))
			}
			exact, rounded := mix.weights.GetShared(), skipping.GetShared()
			require.Equal(t, following.GetShared(), rounded)
			require.LessOrEqual(t, measureRMSError(exact, rounded), measureRMSError(exact, make([]float32, size))/7)
			hashes = append(hashes, following.GetHash())
			require.Equal(t, hashes[0], following.GetHash())
		}
	})
}
