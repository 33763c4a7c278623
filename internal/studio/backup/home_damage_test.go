package backup

import (
	"bytes"
	"encoding/pem"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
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

func TestRestoreRepairsNoHomeOfAnotherStudioOrConsortium(t *testing.T) {
	t.Parallel()
	cluster, otherCluster := coordinatortest.StartCluster(t, 1), coordinatortest.StartCluster(t, 1)
	archive := archiveHome(t, cluster.EnrollStudio("studio-a").Home)
	for _, name := range []string{keyFile, profileFile, "limits.json"} {
		for _, home := range []string{cluster.EnrollStudio("studio-b").Home, otherCluster.EnrollStudio("studio-a").Home} {
			writeFile(t, getIdentityPath(home, name), "\x00")
			_, err := RestoreArchive(bytes.NewReader(archive), home)
			require.ErrorContains(t, err, "another --home")
			require.FileExists(t, getIdentityPath(home, name))
		}
	}
}

func TestRestoredProfileKeepsTheConsortiumOfAKeptStore(t *testing.T) {
	t.Parallel()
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

func TestBackupNamesAFlippedBitAndRestoreRepairsIt(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	require.NoError(t, pki.MigrateStudioProfile(home))
	require.NoError(t, external.WriteModel(home, &apiv1.Model{Manifest: &apiv1.Manifest{Name: "a"}}))
	archive := archiveHome(t, home)
	original := copyHome(t, home)
	for _, name := range []string{keyFile, profileFile, "authority.pem", keyringFile, "61.model"} {
		useStore(t, home, func(database *store.Store) {
			flipDecodableBit(t, getIdentityPath(home, name))
			require.ErrorContains(t, writeArchive(t, io.Discard, home, database), name)
		})
		require.Equal(t, []string{name}, restoreHome(t, archive, home).RepairedFiles)
		require.FileExists(t, getIdentityPath(home, name+damagedSuffix))
		require.NoError(t, checkIdentityFile(home, name))
	}
	require.True(t, sealing.HasCommonKey(original, home))
}

func TestBackupNamesAMissingGeneratorAndKeyring(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	useStore(t, home, func(database *store.Store) {
		putSealedMix(t, database, "spring")
		require.NoError(t, errors.Join(os.Remove(getGeneratorPath(home)), os.Remove(sealing.GetKeyringPath(home))))
		err := writeArchive(t, io.Discard, home, database)
		require.ErrorContains(t, err, getGeneratorPath(home)+" is missing")
		require.ErrorContains(t, err, "sealing-keys.json is missing")
	})
}

func TestDamagedIdentityFileIsNamedAndCostsOnlyItself(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	for _, name := range []string{keyFile, profileFile, "sealing-keys.json", "accounts.json", "mix-decisions.json", "61.model"} {
		home := cluster.EnrollStudio("studio-a").Home
		var archive bytes.Buffer
		useStore(t, home, func(records *store.Store) {
			putSealedMix(t, records, "spring")
			writeFile(t, getIdentityPath(home, name), "\x00")
			var omissions OmissionError
			require.ErrorAs(t, writeArchive(t, &archive, home, records), &omissions)
			require.Len(t, omissions, 1)
			require.Contains(t, omissions[0], name)
		})
		for restoredHome, hasJoined := range map[string]bool{t.TempDir(): false, cluster.EnrollStudio("studio-a").Home: true} {
			result, err := RestoreArchive(bytes.NewReader(archive.Bytes()), restoredHome)
			if name != keyFile && name != profileFile {
				require.Equal(t, []string{name}, result.DamagedFiles)
			} else if !hasJoined {
				require.ErrorContains(t, err, "sketchmix studio join")
				continue
			}
			require.NoError(t, err)
			require.FileExists(t, getGeneratorPath(restoredHome))
			content, _ := os.ReadFile(getIdentityPath(restoredHome, name))
			require.NotEqual(t, "\x00", string(content))
		}
		if name == keyFile {
			_, err := RestoreArchive(&archive, cluster.EnrollStudio("studio-b").Home)
			require.ErrorContains(t, err, "belongs to studio-b")
		}
	}
}
