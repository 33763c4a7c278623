package backup

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func openStore(t *testing.T, home string) *store.Store {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	_, err = sealing.OpenKeyring(home)
	require.NoError(t, err)
	records, err := store.Open(vfs.Default, store.GetDirectory(home), store.FormatOwner(credentials), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, records.Close()) })
	return records
}

func TestRestoreReplacesNothing(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	records := openStore(t, home)
	require.NoError(t, records.Generators.PutGenerator(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7}}},
		&storepb.Generator{Generator: []byte("generator")}))
	keyring, err := sealing.OpenKeyring(home)
	require.NoError(t, err)
	var archive bytes.Buffer
	require.NoError(t, writeArchive(t, &archive, home, records))

	_, err = RestoreArchive(bytes.NewReader(archive.Bytes()), home)
	require.ErrorContains(t, err, "is another agent running")
	_, err = RestoreArchive(bytes.NewReader(archive.Bytes()), cluster.EnrollStudio("studio-b").Home)
	require.ErrorContains(t, err, "belongs to studio-b")
	empty := filepath.Join(t.TempDir(), "home")
	_, err = RestoreArchive(bytes.NewReader(archive.Bytes()[:archive.Len()-1]), empty)
	require.ErrorContains(t, err, "read the backup")
	require.NoDirExists(t, store.GetDirectory(empty))
	require.NoDirExists(t, pki.GetIdentityDirectory(empty))

	enrolled := cluster.EnrollStudio("studio-a")
	result, err := RestoreArchive(&archive, enrolled.Home)
	require.NoError(t, err)
	require.False(t, result.IsIdentityRestored)
	credentials, err := pki.OpenCredentials(enrolled.Home)
	require.NoError(t, err)
	require.Equal(t, enrolled.Credentials.GetIdentity(), credentials.GetIdentity())
	merged, err := sealing.OpenKeyring(enrolled.Home)
	require.NoError(t, err)
	require.Equal(t, keyring.GetPublicKey(), merged.GetPublicKey())
	generator, err := openStore(t, enrolled.Home).Generators.GetGenerator(7)
	require.NoError(t, err)
	require.Equal(t, "generator", string(generator.GetGenerator()))
}

func TestRestoreRefusesDirectoriesThatTheStoreWouldDestroy(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	archive := archiveHome(t, home)
	for _, suffix := range []string{".previous", ".removed"} {
		directory := store.GetDirectory(home) + suffix
		require.NoError(t, os.MkdirAll(directory, 0o700))
		_, err := RestoreArchive(bytes.NewReader(archive), home)
		require.ErrorContains(t, err, directory)
		require.NoError(t, os.Remove(directory))
	}
}

func TestRestoreSucceedsAfterAFailedJoin(t *testing.T) {
	t.Parallel()
	home, restoredHome := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home, t.TempDir()
	require.NoError(t, os.Mkdir(pki.GetIdentityDirectory(restoredHome), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(restoredHome), "enrollment-01.pem"), nil, 0o600))
	restoreHome(t, archiveHome(t, home), restoredHome)
	_, err := pki.OpenCredentials(restoredHome)
	require.NoError(t, err)
}

func TestRestoreAdoptsTheConsortiumIDOfTheSameAuthority(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	original := cluster.EnrollStudio("studio-a")
	require.NoError(t, original.Credentials.UpdateProfile(func(profile *pki.Profile) { profile.ConsortiumID = "first-authority" }))
	archive, rejoined := archiveHome(t, original.Home), cluster.EnrollStudio("studio-a")
	restoreHome(t, archive, rejoined.Home)
	require.Equal(t, "first-authority", rejoined.Credentials.GetConsortiumID())
	_, err := RestoreArchive(bytes.NewReader(archive), coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home)
	require.ErrorContains(t, err, "in consortium first-authority")
}
