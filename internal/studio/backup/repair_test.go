package backup

import (
	"bytes"
	"image"
	"image/png"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// addPhotos returns the owner's workspace and the paths of its two files.
func addPhotos(t *testing.T, home string) (index *apiv1.Workspace, paths []string) {
	_, workspaces := openWorkspaces(t, home)
	var photo bytes.Buffer
	require.NoError(t, png.Encode(&photo, image.NewGray(image.Rect(0, 0, 16, 16))))
	for mix, name := range []string{"coat.png", "dress.png"} {
		file := &apiv1.WorkspaceFile{Name: name, Mix: uint64(mix), SizeBytes: uint64(photo.Len())}
		require.NoError(t, workspaces.AddFile(t.Context(), account.OwnerName, file, bytes.NewReader(photo.Bytes())))
		paths = append(paths, filepath.Join(home, "workspaces", account.OwnerName, file.GetId()))
	}
	index, err := workspaces.GetWorkspace(account.OwnerName)
	require.NoError(t, err)
	return index, paths
}

func archiveHome(t *testing.T, home string) []byte {
	var archive bytes.Buffer
	require.NoError(t, writeArchive(t, &archive, home, openStore(t, t.TempDir())))
	return archive.Bytes()
}

func restoreHome(t *testing.T, archive []byte, home string) {
	_, err := restoreArchive(bytes.NewReader(archive), home)
	require.NoError(t, err)
}

func requireWorkspace(t *testing.T, home string, expected *apiv1.Workspace) {
	_, workspaces := openWorkspaces(t, home)
	actual, err := workspaces.GetWorkspace(account.OwnerName)
	require.NoError(t, err)
	require.Equal(t, expected.String(), actual.String())
	for _, file := range actual.GetFiles() {
		require.NoError(t, workspaces.VisitFile(t.Context(), account.OwnerName, file.GetId(), func([]byte) error { return nil }))
	}
}

func TestBackupNamesDamagedPhotosAndRestoreRepairsThem(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	expected, paths := addPhotos(t, home)
	archive := archiveHome(t, home)
	require.NoError(t, os.WriteFile(paths[0], []byte("damaged"), 0o600))
	require.NoError(t, os.Remove(paths[1]))

	var omissions OmissionError
	require.ErrorAs(t, writeArchive(t, io.Discard, home, openStore(t, t.TempDir())), &omissions)
	require.Len(t, omissions, 2)
	require.Contains(t, omissions[0], "coat.png")
	require.Contains(t, omissions[1], "dress.png")
	restoreHome(t, archive, home)
	requireWorkspace(t, home, expected)
}

func TestRepeatedRestoreKeepsNamesAndRemovesEarlierStaging(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	expected, paths := addPhotos(t, home)
	archive := archiveHome(t, home)
	// An interrupted restore has moved one file, and has not written the index.
	staging := filepath.Join(home, ".restore-123")
	require.NoError(t, os.Mkdir(staging, 0o700))
	require.NoError(t, os.Remove(paths[0]))
	restoreHome(t, archive, home)
	requireWorkspace(t, home, expected)
	require.NoDirExists(t, staging)
}

func TestRestoreRefusesDirectoriesThatTheStoreWouldReplaceOrDelete(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	archive := archiveHome(t, home)
	for _, suffix := range []string{".previous", ".removed"} {
		directory := store.GetDirectory(home) + suffix
		require.NoError(t, os.MkdirAll(directory, 0o700))
		_, err := restoreArchive(bytes.NewReader(archive), home)
		require.ErrorContains(t, err, directory)
		require.NoError(t, os.Remove(directory))
	}
}

func TestRestoreAfterAJoinReturnsEveryAccountAndSetting(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	accounts, _ := openWorkspaces(t, home)
	token, err := accounts.AddAccount(&apiv1.Account{Name: "kenji", Role: apiv1.AccountRole_ACCOUNT_ROLE_OWNER, DefaultStyle: "flats"})
	require.NoError(t, err)
	_, err = accounts.SetDefaultStyle(account.OwnerName, "ink")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(home), "limits.json"), []byte("{}"), 0o600))

	rejoined := cluster.EnrollStudio("studio-a").Home
	restoreHome(t, archiveHome(t, home), rejoined)
	restored, _ := openWorkspaces(t, rejoined)
	require.Len(t, restored.ListAccounts(), 2)
	for index, expected := range accounts.ListAccounts() {
		require.Equal(t, expected.GetMessage().String(), restored.ListAccounts()[index].GetMessage().String())
		require.Equal(t, expected.GetID(), restored.ListAccounts()[index].GetID())
	}
	_, err = restored.Authenticate(token)
	require.Error(t, err)
}

func TestRestoreReplacesTheOwnerToken(t *testing.T) {
	home, restoredHome := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home, t.TempDir()
	openWorkspaces(t, home)
	token, err := agentclient.ReadOwnerToken(home)
	require.NoError(t, err)
	restoreHome(t, archiveHome(t, home), restoredHome)
	accounts, _ := openWorkspaces(t, restoredHome)
	_, err = accounts.Authenticate(token)
	require.Error(t, err)
}

func TestRestoreSucceedsAfterAFailedJoin(t *testing.T) {
	home, restoredHome := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home, t.TempDir()
	require.NoError(t, os.Mkdir(pki.GetIdentityDirectory(restoredHome), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(restoredHome), "enrollment-01.pem"), nil, 0o600))
	restoreHome(t, archiveHome(t, home), restoredHome)
	_, err := pki.OpenCredentials(restoredHome)
	require.NoError(t, err)
}

func TestRestoreAdoptsTheConsortiumIDOfABackupWithTheSameAuthority(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	original := cluster.EnrollStudio("studio-a")
	require.NoError(t, original.Credentials.UpdateProfile(func(profile *pki.Profile) { profile.ConsortiumID = "first-authority" }))
	archive, rejoined := archiveHome(t, original.Home), cluster.EnrollStudio("studio-a")
	restoreHome(t, archive, rejoined.Home)
	require.Equal(t, "first-authority", rejoined.Credentials.GetConsortiumID())
	_, err := restoreArchive(bytes.NewReader(archive), coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home)
	require.ErrorContains(t, err, "in consortium first-authority")
}

func TestRestoreIntoAnIntactHomeKeepsTheOwnersStyle(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	accounts, _ := openWorkspaces(t, home)
	_, err := accounts.SetDefaultStyle(account.OwnerName, "flats")
	require.NoError(t, err)
	archive := archiveHome(t, home)
	_, err = accounts.SetDefaultStyle(account.OwnerName, "")
	require.NoError(t, err)
	restoreHome(t, archive, home)
	accounts, _ = openWorkspaces(t, home)
	require.Empty(t, accounts.ListAccounts()[0].DefaultStyle)
}
