package cli

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/studiotest"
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
	require.FileExists(t, filepath.Join(pki.GetIdentityDirectory(restored.path), "lan.pem"))
	joinStudio()
	for _, name := range []string{"lan.pem"} {
		require.FileExists(t, filepath.Join(pki.GetIdentityDirectory(lost.path), name))
		require.NoFileExists(t, filepath.Join(pki.GetIdentityDirectory(restored.path), name))
	}
	stopAgent = restored.startAgent("--data", t.TempDir(), "--worker-listen", "127.0.0.1:0")
	require.NotContains(t, restored.requireSuccess("studio", "worker", "list"), "desk-3")
	for _, ended := range []string{token, ownerToken} {
		_, err := restored.executeCommand(t.Context(), "studio", "account", "list", "--token", ended)
		require.Error(t, err)
	}
	newToken := restored.requireSuccess("studio", "account", "reset", "kenji")
	join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all"}
	restored.requireFailure("stop the agent", join...)
	restored.requireSuccess("studio", "account", "list", "--token", newToken)
	requireEnrolledKey(t, restored.path)
	stopAgent()
	testHome{t, t.TempDir()}.requireSuccess(join...) // Another key cannot redeem a used invitation.
}

// requireEnrolledKey requires that the coordinator accepts the key of home.
func requireEnrolledKey(t *testing.T, home string) {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	studio := coordinatortest.Studio{Config: client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()}}
	_, err = studio.NewClient(t).GetSharing(coordinatortest.NewContext(t))
	require.NoError(t, err)
}

func TestJoinRefusesAnUnreadableFileBeforeItUsesTheInvitation(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	administrator := testHome{t, cluster.GetHome(admin.AdminHomeName)}
	const newerFormat = `{"format_version": 99}`
	for _, file := range []struct{ name, content string }{
		{"accounts.json", "{"}, {"accounts.json", newerFormat},
		{"revisions-.json", newerFormat},
	} {
		t.Run(file.name, func(t *testing.T) {
			owner := testHome{t, cluster.EnrollStudio("studio-a").Home}
			workersPath := filepath.Join(pki.GetIdentityDirectory(owner.path), "workers.json")
			require.NoError(t, os.WriteFile(workersPath, []byte("{}"), 0o600))
			require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(owner.path), file.name), []byte(file.content), 0o600))
			join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all"}
			owner.requireFailure(file.name, join...)
			requireEnrolledKey(t, owner.path)
			require.FileExists(t, workersPath)
			testHome{t, t.TempDir()}.requireSuccess(join...)
		})
	}
}

func TestCopyOfAHomeCannotRepeatItsJoinOnceTheAgentHasConnected(t *testing.T) {
	administrator := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}
	lost, copied := testHome{t, t.TempDir()}, testHome{t, t.TempDir()}
	join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all"}
	lost.requireSuccess(join...)
	require.NoError(t, os.CopyFS(copied.path, os.DirFS(lost.path)))
	stopAgent := lost.startAgent("--data", t.TempDir())
	coordinatortest.WaitUntil(t, "the agent has connected", func() bool {
		// The session of a join can also bring the studio online.
		return strings.Contains(lost.requireSuccess("studio", "status", "--json"), `"is_connected": true`)
	})
	stopAgent()
	copied.requireFailure("has already joined with this token", join...)
	require.NoError(t, os.Remove(filepath.Join(pki.GetIdentityDirectory(copied.path), "credentials.pem")))
	copied.requireFailure("has already joined with this token", join...)
	requireEnrolledKey(t, lost.path)
	copied.requireSuccess("studio", "join", administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all")
}

func TestJoinInADiskImageEndsTheLostMachinesAccessInEveryOrder(t *testing.T) {
	cluster, data := coordinatortest.StartCluster(t, 1), t.TempDir()
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+2, 16)))
	administrator, lost := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, t.TempDir()}
	firstJoin := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all"}
	lost.requireSuccess(firstJoin...)
	stopAgent := lost.startAgent("--data", data, "--worker-listen", "127.0.0.1:0")
	token := lost.requireSuccess("studio", "account", "add", "kenji", "--role", "owner")
	lost.requireSuccess("studio", "worker", "add", "desk-3")
	ownerToken, err := agentclient.ReadOwnerToken(lost.path)
	require.NoError(t, err)
	lost.waitForOutput("added 66 pairs to the default style\n", "studio", "history")
	stopAgent()
	lost.requireFailure("has already joined with this token", firstJoin...)
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(lost.path)))
	archive := bytes.NewBuffer(studiotest.WriteArchive(t, lost.path))
	// The lost home has last shared other pairs than those in data.
	laterData := t.TempDir()
	require.NoError(t, dataset.WritePairs(laterData, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+3, 16)))
	stopAgent = lost.startAgent("--data", laterData)
	lost.waitForOutput("added 1 pair to the default style\n", "studio", "history")
	stopAgent()

	for _, order := range []string{"join", "restore,join", "join,restore"} {
		t.Run(order, func(t *testing.T) {
			copied := testHome{t, t.TempDir()}
			require.NoError(t, os.CopyFS(copied.path, os.DirFS(image)))
			join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a", "--replace"), "--share-with", "all"}
			for step := range strings.SplitSeq(order, ",") {
				if step == "join" {
					require.Contains(t, copied.requireWarnings(join...), "tokens and workers have ended")
					copied.requireFailure("has already joined with this token", join...)
				} else {
					_, err := backup.RestoreArchive(bytes.NewReader(archive.Bytes()), copied.path)
					require.NoError(t, err)
				}
			}
			require.NoFileExists(t, filepath.Join(pki.GetIdentityDirectory(copied.path), "lan.pem"))
			copied.startAgent("--data", data, "--worker-listen", "127.0.0.1:0")
			require.NotContains(t, copied.requireSuccess("studio", "worker", "list"), "desk-3")
			require.Contains(t, copied.requireSuccess("studio", "account", "list"), "kenji")
			for _, ended := range []string{token, ownerToken} {
				_, err := copied.executeCommand(t.Context(), "studio", "account", "list", "--token", ended)
				require.Error(t, err)
			}
			copied.waitForOutput("does not know which pairs were held back", "studio", "style", "list")
		})
	}
}

