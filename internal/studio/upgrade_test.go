package studio

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestApprovalOf178d49dOutlastsTheUpgrade(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	requestApproval(requester, member)
	member.waitForEvent("approval_requested")
	credentials := member.agent.credentials
	member.stopAgent()

	// That release told only the coordinator, and stored its answer.
	coordinator, err := client.New(client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()})
	require.NoError(t, err)
	defer coordinator.Close()
	approved, err := coordinator.ApproveMix(t.Context(), 1)
	require.NoError(t, err)
	member.removeSummaries()
	database, err := store.Open(vfs.Default, store.GetDirectory(member.config.Home), store.FormatOwner(credentials), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, database.PutMix(&storepb.MixRecord{Mix: approved}))
	require.NoError(t, database.Close())
	member.updateRecords(func(batch *records.Batch) { records.NewTable[bool]("migrations").Delete(batch, "approvals") })
	startAgents(member)
	requester.requireFinalState("coats", stateComplete)
}
