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

func TestDeltasAtTheNormBoundOfSeveralSegmentedTensorsAreAveraged(t *testing.T) {
	size, manifest := 2*segmentSize, newTrunkManifest(1, 1130, 3)
	manifest.Tensors, manifest.Phases[0].Tensors = manifest.Tensors[1:], []string{"first", "second", "third"}
	for _, name := range manifest.Phases[0].Tensors {
		tensor := newTestTensor(name, apiv1.TensorKind_TENSOR_KIND_AVERAGED, 1130, uint32(size))
		tensor.MaxDeltaNorm = 1 << (testFractionBits + 1)
		manifest.Tensors = append(manifest.Tensors, tensor)
	}
	layout := newZeroLayout(t, manifest)
	payload := encodeValues(t, layout, 0, generateNormalValues(3*size, 1, 1), apiv1.MaxBudgetBytes)
	update, _, err := layout.NewAverager(apiv1.MaxBudgetBytes).AverageRound([][]byte{payload, payload})
	require.NoError(t, err)

	defer func(original int) { segmentSize = original }(segmentSize)
	segmentSize *= 3
	expected, _, err := layout.NewAverager(apiv1.MaxBudgetBytes).AverageRound([][]byte{payload, payload})
	require.NoError(t, err)
	require.Equal(t, expected, update)
}
