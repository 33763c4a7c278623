package model

import (
	"math/rand/v2"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestEveryHeadFitsAnAdmittedBudget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{1, 3, 40, 1000, blockSize + 1} {
		layout := newZeroLayout(t, newTrunkManifest(size, 20, 1))
		budgetBytes := sort.Search(apiv1.MaxBudgetBytes, func(sizeBytes int) bool { return layout.CheckHeadBudget(sizeBytes) == nil })
		for attempt := range 150 {
			// Values at the rounding thresholds of the largest step have the most entropy.
			values, nonzeroShare, largeShare := generateNormalValues(size, 1, 1), 0.2+0.8*random.Float64(), 0.15*random.Float64()
			for i := 0; i < size && attempt > 0; i++ {
				magnitude := float32(0)
				if share := random.Float64(); share < largeShare {
					magnitude = 3
				} else if share < nonzeroShare {
					magnitude = 1
				}
				values[i] = magnitude * float32(2*random.IntN(2)-1)
			}
			plaintext, err := layout.EncodeHead(Head{Weights: values}, budgetBytes-SealingOverheadBytes)
			require.NoError(t, err)
			_, err = layout.DecodeHead(plaintext)
			require.NoError(t, err)
		}
	}
}

func TestHeadAboveTheLargestBudgetIsRefused(t *testing.T) {
	layout, err := indexManifest(newTrunkManifest(2_000_000, 20, 1))
	require.NoError(t, err)
	require.ErrorContains(t, layout.CheckHeadBudget(apiv1.MaxBudgetBytes), "fewer per-member weights")
}
