package studio

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/pendingtraffic"
)

func readPendingBytes(home string) uint64 {
	return pendingtraffic.NewCounter(home).RefreshCount()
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
	config.roleTraffic = newRoleTraffic(home)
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

func TestLedgerIncludesTheTrafficOfAStandbyAndOfCommands(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop := startLaptop(studios[0])
	desk, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	require.Positive(t, readPendingBytes(desk.config.Home), "the join has sent bytes")
	desk.startRoles()
	laptop.waitForStandby()

	const commandBytes = 1 << 30 // It far exceeds the homes' own traffic.
	for index, home := range []*testHome{desk, laptop} {
		command := pendingtraffic.NewCounter(home.config.Home)
		command.AddBytes(commandBytes)
		coordinatortest.WaitUntil(t, "the ledger has the command's bytes", func() bool {
			command.RefreshCount()                          // A call stores nothing if the home's process holds the lock for 20 ms.
			laptop.agent.config.roleTraffic.recordPending() // The ledger's loop does that every 10 s.
			require.NoError(t, laptop.agent.ledger.Flush(time.Now()))
			return sumLedgerBytes(t, laptop.agent.store) >= uint64(index+1)*commandBytes
		})
		coordinatortest.WaitUntil(t, "no byte is pending", func() bool { return readPendingBytes(home.config.Home) == 0 })
	}
}
