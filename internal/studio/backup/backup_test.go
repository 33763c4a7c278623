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
	records, err := store.Open(vfs.Default, store.GetDirectory(home), "studio-a", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, records.Close()) })
	return records
}

func TestRestoreReplacesNothing(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	records := openStore(t, home)
	require.NoError(t, records.Generators.PutGenerator(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7}}},
		&storepb.Generator{Generator: []byte("generator")}))
	keyring, err := sealing.OpenKeyring(home)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), "revisions-flats.json"), []byte("{}"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), "style-membership.json"),
		[]byte(`{"format_version": 1, "styles": {"7": ["client"]}}`), 0o600))
	var archive bytes.Buffer
	require.NoError(t, writeArchive(t, &archive, home, records))

	_, err = restoreArchive(bytes.NewReader(archive.Bytes()), home)
	require.ErrorContains(t, err, "is another agent running")
	_, err = restoreArchive(bytes.NewReader(archive.Bytes()), cluster.EnrollStudio("studio-b").Home)
	require.ErrorContains(t, err, "belongs to studio-b")
	empty := filepath.Join(t.TempDir(), "home")
	_, err = restoreArchive(bytes.NewReader(archive.Bytes()[:archive.Len()-1]), empty)
	require.ErrorContains(t, err, "read the backup")
	require.NoDirExists(t, store.GetDirectory(empty))
	require.NoDirExists(t, pki.GetIdentityDirectory(empty))

	enrolled := cluster.EnrollStudio("studio-a")
	result, err := restoreArchive(&archive, enrolled.Home)
	require.NoError(t, err)
	require.False(t, result.IsIdentityRestored)
	credentials, err := pki.OpenCredentials(enrolled.Home)
	require.NoError(t, err)
	require.Equal(t, enrolled.Credentials.GetIdentity(), credentials.GetIdentity())
	merged, err := sealing.OpenKeyring(enrolled.Home)
	require.NoError(t, err)
	require.Equal(t, keyring.GetPublicKey(), merged.GetPublicKey())
	require.FileExists(t, filepath.Join(pki.GetIdentityDirectory(enrolled.Home), "revisions-flats.json"))
	require.FileExists(t, filepath.Join(pki.GetIdentityDirectory(enrolled.Home), "style-membership.json"))
	generator, err := openStore(t, enrolled.Home).Generators.GetGenerator(7)
	require.NoError(t, err)
	require.Equal(t, "generator", string(generator.GetGenerator()))
}
