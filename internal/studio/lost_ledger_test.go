package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestLedgerAndEventReportTheLossOfTheState(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	countMarks := func() (markCount int) {
		require.NoError(t, studio.agent.store.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
			if entry.GetIsStateLoss() {
				markCount++
			}
			return nil
		}))
		return markCount
	}
	startAgents(studio)
	require.Zero(t, countMarks())
	studio.restartWithout()
	require.Equal(t, 1, countMarks())
	studio.waitForEvent("state_lost")
	studio.stopAgent()
	startAgents(studio)
	require.Equal(t, 1, countMarks())
}
