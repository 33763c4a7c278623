package model

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// BenchmarkCodec reports delta bytes per second on one core. It cycles through many independent normal deltas, so
// that the branch predictor cannot learn them.
func BenchmarkCodec(b *testing.B) {
	const cohortSize = 4
	for _, regime := range []struct {
		name         string
		size         int
		stepPermille uint32
	}{{"400B", 2480, 2000}, {"16KB", 64_000, 1130}, {"390KB", 1_560_000, 1130}, {"sparse", 2_800_000, 4200}} {
		layout := newFlatLayout(b, regime.size, regime.stepPermille)
		var payloads [][]byte
		for seed := range cohortSize * max(1, 1_000_000/regime.size) {
			payloads = append(payloads, encodeValues(b, layout, 0,
				generateNormalValues(regime.size, 0.01+float64(seed%5)/3000, uint64(seed)), apiv1.MaxBudgetBytes))
		}
		runBenchmark := func(operation string, deltaCount int, run func(cohort [][]byte)) {
			b.Run(fmt.Sprint(regime.name, "/", operation), func(b *testing.B) {
				b.SetBytes(int64(deltaCount * len(payloads[0])))
				b.ReportAllocs()
				for i := 0; b.Loop(); i = (i + cohortSize) % len(payloads) {
					run(payloads[i : i+cohortSize])
				}
			})
		}
		runBenchmark("validate", cohortSize, func(cohort [][]byte) {
			for _, payload := range cohort {
				require.Nil(b, layout.ValidateDelta(0, payload))
			}
		})
		round := Round{BudgetBytes: apiv1.MaxBudgetBytes}
		layout.roundCounts[0] = 16
		runBenchmark("update", cohortSize, func(cohort [][]byte) {
			var err error
			round.BaseVersion, round.Payloads = (round.BaseVersion+1)%15, cohort
			_, round.Residual, err = layout.ComputeUpdate(round)
			require.NoError(b, err)
		})
		b.Logf("%s: a delta has %d bytes, and the residual %d", regime.name, len(payloads[0]), len(round.Residual))
		runBenchmark("level-1-average", cohortSize, func(cohort [][]byte) {
			_, err := layout.AverageDeltas(0, cohort, apiv1.MaxBudgetBytes)
			require.NoError(b, err)
		})
		weights := newTestWeights(layout)
		version, initialReceipt := buildNextVersion(b, weights, payloads[:cohortSize]...), weights.receipt
		runBenchmark("apply", cohortSize, func([][]byte) {
			weights.receipt = initialReceipt
			require.NoError(b, weights.ApplyVersion(version))
		})
		base, trained := make([]float32, regime.size), generateNormalValues(regime.size, 0.01, 1)
		runBenchmark("encode", 1, func([][]byte) {
			_, err := layout.EncodeDelta(0, base, trained, apiv1.MaxBudgetBytes)
			require.NoError(b, err)
		})
	}
}
