package mirror

import (
	"encoding/hex"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// largeContent has bytes before the last versionTailBytes.
var largeContent = strings.Repeat("x", 4*versionTailBytes)

// flipBit changes no attribute of the file, as a damaged sector does.
func flipBit(t testing.TB, path string) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/3] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func removePath(t testing.TB, path string) { require.NoError(t, os.RemoveAll(path)) }

func (h *testHome) listFilePaths() []string {
	return []string{
		h.getFilePath(largeContent), filepath.Join(store.GetGeneratorDirectory(store.GetDirectory(h.path)), "1000000001"),
		sealing.GetKeyringPath(h.path), filepath.Join(pki.GetIdentityDirectory(h.path), external.FormatModelFileName("coats")),
	}
}

func newHomesWithFiles(t *testing.T) (agent, standby *testHome) {
	agent, standby = newTestHomes(t)
	agent.addFile(largeContent)
	agent.createMix("first", store.FirstLocalMix)
	agent.completeMix("first", largeContent)
	_, err := sealing.OpenKeyring(agent.path)
	require.NoError(t, err)
	require.NoError(t, external.WriteModel(agent.path, &apiv1.Model{Manifest: &apiv1.Manifest{Name: "coats"}}))
	agent.updateTables(func(batch *records.Batch) { external.EnabledTable.Put(batch, "coats", true) })
	synchronizeHomes(agent, standby)
	return agent, standby
}

func TestIntactCopyRepairsEitherHome(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(testing.TB, string){"flipped": flipBit, "removed": removePath} {
		for index, role := range []string{"agent", "standby"} {
			for _, detection := range []string{"restart", "scrub"} {
				t.Run(name+" "+role+" "+detection, func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) {
						agent, standby := newHomesWithFiles(t)
						synchronizeHomes(agent, standby)
						expected, damaged := agent.readContents(), []*testHome{agent, standby}[index]
						for _, path := range damaged.listFilePaths() {
							damageFile(t, path)
						}
						if detection == "restart" {
							damaged.restartHome(damaged == agent)
						} else {
							time.Sleep(scrubInterval)
						}
						synchronizeHomes(agent, standby)
						require.Equal(t, expected, agent.readContents())
						require.Equal(t, expected, standby.readContents())
					})
				})
			}
		}
	}
}

func TestConnectedHomesRepairEachOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		agent, standby := newHomesWithFiles(t)
		expected, link := agent.readContents(), connectHomes(agent, standby, math.MaxInt64)
		defer link.closeLink()
		require.True(t, link.confirmWrites())
		for _, damaged := range []*testHome{standby, agent} {
			for _, path := range damaged.listFilePaths()[:2] {
				removePath(t, path)
			}
			time.Sleep(comparisonInterval + heartbeatInterval)
			require.True(t, link.confirmWrites())
			require.Equal(t, expected, damaged.readContents())
		}
		for _, path := range agent.listFilePaths()[:2] {
			flipBit(t, path)
		}
		agent.source.RepairGenerator(t.Context(), store.FirstLocalMix)
		agent.source.RepairWorkspaceFile(t.Context(), "owner/"+formatFileID(largeContent))
		require.Equal(t, expected, agent.readContents())
	})
}

func TestVanishedHomeDeletesNothingOfTheStandby(t *testing.T) {
	t.Parallel()
	for name, getPath := range map[string]func(string) string{"home": filepath.Clean, "identity": pki.GetIdentityDirectory, "bases": styles.GetBaseDirectory} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				agent, standby := newHomesWithFiles(t)
				require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(agent.path), "credentials.pem"), nil, 0o600))
				require.NoError(t, blobfile.Write(filepath.Join(styles.GetBaseDirectory(agent.path), "model-.base"), []byte("base")))
				agent.restartHome(true)
				expected, link := agent.readContents(), connectHomes(agent, standby, math.MaxInt64)
				defer link.closeLink()
				require.True(t, link.confirmWrites())
				synctest.Wait()
				removePath(t, getPath(agent.path))
				time.Sleep(2 * comparisonInterval)
				isConfirmed := link.confirmWrites()
				require.Equal(t, expected, standby.readContents())
				if require.Equal(t, name == "bases", isConfirmed); !isConfirmed {
					require.ErrorIs(t, agent.source.WatchHome(t.Context()), ErrHomeLost)
				}
			})
		})
	}
}

func TestRecordedDeletionsReachTheStandby(t *testing.T) {
	t.Parallel()
	agent, standby := newHomesWithFiles(t)
	basePath := filepath.Join(styles.GetBaseDirectory(agent.path), "model-.base")
	require.NoError(t, blobfile.Write(basePath, []byte("base")))
	synchronizeHomes(agent, standby)
	removePath(t, basePath)
	agent.updateTables(func(batch *records.Batch) { external.EnabledTable.Delete(batch, "coats") })
	require.NoError(t, external.RemoveModel(agent.path, "coats"))
	synchronizeHomes(agent, standby)
	require.NoFileExists(t, standby.listFilePaths()[3])
	require.Equal(t, agent.readContents(), standby.readContents())
}

