package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// The test replaces segmentSize, so it is not parallel.
func TestUpdateDoesNotDependOnItsSegments(t *testing.T) {
	defer func(original int) { segmentSize = original }(segmentSize)
	const size = 4*blockSize + 77
	for _, stepPermille := range []uint32{50, 1130, 4200} {
		layout, round := newFlatLayout(t, size, stepPermille), Round{BudgetBytes: apiv1.MaxBudgetBytes}
		layout.roundCounts[0] = 4
		for seed := range uint64(3) {
			// Each delta has an empty block, and an outlier that needs a gamma code.
			values := generateNormalValues(size, 0.01, seed)
			clear(values[seed*blockSize:][:blockSize])
			values[(seed+1)*blockSize] = 1.5
			round.Payloads = append(round.Payloads, encodeValues(t, layout, 0, values, apiv1.MaxBudgetBytes))
		}
		for round.BaseVersion = range uint32(2) {
			segmentSize = 5 * blockSize
			expectedUpdate, expectedResidual, err := layout.ComputeUpdate(round)
			require.NoError(t, err)
			segmentSize = 2 * blockSize
			update, residual, err := layout.ComputeUpdate(round)
			require.NoError(t, err)
			require.Equal(t, [][]byte{expectedUpdate, expectedResidual}, [][]byte{update, residual})
			round.Residual = residual
		}
	}
}
