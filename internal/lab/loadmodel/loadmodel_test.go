package loadmodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

func newSyntheticLayout(t testing.TB, deltaBytes int) *model.Layout {
	definition, err := NewModel(deltaBytes)
	require.NoError(t, err)
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	return layout
}

func TestSyntheticDeltasAreValidAndCloseToTheirSize(t *testing.T) {
	for _, deltaBytes := range []int{32, 300, 2048, 16_000, 399_999} {
		layout := newSyntheticLayout(t, deltaBytes)
		require.EqualValues(t, 12, layout.GetRoundCount())
		var payloads [][]byte
		for seed := range uint64(3) {
			payload := GenerateDelta(layout, 0, seed)
			require.Nil(t, layout.ValidateDelta(0, payload))
			require.LessOrEqual(t, len(payload), deltaBytes)
			require.Greater(t, len(payload), deltaBytes*97/100-12)
			require.Equal(t, payload, GenerateDelta(layout, 0, seed))
			require.NotContains(t, payloads, payload)
			payloads = append(payloads, payload)
		}
		update, err := layout.AverageDeltas(0, payloads, apiv1.MaxBudgetBytes)
		require.NoError(t, err)
		require.Less(t, len(update), apiv1.MaxBudgetBytes)
		t.Logf("deltaBytes %d: deltas of %d, %d and %d bytes, update of %d",
			deltaBytes, len(payloads[0]), len(payloads[1]), len(payloads[2]), len(update))
		require.Nil(t, layout.ValidateDelta(1, GenerateDelta(layout, 1, 0)))
	}
}

func TestSyntheticModelRefusesTheBudget(t *testing.T) {
	_, err := NewModel(apiv1.MaxBudgetBytes)
	require.ErrorContains(t, err, "is 400000, expected 32 to 399999")
}

func TestSyntheticDeltasDoNotRepeat(t *testing.T) {
	for _, deltaBytes := range []int{minDeltaBytes, 1000} {
		layout, seen := newSyntheticLayout(t, deltaBytes), map[string]bool{}
		var payload []byte
		for seed := range uint64(30 * templateCount) {
			payload = WriteDelta(payload, layout, 0, seed)
			require.Nil(t, layout.ValidateDelta(0, payload))
			require.False(t, seen[string(payload)])
			seen[string(payload)] = true
		}
	}
}