// An agent of release 2f407166 sends each absence.
func TestFollowerIgnoresAnUnrecordedDeletion(t *testing.T) {
	t.Parallel()
	_, standby := newHomesWithFiles(t)
	require.NoError(t, standby.follower.writeItems([]*mirrorpb.Item{newItem(itemKey{identityCollection, keyringName}, nil)}))
	require.FileExists(t, sealing.GetKeyringPath(standby.path))
}

// observedCollection calls afterRead after each read of a value.
type observedCollection struct {
	collection
	afterRead func()
}

func (o observedCollection) readValue(key string) ([]byte, error) {
	defer o.afterRead()
	return o.collection.readValue(key)
}

// The upload follows the reading of the tombstone, and precedes that of the files.
func TestUploadDuringTheReplicationOfItsRemovalStays(t *testing.T) {
	t.Parallel()
	agent, standby := newHomesWithFiles(t)
	var isArmed atomic.Bool
	collections := &agent.source.replica.collections
	collections[baseCollection] = visitedCollection{collections[baseCollection], func() {
		if isArmed.Swap(false) {
			agent.addFile(largeContent)
		}
	}}
	var hasRemoved atomic.Bool
	collections[tableCollection] = observedCollection{collections[tableCollection], func() { isArmed.Store(hasRemoved.Swap(false)) }}
	link := connectHomes(agent, standby, math.MaxInt64)
	defer link.closeLink()
	require.True(t, link.confirmWrites())
	require.NoError(t, os.Remove(agent.getFilePath(largeContent)))
	hasRemoved.Store(true)
	agent.updateTables(func(batch *records.Batch) { workspace.GetFileTable("owner").Delete(batch, formatFileID(largeContent)) })
	for range 2 { // The upload is confirmed only by the round trip after that of the removal.
		require.True(t, link.confirmWrites())
	}
	require.FileExists(t, agent.getFilePath(largeContent))
	require.FileExists(t, standby.getFilePath(largeContent))
}

// visitedCollection calls beforeVisit before each listing.
type visitedCollection struct {
	collection
	beforeVisit func()
}

func (v visitedCollection) visitVersions(visit func(key string, version []byte)) error {
	v.beforeVisit()
	return v.collection.visitVersions(visit)
}

func TestMergeKeepsBothAccountsOfOneName(t *testing.T) {
	t.Parallel()
	previous, successor := newTestHomes(t)
	takeOver(previous, successor)
	successor.updateTables(func(batch *records.Batch) { putAccount(batch, "repeated", "ana") })
	previous.updateTables(func(batch *records.Batch) { putAccount(batch, "resumed", "ana") })
	returnAsStandby(previous, successor)
	require.Equal(t, []string{"resumed", "repeated"}, successor.listAccounts()["ana"])
	require.False(t, account.IdentityTable.IsDeleted(successor.tables, "resumed"))
}

func TestFollowerKeepsNoWarmStarts(t *testing.T) {
	t.Parallel()
	studio := coordinatortest.StartCluster(t, 1).EnrollStudio("paris")
	credentials, err := pki.OpenCredentials(studio.Home)
	require.NoError(t, err)
	for range 2 {
		follower, err := OpenFollower(FollowerConfig{Home: studio.Home, Credentials: credentials, Logger: discardLogger})
		require.NoError(t, err)
		require.Nil(t, follower.replica.store.Generators.GetWarmStarts(7))
		require.NoError(t, follower.replica.store.Generators.PutWarmStarts(7, [][]byte{[]byte("learned")}))
		require.NoError(t, follower.Close())
	}
}

func TestOwnerTokenThatIsDeletedBeforeTheUpgradeIsRevoked(t *testing.T) {
	t.Parallel()
	agent, standby := newTestHomes(t)
	require.NoError(t, os.WriteFile(agentclient.GetOwnerTokenPath(agent.path), []byte("leaked\n"), 0o600))
	agent.putSetting("limit", "first")
	synchronizeHomes(agent, standby)
	isRevoked := func() bool {
		return !account.RevokedOwnerTokenTable.IsUnknown(agent.tables, hex.EncodeToString(agentclient.HashToken("leaked")))
	}
	require.False(t, isRevoked())
	for _, name := range []string{"identity/owner-token", "identity/.owner-token-hash", "state/.tracks-owner-token"} {
		require.NoError(t, os.Remove(filepath.Join(standby.path, name)))
	}
	standby.restartHome(false)
	synchronizeHomes(agent, standby)
	synchronizeHomes(agent, standby)
	require.True(t, isRevoked())
}
