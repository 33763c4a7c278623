package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestCredentialsIdentifyAStoreWithoutAnOwnerRecord(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home, otherHome, keylessHome := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-b").Home,
		cluster.EnrollStudio("studio-c").Home
	var archive bytes.Buffer
	useStore(t, home, func(records *store.Store) {
		putSealedMix(t, records, "coats")
		require.NoError(t, writeArchive(t, &archive, home, records))
	})
	for _, damagedHome := range []string{home, otherHome, keylessHome} {
		for range 2 { // The second opening moves the records into a table.
			useStore(t, damagedHome, func(*store.Store) {})
		}
		tablePaths, _ := filepath.Glob(filepath.Join(store.GetDirectory(damagedHome), "*.sst"))
		require.NotEmpty(t, tablePaths)
		for _, path := range tablePaths {
			writeFile(t, path, "")
		}
	}
	require.NoError(t, os.Remove(getIdentityPath(keylessHome, keyFile)))
	for refusedHome, expectedOwner := range map[string]string{otherHome: "studio-b", keylessHome: "an unknown studio"} {
		_, err := RestoreArchive(bytes.NewReader(archive.Bytes()), refusedHome)
		require.ErrorContains(t, err, "belongs to "+expectedOwner)
	}
	restoreHome(t, archive.Bytes(), home)
	useStore(t, home, func(records *store.Store) {
		record, err := records.GetMix(7)
		require.NoError(t, err)
		require.Equal(t, "coats", record.GetName())
	})
}
