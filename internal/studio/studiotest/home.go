package studiotest

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// WriteArchive returns the unencrypted backup of a home whose agent is stopped.
func WriteArchive(t testing.TB, home string, excludedFiles ...string) []byte {
	t.Helper()
	logger := slog.New(slog.DiscardHandler)
	tables, err := migrate.OpenHome(home, logger)
	require.NoError(t, err)
	defer tables.Close()
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	database, err := store.Open(vfs.Default, store.GetDirectory(home), store.FormatOwner(credentials), logger)
	require.NoError(t, err)
	defer database.Close()
	_, err = sealing.OpenKeyring(home) // An agent creates it before its first backup.
	require.NoError(t, err)
	var archive bytes.Buffer
	require.NoError(t, backup.WriteArchive(&archive, home, tables, database, excludedFiles...))
	return archive.Bytes()
}
