package studio

import (
	"slices"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// requireDeltasOfOneMix requires a ledger with one delta for each round of one mix. It may also have previews for that mix, which
// a member sends if the rounds are slow.
func (s *testStudio) requireDeltasOfOneMix() {
	s.t.Helper()
	deltas, _ := s.readLedger()
	var rounds []uint32
	for _, delta := range deltas {
		require.Equal(s.t, deltas[0].GetMix(), delta.GetMix())
		if !isPreviewEntry(delta) {
			rounds = append(rounds, delta.GetRound())
		}
	}
	require.Len(s.t, slices.Compact(rounds), testRoundCount)
}

func isPreviewEntry(entry *apiv1.LedgerEntry) bool {
	return entry.GetRound() == 0 && entry.GetDeposit() == nil
}
