package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestDepositRoundTripsAndRefusesTruncation(t *testing.T) {
	definition, err := NewModel(newTrunkManifest(4, 10, 1), []float32{0.1, 0.2, -0.3, 0}, make([]float32, 4))
	require.NoError(t, err)
	layout, err := NewLayout(definition)
	require.NoError(t, err)
	trunk := []float32{0.11, 0.18, -0.3, 0.03}
	payload, err := layout.EncodeDeposit(trunk, apiv1.MaxBudgetBytes)
	require.NoError(t, err)
	for range 2 { // Decoding leaves the initial weights unchanged.
		decoded, err := layout.DecodeDeposit(payload)
		require.NoError(t, err)
		require.InDeltaSlice(t, trunk, decoded, 0.001)
	}
	_, err = layout.DecodeDeposit(payload[:len(payload)-1])
	require.Error(t, err)
}
