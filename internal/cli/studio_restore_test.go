package cli

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestJoinAfterARestoreEndsTheLostMachinesTokens(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	administrator, lost := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, cluster.EnrollStudio("studio-a").Home}
	stopAgent := lost.startAgent("--data", t.TempDir(), "--worker-listen", "127.0.0.1:0")
	token := lost.requireSuccess("studio", "account", "add", "kenji", "--role", "owner")
	lost.requireSuccess("studio", "worker", "add", "desk-3")
	ownerToken, err := agentclient.ReadOwnerToken(lost.path)
	require.NoError(t, err)
	scryptWorkFactor = 10
	archive, passphrase := filepath.Join(t.TempDir(), "studio.age"), filepath.Join(t.TempDir(), "passphrase.txt")
	require.NoError(t, os.WriteFile(passphrase, []byte("a long passphrase"), 0o600))
	lost.requireSuccess("studio", "backup", archive, "--passphrase-file", passphrase)
	stopAgent()

	restored := testHome{t, t.TempDir()}
	restored.requireSuccess("studio", "restore", archive, "--passphrase-file", passphrase)
	// A kill before the last step leaves no store.
	require.NoError(t, os.RemoveAll(store.GetDirectory(restored.path)))
	require.Contains(t, restored.requireSuccess("studio", "restore", archive, "--passphrase-file", passphrase), "are as of the backup")
	joinStudio := func() {
		invitation := administrator.requireSuccess("admin", "invite", "studio-a", "--replace")
		restored.requireSuccess("studio", "join", invitation, "--share-with", "all")
	}
	replacedToken := administrator.requireSuccess("admin", "invite", "studio-a", "--replace")
	administrator.requireSuccess("admin", "invite", "studio-a", "--replace")
	restored.requireFailure("was used, replaced or revoked", "studio", "join", replacedToken, "--share-with", "all")
	require.FileExists(t, filepath.Join(pki.GetIdentityDirectory(restored.path), "workers.json"))
	joinStudio()
	for _, name := range []string{"workers.json", "lan.pem"} {
		require.FileExists(t, filepath.Join(pki.GetIdentityDirectory(lost.path), name))
		require.NoFileExists(t, filepath.Join(pki.GetIdentityDirectory(restored.path), name))
	}
	restored.startAgent("--data", t.TempDir())
	for _, ended := range []string{token, ownerToken} {
		_, err := restored.executeCommand(t.Context(), "studio", "account", "list", "--token", ended)
		require.Error(t, err)
	}
	newToken := restored.requireSuccess("studio", "account", "reset", "kenji")
	joinStudio()
	restored.requireSuccess("studio", "account", "list", "--token", newToken)
}

func TestRestoredHomeDoesNotJoinWithTheUsedInvitation(t *testing.T) {
	administrator := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}
	lost, restored := testHome{t, t.TempDir()}, testHome{t, t.TempDir()}
	join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all"}
	lost.requireSuccess(join...)
	records, err := store.Open(vfs.Default, store.GetDirectory(lost.path), "studio-a", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var archive bytes.Buffer
	require.NoError(t, errors.Join(backup.WriteArchive(&archive, lost.path, records), records.Close()))
	_, err = backup.RestoreArchive(&archive, restored.path)
	require.NoError(t, err)
	restored.requireFailure("was used, replaced or revoked", join...)
	require.True(t, backup.HasRestoredTokens(restored.path))
}

// startClusterWithNewAuthority returns the administrator's home of a restored cluster without studios.
func startClusterWithNewAuthority(t *testing.T) testHome {
	return replaceAuthority(t, coordinatortest.StartCluster(t, 1))
}

// replaceAuthority restores a cluster of one node, and returns the new administrator's home.
func replaceAuthority(t *testing.T, cluster *coordinatortest.Cluster) testHome {
	backupPath := filepath.Join(t.TempDir(), "backup")
	administrator := testHome{t, cluster.GetHome(admin.AdminHomeName)}
	administrator.requireSuccess("cluster", "backup", backupPath)
	cluster.StopNode("node-1")
	require.NoError(t, os.RemoveAll(administrator.path))
	_, err := admin.RestoreWithNewAuthority(t.TempDir(), admin.RestoreRequest{
		BackupPath: backupPath, OutputDirectory: cluster.Directory, Nodes: []pki.Node{cluster.ReserveNode("restored")},
	})
	require.NoError(t, err)
	cluster.StartNode("restored")
	administrator.requireSuccess("cluster", "status", "--wait", "2m")
	return administrator
}

func TestNewAuthorityAcceptsOnlyTheHomesOfTheRestoredConsortium(t *testing.T) {
	unrelated := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	cluster := coordinatortest.StartCluster(t, 1)
	related := cluster.EnrollStudio("studio-a")
	token := replaceAuthority(t, cluster).requireSuccess("admin", "invite", "studio-a", "--replace")
	join := []string{"studio", "join", token, "--share-with", "all", "--new-authority"}
	testHome{t, unrelated.Home}.requireFailure("was not restored from a backup of this home's consortium", join...)
	kept, err := pki.OpenCredentials(unrelated.Home)
	require.NoError(t, err)
	require.Equal(t, unrelated.Credentials.GetAuthorityID(), kept.GetAuthorityID())
	testHome{t, related.Home}.requireSuccess(join...)
}

func TestKnownBugNewAuthorityAcceptsAnUnrelatedConsortiumWithoutAnOrigin(t *testing.T) {
	owner := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}
	token := startClusterWithNewAuthority(t).requireSuccess("admin", "invite", "studio-a")
	var violation error
	if _, err := owner.executeCommand(t.Context(), "studio", "join", token, "--share-with", "all", "--new-authority"); err == nil {
		violation = errors.New("the home has joined an unrelated consortium")
	}
	knownbug.ExpectFailure(t, "unrelated-authority", violation)
}

func TestJoinWithANewAuthorityKeepsAStateDirectoryThatHasLostItsIdentity(t *testing.T) {
	administrator, owner := startClusterWithNewAuthority(t), testHome{t, t.TempDir()}
	records, err := store.Open(vfs.Default, store.GetDirectory(owner.path), "studio-a in consortium first", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, records.Close())
	owner.requireSuccess("studio", "join", administrator.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all", "--new-authority")
	credentials, err := pki.OpenCredentials(owner.path)
	require.NoError(t, err)
	require.Equal(t, "studio-a in consortium first", store.FormatOwner(credentials))
}
