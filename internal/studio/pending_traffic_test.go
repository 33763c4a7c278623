package studio

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func readPendingBytes(home string) uint64 {
	traffic := roleTraffic{home: home}
	traffic.loadPendingLocked()
	return traffic.pendingBytes
}

func TestLedgerIncludesACommandInAStoppedHome(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	home := studios[0].config.Home
	var sentBytes uint64
	for range 2 {
		_, err := restrictHome(t.Context(), home, &apiv1.Sharing{})
		require.NoError(t, err)
		require.Greater(t, readPendingBytes(home), sentBytes)
		sentBytes = readPendingBytes(home)
	}
	config := studios[0].config
	config.roleTraffic = &roleTraffic{home: home}
	for range 2 { // These agents do not run, and send nothing.
		agent, err := New(config)
		require.NoError(t, err)
		var ledgerBytes uint64
		require.NoError(t, agent.store.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
			ledgerBytes += entry.GetSizeBytes()
			return nil
		}))
		require.NoError(t, agent.closeComponents())
		require.Equal(t, sentBytes, ledgerBytes)
	}
}

func TestKnownBugLedgerOmitsAStandbyUntilItsTakeover(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	_, desk := startHomes(studios[0])
	var violation error
	if desk.stopAgent(); readPendingBytes(desk.config.Home) > 0 {
		violation = errors.New("no ledger has the standby's requests")
	}
	knownbug.ExpectFailure(t, "ledger-without-agent", violation)
}
