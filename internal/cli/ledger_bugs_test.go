package cli

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestKnownBugLedgerOmitsACommandInAStoppedHome(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	require.Contains(t, home.requireSuccess("studio", "pause"), "paused")
	database, err := store.Open(vfs.Default, store.GetDirectory(home.path), readStoreOwner(t, home.path), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer database.Close()
	violation := errors.New("the ledger is empty after a command that the coordinator has confirmed")
	require.NoError(t, database.VisitLedger(0, func(*apiv1.LedgerEntry) error {
		violation = nil
		return nil
	}))
	knownbug.ExpectFailure(t, "ledger-without-agent", violation)
}
