package backup

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

var discardLogger = slog.New(slog.DiscardHandler)

func writeFile(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

func copyHome(t *testing.T, home string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(home)))
	return copied
}

// useStore opens the store of home for the duration of use, and creates its sealing key as an agent does.
func useStore(t *testing.T, home string, use func(*store.Store)) {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	_, err = sealing.OpenKeyring(home)
	require.NoError(t, err)
	database, err := store.Open(vfs.Default, store.GetDirectory(home), store.FormatOwner(credentials), discardLogger)
	require.NoError(t, err)
	defer func() { require.NoError(t, database.Close()) }()
	use(database)
}

func useWorkspaces(t *testing.T, home string, use func(*account.Registry, *workspace.Store)) {
	tables, err := migrate.OpenHome(home, discardLogger)
	require.NoError(t, err)
	defer tables.Close()
	accounts, err := account.Open(tables, account.NewProcessTokens(home))
	require.NoError(t, err)
	workspaces, err := workspace.Open(home, tables, workspace.DefaultQuotaBytes, discardLogger)
	require.NoError(t, err)
	use(accounts, workspaces)
}

// putSealedMix stores mix 7 and its generator.
func putSealedMix(t *testing.T, database *store.Store, name string) {
	record := &storepb.MixRecord{
		Mix:  &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, Request: &apiv1.MixRequest{HeadKey: []byte("key")}}},
		Name: name, RenamedUnixMs: time.Now().UnixNano(), Generator: &apiv1.GeneratorInfo{},
	}
	require.NoError(t, database.Generators.PutGenerator(record, &storepb.Generator{Info: record.GetGenerator(), Generator: []byte("generator")}))
	require.NoError(t, database.PutMix(record))
}

func getGeneratorPath(home string) string {
	return filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(home)), "7")
}

func writeArchive(t *testing.T, output io.Writer, home string, database *store.Store) error {
	tables, err := records.Open(home, discardLogger)
	require.NoError(t, err)
	defer tables.Close()
	return WriteArchive(output, home, tables, database)
}

func archiveHome(t *testing.T, home string) []byte {
	return archiveStore(t, home, func(*store.Store) {})
}

func restoreHome(t *testing.T, archive []byte, home string) RestoreResult {
	result, err := RestoreArchive(bytes.NewReader(archive), home)
	require.NoError(t, err)
	return result
}
