package styles

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestPairDeletedBetweenTwoConcatenatedHistoriesStaysDeleted(t *testing.T) {
	pairs := []dataset.Entry{{ID: 1, Path: "kept.png"}, {ID: 2, Path: "deleted.png"}}
	archived, rejoined := new(history).addRevision(pairs), new(history).addRevision(pairs[:1])
	archived.Changes = append(archived.Changes, rejoined.Changes...)
	home := t.TempDir()
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
	require.NoError(t, writeHistory(home, "flats", archived))
	histories, err := readHistories(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.Equal(t, map[uint64]bool{archived.Changes[0].Revision: false, rejoined.Changes[0].Revision: true},
		histories["flats"].listIntactRevisions())
}

func TestHistoryOfANewerFormatIsRefusedAndKept(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
	require.NoError(t, writeHistory(home, "flats", &history{FormatVersion: 99}))
	for range 2 {
		_, err := readHistories(home, slog.New(slog.DiscardHandler))
		require.ErrorContains(t, err, "format_version 99")
	}
}
