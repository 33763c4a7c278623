package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func replaceAuthority(t *testing.T, cluster *coordinatortest.Cluster) {
	path, adminHome := filepath.Join(t.TempDir(), "backup"), cluster.GetHome(admin.AdminHomeName)
	require.NoError(t, cluster.Admin.WriteBackup(coordinatortest.NewContext(t), path))
	cluster.StopNode("node-1")
	require.NoError(t, os.RemoveAll(adminHome))
	_, err := admin.RestoreWithNewAuthority(t.TempDir(), admin.RestoreRequest{
		BackupPath: path, OutputDirectory: cluster.Directory, Nodes: []pki.Node{cluster.ReserveNode("restored")},
	})
	require.NoError(t, err)
	cluster.Admin, err = admin.NewClient(adminHome, nil)
	require.NoError(t, err)
	t.Cleanup(cluster.Admin.Close)
	cluster.StartNode("restored")
	cluster.WaitUntilServing("restored")
}

func TestCommonSealingKeyAdmitsNoBackupOfAnotherConsortium(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	archive := archiveStore(t, home, func(*store.Store) {})
	unrelated := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	require.NoError(t, os.Rename(sealing.GetKeyringPath(home), sealing.GetKeyringPath(unrelated)))
	_, err := RestoreArchive(bytes.NewReader(archive), unrelated)
	require.ErrorContains(t, err, "restore into another --home")
}

func TestHomeWithoutTheFirstConsortiumIDAcceptsItsBackups(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	first := cluster.EnrollStudio("studio-a")
	putSpring := func(records *store.Store) { putSealedMix(t, records, "spring") }
	archives := map[string][]byte{"old-authority": archiveStore(t, first.Home, putSpring)}
	replaceAuthority(t, cluster)
	// This is the first home after `studio join --new-authority`.
	continued := cluster.EnrollStudio("studio-a")
	require.NoError(t, AdoptConsortiumID(continued.Credentials, first.Credentials.GetConsortiumID()))
	require.NoError(t, os.Rename(sealing.GetKeyringPath(first.Home), sealing.GetKeyringPath(continued.Home)))
	archives["new-authority"] = archiveStore(t, continued.Home, putSpring)

	rejoined := cluster.EnrollStudio("studio-a").Home
	archives["own"] = archiveStore(t, rejoined, putSpring)
	_, err := RestoreArchive(bytes.NewReader(archives["old-authority"]), rejoined)
	require.ErrorContains(t, err, "restore into another --home", "nothing shows yet that the two authorities are of one consortium")
	restoreHome(t, archives["new-authority"], rejoined)
	for _, test := range []struct {
		name, archive string
		getLostPath   func(home string) string
	}{
		{"generator", "old-authority", getGeneratorPath},
		{"store", "old-authority", store.GetDirectory},
		{"store", "new-authority", store.GetDirectory},
		{"store", "own", store.GetDirectory},
		{"state", "old-authority", pki.GetStateDirectory},
		{"state", "new-authority", pki.GetStateDirectory},
		{"key", "new-authority", func(home string) string { return getIdentityPath(home, keyFile) }},
		{"profile", "new-authority", func(home string) string { return getIdentityPath(home, profileFile) }},
		{"identity", "new-authority", pki.GetIdentityDirectory},
	} {
		t.Run(test.name+"/"+test.archive, func(t *testing.T) {
			home := copyHome(t, rejoined)
			require.NoError(t, os.RemoveAll(test.getLostPath(home)))
			restoreHome(t, archives[test.archive], home)
			require.FileExists(t, getGeneratorPath(home))
			require.Equal(t, "spring", readMix(t, home, 7).GetName())
			credentials, err := pki.OpenCredentials(home)
			require.NoError(t, err)
			require.True(t, store.HasGeneratorsOf(store.GetDirectory(home), store.FormatOwner(credentials)))
		})
	}
}
