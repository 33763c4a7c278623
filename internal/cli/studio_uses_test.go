package cli

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestUsesNamesTheHoldersWhoseMixesAreLost(t *testing.T) {
	t.Parallel()
	home, dataDirectory := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home}, t.TempDir()
	require.NoError(t, dataset.WritePairs(dataDirectory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+8, 16)))
	stopAgent := home.startQuickAgent(dataDirectory)
	require.NotContains(t, home.requireWarnings("studio", "uses"), "also held by")
	stopAgent()

	records, err := store.Open(vfs.Default, store.GetDirectory(home.path), readStoreOwner(t, home.path), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, records.AddStyleHolders([]string{"osaka", "lagos"}))
	require.NoError(t, records.Close())
	home.startQuickAgent(dataDirectory)
	require.Contains(t, home.requireWarnings("studio", "uses"), "A style of this studio is also held by lagos, osaka.")
}

func TestPathThatIsNotUTF8IsUsedOrRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	home, dataDirectory := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("paris").Home}, t.TempDir()
	require.NoError(t, dataset.WritePairs(dataDirectory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+8, 16)))
	home.startQuickAgent(dataDirectory)
	home.requireFailure("caf?.png", "studio", "uses", "photos/caf\xe9.png")
	home.requireFailure("is not UTF-8", "studio", "style", "release", "photos/caf\xe9")
	home.requireFailure("is not UTF-8", "studio", "style", "add", "flats", "caf\xe9")
}
