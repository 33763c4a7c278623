package backup

import (
	"bytes"
	"encoding/pem"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// flipDecodableBit changes one bit of a signature, of a model's name or of a format_version.
func flipDecodableBit(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	switch filepath.Ext(path) {
	case ".pem":
		block, rest := pem.Decode(content)
		block.Bytes[len(block.Bytes)-1] ^= 1
		content = append(pem.EncodeToMemory(block), rest...)
	case ".model":
		content[bytes.IndexByte(content, 'a')] ^= 2
	default:
		const prefix = `"format_version": `
		content[bytes.Index(content, []byte(prefix))+len(prefix)] ^= 4
	}
	writeFile(t, path, string(content))
}

func writeObject(t *testing.T, path, key string, value any) {
	require.NoError(t, jsonfile.WriteFile(path, map[string]any{"format_version": 1, key: value}))
}

func TestBackupNamesAFlippedBitAndRestoreRepairsIt(t *testing.T) {
	studio := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	home := studio.Home
	require.NoError(t, pki.MigrateStudioProfile(studio.Home))
	keyring, err := sealing.OpenKeyring(home)
	require.NoError(t, err)
	_, err = pki.OpenLANIdentity(home)
	require.NoError(t, err)
	require.NoError(t, external.WriteModel(home, &apiv1.Model{Manifest: &apiv1.Manifest{Name: "a"}}))
	for _, name := range []string{"limits.json", "workers.json", "descriptions.json", "mix-decisions.json"} {
		writeObject(t, getIdentityPath(home, name), "value", 1)
	}
	accounts, workspaces := openWorkspaces(t, home)
	endedToken, err := accounts.AddAccount(&apiv1.Account{Name: "kenji"})
	require.NoError(t, err)
	archive, records := archiveHome(t, home), openStore(t, t.TempDir())
	require.NoError(t, removeAccount(accounts, workspaces, "kenji"))

	for name, isReplaced := range map[string]bool{
		keyFile: true, profileFile: true, "authority.pem": true, "sealing-keys.json": true, "61.model": true,
		"mix-decisions.json": true, "workers.json": false, "descriptions.json": false, "lan.pem": false,
	} {
		path := getIdentityPath(home, name)
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		flipDecodableBit(t, path)
		require.ErrorContains(t, writeArchive(t, io.Discard, home, records), name)
		result, err := restoreArchive(bytes.NewReader(archive), home)
		require.NoError(t, err, name)
		require.Equal(t, []string{name}, result.RepairedFiles)
		require.FileExists(t, path+damagedSuffix)
		content, err := os.ReadFile(path)
		require.Equal(t, isReplaced, err == nil, name)
		if name == "limits.json" {
			require.Equal(t, string(intact), string(content))
		}
		require.NoError(t, writeArchive(t, io.Discard, home, records), name)
		accounts, _ = openWorkspaces(t, home)
		_, err = accounts.Authenticate(endedToken)
		require.Error(t, err, name)
	}
	repaired, err := sealing.OpenKeyring(home)
	require.NoError(t, err)
	require.Equal(t, keyring.GetPublicKey(), repaired.GetPublicKey())
}

func TestRestoreRepairsNoHomeOfAnotherStudioOrConsortium(t *testing.T) {
	cluster, otherCluster := coordinatortest.StartCluster(t, 1), coordinatortest.StartCluster(t, 1)
	archive := archiveHome(t, cluster.EnrollStudio("studio-a").Home)
	for _, name := range []string{keyFile, profileFile, "limits.json"} {
		for _, home := range []string{cluster.EnrollStudio("studio-b").Home, otherCluster.EnrollStudio("studio-a").Home} {
			writeFile(t, getIdentityPath(home, name), "\x00")
			result, err := restoreArchive(bytes.NewReader(archive), home)
			require.ErrorContains(t, err, "another --home")
			require.Equal(t, []string{name}, result.UnrepairedFiles)
		}
	}
}

func TestRestoredProfileKeepsTheConsortiumOfAKeptStore(t *testing.T) {
	studio := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	var archive bytes.Buffer
	useStore(t, studio.Home, func(records *store.Store) { require.NoError(t, writeArchive(t, &archive, studio.Home, records)) })
	newAuthorityHome := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	require.NoError(t, os.Rename(getIdentityPath(newAuthorityHome, keyFile), getIdentityPath(studio.Home, keyFile)))
	require.NoError(t, os.Remove(getIdentityPath(studio.Home, profileFile)))
	restoreHome(t, archive.Bytes(), studio.Home)
	restored, err := pki.OpenCredentials(studio.Home)
	require.NoError(t, err)
	require.NotEqual(t, studio.Credentials.GetAuthorityID(), restored.GetAuthorityID())
	require.Equal(t, studio.Credentials.GetAuthorityID(), restored.GetConsortiumID())
}

func TestRestoreRepairsARecordOfTheStylesOnlyFromItsCopy(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	for name, key := range map[string]string{styles.MembershipFile: "styles", styles.DefinitionsFile: "definitions"} {
		home := cluster.EnrollStudio("studio-a").Home
		path, copyPath := getIdentityPath(home, name), filepath.Join(pki.GetStateDirectory(home), name)
		writeObject(t, path, key, map[string]any{})
		archive, later := archiveHome(t, home), map[string]any{"7": []any{"client"}}
		flipDecodableBit(t, path)
		result, err := restoreArchive(bytes.NewReader(archive), home)
		require.ErrorContains(t, err, name)
		require.Equal(t, []string{name}, result.UnrepairedFiles)

		writeObject(t, copyPath, key, later)
		restoreHome(t, archive, home)
		repaired, err := readObject(path)
		require.NoError(t, err)
		require.Equal(t, later, repaired[key])
	}
}