func readStoreOwner(t *testing.T, home string) string {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	return store.FormatOwner(credentials)
}

func TestRestoredHomeDoesNotJoinWithTheUsedInvitation(t *testing.T) {
	administrator := testHome{t, coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName)}
	lost, restored := testHome{t, t.TempDir()}, testHome{t, t.TempDir()}
	join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all"}
	lost.requireSuccess(join...)
	archive := bytes.NewBuffer(studiotest.WriteArchive(t, lost.path))
	_, err := backup.RestoreArchive(archive, restored.path)
	require.NoError(t, err)
	restored.requireFailure("was used, replaced or revoked", join...)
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
	models := gan.ListDefinitions() // Their audit events can precede the first tick.
	unrelated := coordinatortest.StartCluster(t, 1, models...).EnrollStudio("studio-a")
	cluster := coordinatortest.StartCluster(t, 1, models...)
	related := cluster.EnrollStudio("studio-a")
	token := replaceAuthority(t, cluster).requireSuccess("admin", "invite", "studio-a", "--replace")
	join := []string{"studio", "join", token, "--share-with", "all", "--new-authority"}
	testHome{t, unrelated.Home}.requireFailure("was not restored from a backup of this home's consortium", join...)
	kept, err := pki.OpenCredentials(unrelated.Home)
	require.NoError(t, err)
	require.Equal(t, unrelated.Credentials.GetAuthorityID(), kept.GetAuthorityID())
	testHome{t, related.Home}.requireSuccess(join...)
}

func TestNewAuthorityAcceptsAKnownKeyWithoutAnOrigin(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	studio := cluster.EnrollStudio("studio-a")
	node, err := pki.OpenCredentials(cluster.GetHome("node-1"))
	require.NoError(t, err)
	chain, err := node.IssueStudio("studio-a", studio.Credentials.GetIdentity().PublicKey, pki.StudioLifetime, 0)
	require.NoError(t, err)
	require.NoError(t, studio.Credentials.InstallCertificate(chain))
	require.Zero(t, studio.Credentials.GetOriginUnixMs())
	token := replaceAuthority(t, cluster).requireSuccess("admin", "invite", "studio-a", "--replace")
	testHome{t, studio.Home}.requireSuccess("studio", "join", token, "--share-with", "all", "--new-authority")
}

func TestNewAuthorityOfAnUnknownOriginNeedsConfirmation(t *testing.T) {
	studio := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	owner, token := testHome{t, studio.Home}, startClusterWithNewAuthority(t).requireSuccess("admin", "invite", "studio-a")
	join := []string{"studio", "join", token, "--share-with", "all", "--new-authority"}
	owner.requireFailure("add --same-consortium", join...)
	kept, err := pki.OpenCredentials(owner.path)
	require.NoError(t, err)
	require.Equal(t, studio.Credentials.GetAuthorityID(), kept.GetAuthorityID())
	owner.requireSuccess(append(join, "--same-consortium")...)
}

func TestJoinWithANewAuthorityKeepsStateWithoutAnIdentity(t *testing.T) {
	administrator, owner := startClusterWithNewAuthority(t), testHome{t, t.TempDir()}
	records, err := store.Open(vfs.Default, store.GetDirectory(owner.path), "studio-a in consortium first", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, records.Close())
	join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all", "--new-authority"}
	owner.requireFailure("add --same-consortium", join...)
	owner.requireSuccess(append(join, "--same-consortium")...)
	credentials, err := pki.OpenCredentials(owner.path)
	require.NoError(t, err)
	require.Equal(t, "studio-a in consortium first", store.FormatOwner(credentials))
}
