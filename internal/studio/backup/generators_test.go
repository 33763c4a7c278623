package backup

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// writeLocalGenerator leaves home with the generator of its first local mix and without a database.
func writeLocalGenerator(t *testing.T, home, genesisHash, generator string) (path string) {
	records, err := store.Open(vfs.Default, store.GetDirectory(home), "studio-a", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	mix := &apiv1.Mix{Spec: &apiv1.MixSpec{Number: store.FirstLocalMix, GenesisHash: []byte(genesisHash)}}
	require.NoError(t, records.Generators.PutGenerator(&storepb.MixRecord{Mix: mix}, &storepb.Generator{Generator: []byte(generator)}))
	require.NoError(t, records.Close())
	require.NoError(t, os.RemoveAll(store.GetDirectory(home)))
	return filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(home)), fmt.Sprint(store.FirstLocalMix))
}

func TestRestoreBesideExistingGenerators(t *testing.T) {
	t.Parallel()
	original := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	writeLocalGenerator(t, original, "first mix", "archived")
	var archive bytes.Buffer
	require.NoError(t, writeArchive(t, &archive, original, openStore(t, original)))
	requireRestored := func(t *testing.T, home, expected string) {
		_, err := RestoreArchive(bytes.NewReader(archive.Bytes()), home)
		require.NoError(t, err)
		generator, err := openStore(t, home).Generators.GetGenerator(store.FirstLocalMix)
		require.NoError(t, err)
		require.Equal(t, expected, string(generator.GetGenerator()))
	}
	t.Run("an intact one is kept", func(t *testing.T) {
		home := t.TempDir()
		writeLocalGenerator(t, home, "first mix", "existing")
		requireRestored(t, home, "existing")
	})
	t.Run("a damaged one is replaced", func(t *testing.T) {
		home := t.TempDir()
		require.NoError(t, os.Truncate(writeLocalGenerator(t, home, "first mix", "existing"), 20))
		requireRestored(t, home, "archived")
	})
	t.Run("one of another mix is refused", func(t *testing.T) {
		home := t.TempDir()
		path := writeLocalGenerator(t, home, "second mix", "existing")
		_, err := RestoreArchive(bytes.NewReader(archive.Bytes()), home)
		require.ErrorContains(t, err, path+" belongs to another mix")
		require.NoDirExists(t, pki.GetIdentityDirectory(home))
	})
}

func TestUnreadableFilesAreReportedAndCostOnlyThemselves(t *testing.T) {
	t.Parallel()
	original := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	directory := filepath.Dir(writeLocalGenerator(t, original, "first mix", "archived"))
	// Reading a directory fails, as reading a bad sector does.
	unreadablePaths := []string{
		filepath.Join(directory, fmt.Sprint(store.LastLocalMix)),
	}
	for _, path := range unreadablePaths {
		require.NoError(t, os.MkdirAll(path, 0o700))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "7"), []byte("damaged"), 0o600))
	var archive bytes.Buffer
	err := writeArchive(t, &archive, original, openStore(t, original))
	for _, name := range []string{fmt.Sprint("mix ", store.LastLocalMix), "mix 7"} {
		require.ErrorContains(t, err, name)
	}
	require.ErrorAs(t, err, new(OmissionError))
	home := t.TempDir()
	_, err = RestoreArchive(&archive, home)
	require.NoError(t, err)
	generator, err := openStore(t, home).Generators.GetGenerator(store.FirstLocalMix)
	require.NoError(t, err)
	require.Equal(t, "archived", string(generator.GetGenerator()))
}
