package cli

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestExportWarnsOfAnUnverifiedBlend(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	requester, member := testHome{t, cluster.EnrollStudio("studio-a").Home}, testHome{t, cluster.EnrollStudio("studio-b").Home}
	dataDirectory := t.TempDir()
	require.NoError(t, dataset.WritePairs(dataDirectory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+8, 16)))
	stopRequester := requester.startQuickAgent(dataDirectory)
	member.startQuickAgent(dataDirectory)
	requester.requireSuccess("mix", "create", "--with", "studio-b", "--id", "coats", "--wait")
	const expectedWarning = "may lack some of this studio's requested styles"
	require.NotContains(t, requester.requireWarnings("mix", "export", "coats", filepath.Join(t.TempDir(), "export")), expectedWarning)

	stopRequester()
	credentials, err := pki.OpenCredentials(requester.path)
	require.NoError(t, err)
	records, err := store.Open(vfs.Default, store.GetDirectory(requester.path), store.FormatOwner(credentials), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	tables, err := migrate.OpenHome(requester.path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, records.AttachTables(tables))
	number, err := records.FindMix("coats")
	require.NoError(t, err)
	record, err := records.GetMix(number)
	require.NoError(t, err)
	record.IsBlendUnverified = true
	require.NoError(t, records.PutMix(record))
	require.NoError(t, records.Sync())
	require.NoError(t, errors.Join(records.Close(), tables.Close()))
	requester.startQuickAgent(dataDirectory)
	require.Contains(t, requester.requireWarnings("mix", "export", "coats", filepath.Join(t.TempDir(), "export")), expectedWarning)
}
