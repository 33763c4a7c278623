package backup

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// addDesigner returns the token of a new account with a photo and a blend, and the photo's path.
func addDesigner(t *testing.T, home, name string) (token, photoPath string) {
	useWorkspaces(t, home, func(accounts *account.Registry, workspaces *workspace.Store) {
		var err error
		token, err = accounts.AddAccount(&apiv1.Account{Name: name, DefaultStyle: "flats"})
		require.NoError(t, err)
		added, err := accounts.Authenticate(token)
		require.NoError(t, err)
		var photo bytes.Buffer
		require.NoError(t, png.Encode(&photo, image.NewGray(image.Rect(0, 0, 16, 16))))
		file := &apiv1.WorkspaceFile{Name: "Été.png", SizeBytes: uint64(photo.Len())}
		require.NoError(t, workspaces.AddFile(t.Context(), added.ID, file, &photo))
		_, err = workspaces.SaveBlend(added.ID, &apiv1.SavedBlend{Mix: 7, Name: "bold", Weights: []*apiv1.StudioWeight{{Weight: 1}}})
		require.NoError(t, err)
		photoPath = filepath.Join(home, "workspaces", added.ID, file.GetId())
	})
	return token, photoPath
}

// describeAccounts returns the accounts of home and their workspaces, whose files must be intact.
func describeAccounts(t *testing.T, home string) (descriptions []string) {
	useWorkspaces(t, home, func(accounts *account.Registry, workspaces *workspace.Store) {
		for _, listed := range accounts.ListAccounts() {
			index, err := workspaces.GetWorkspace(listed.ID)
			require.NoError(t, err)
			for _, file := range index.GetFiles() {
				require.NoError(t, workspaces.VisitFile(t.Context(), listed.ID, file.GetId(), func([]byte) error { return nil }))
			}
			descriptions = append(descriptions, listed.ID+listed.GetMessage().String()+index.String())
		}
	})
	return descriptions
}

func isTokenValid(t *testing.T, home, token string) (isValid bool) {
	useWorkspaces(t, home, func(accounts *account.Registry, _ *workspace.Store) {
		_, err := accounts.Authenticate(token)
		isValid = err == nil
	})
	return isValid
}

func TestAccountsReturnAndTokensOnlyWithTheKey(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	token, _ := addDesigner(t, home, "maria")
	ownerToken, err := agentclient.ReadOwnerToken(home)
	require.NoError(t, err)
	for restoredHome, hasJoined := range map[string]bool{filepath.Join(t.TempDir(), "home"): false, cluster.EnrollStudio("studio-a").Home: true} {
		restoreHome(t, archiveHome(t, home), restoredHome)
		require.Equal(t, describeAccounts(t, home), describeAccounts(t, restoredHome))
		require.Equal(t, !hasJoined, isTokenValid(t, restoredHome, token))
		require.False(t, isTokenValid(t, restoredHome, ownerToken))
	}
}

func TestRestoresInAnyOrderGiveTheLatestAccounts(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	removedToken, _ := addDesigner(t, home, "maria")
	earlier, image := archiveHome(t, home), copyHome(t, home)
	useWorkspaces(t, home, func(accounts *account.Registry, _ *workspace.Store) {
		_, err := accounts.RemoveAccount("maria")
		require.NoError(t, err)
	})
	token, _ := addDesigner(t, home, "maria")
	later, expected := archiveHome(t, home), describeAccounts(t, home)
	for restoredHome, archives := range map[string][][]byte{
		home: {earlier}, image: {later}, t.TempDir(): {earlier, later}, t.TempDir(): {later, earlier},
	} {
		for _, archive := range archives {
			restoreHome(t, archive, restoredHome)
		}
		require.Equal(t, expected, describeAccounts(t, restoredHome))
		require.True(t, isTokenValid(t, restoredHome, token))
		require.False(t, isTokenValid(t, restoredHome, removedToken))
		accountIDs, err := workspace.ListAccountIDs(restoredHome)
		require.NoError(t, err)
		require.Len(t, accountIDs, 1)
	}
}

func TestRestoreReturnsALostPathAndUndoesNoChange(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	_, photoPath := addDesigner(t, home, "maria")
	archive := archiveStore(t, home, func(database *store.Store) { putSealedMix(t, database, "spring") })
	useStore(t, home, func(database *store.Store) { putSealedMix(t, database, "summer") })
	useWorkspaces(t, home, func(accounts *account.Registry, _ *workspace.Store) {
		_, err := accounts.SetDefaultStyle("maria", "")
		require.NoError(t, err)
	})
	expected := describeAccounts(t, home)
	writeFile(t, photoPath, "damaged")
	useStore(t, home, func(database *store.Store) {
		require.ErrorContains(t, writeArchive(t, io.Discard, home, database), "Été.png")
	})
	require.NoError(t, os.Mkdir(filepath.Join(home, stagingPrefix+"123"), 0o700))
	for _, name := range []string{
		"nothing", "workspaces", "identity", "state", "state/generators/7", "identity/authority.pem", "identity/" + keyFile, "identity/" + profileFile,
	} {
		require.NoError(t, os.RemoveAll(filepath.Join(home, name)))
		restoreHome(t, archive, home)
		require.Equal(t, expected, describeAccounts(t, home), name)
		require.Equal(t, "summer", readMix(t, home, 7).GetName(), name)
		require.FileExists(t, getGeneratorPath(home))
		require.FileExists(t, getIdentityPath(home, "authority.pem"))
	}
	require.NoDirExists(t, filepath.Join(home, stagingPrefix+"123"))
}

func TestOldBackupWithoutAnAccountLeavesItItsMixes(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	request := &apiv1.MixRequest{Id: "own", Designer: "maria", Cohort: []*apiv1.Share{{Studio: "studio-a"}}}
	writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 2, "accounts": [{"id": "1", "name": "kenji"}]}`)
	archive := archiveStore(t, home, func(database *store.Store) {
		require.NoError(t, database.PutMix(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, Request: request}}}))
	})
	writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 2, "accounts": [{"id": "2", "name": "maria"}]}`)
	restoreHome(t, archive, home)
	isOwnerByName := map[string]bool{}
	useWorkspaces(t, home, func(accounts *account.Registry, _ *workspace.Store) {
		for _, listed := range accounts.ListAccounts() {
			isOwnerByName[listed.Name] = listed.HasRequested(request)
		}
	})
	require.Equal(t, map[string]bool{"owner": false, "kenji": false, "maria": true}, isOwnerByName)
}

func TestOldAccountsOfOneNameKeepTheirOwnMixes(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	putRequest := func(database *store.Store, number uint64) *apiv1.MixRequest {
		request := &apiv1.MixRequest{Id: fmt.Sprint(number), Designer: "maria", Cohort: []*apiv1.Share{{Studio: "studio-a"}}}
		require.NoError(t, database.PutMix(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: number, Request: request}}}))
		return request
	}
	requests := map[string]*apiv1.MixRequest{}
	writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 2, "accounts": [{"id": "first", "name": "maria"}]}`)
	archive := archiveStore(t, home, func(database *store.Store) { requests["first"] = putRequest(database, 7) })
	writeFile(t, getIdentityPath(home, "accounts.json"), `{"format_version": 2, "accounts": [{"id": "second", "name": "maria"}]}`)
	useStore(t, home, func(database *store.Store) {
		putRequest(database, 7) // A new home copies the coordinator's list.
		requests["second"] = putRequest(database, 8)
	})
	restoreHome(t, archive, home)
	useWorkspaces(t, home, func(accounts *account.Registry, _ *workspace.Store) {
		require.Len(t, accounts.ListAccounts(), 3)
		for _, listed := range accounts.ListAccounts() {
			for requesterID, request := range requests {
				require.Equal(t, listed.ID == requesterID, listed.HasRequested(request), "account %s, request %s", listed.ID, request.GetId())
			}
		}
	})
}

func TestPhotoThatIsRemovedDuringABackupIsNoOmission(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	_, photoPath := addDesigner(t, home, "maria")
	tables, err := records.Open(home, discardLogger)
	require.NoError(t, err)
	defer tables.Close()
	workspaces, err := workspace.Open(home, tables, workspace.DefaultQuotaBytes, discardLogger)
	require.NoError(t, err)
	snapshot := tables.CopyToMemory()
	_, err = workspaces.RemoveFiles(filepath.Base(filepath.Dir(photoPath)), []string{filepath.Base(photoPath)})
	require.NoError(t, err)
	useStore(t, home, func(database *store.Store) {
		require.ErrorContains(t, WriteArchive(io.Discard, home, snapshot, database), "Été.png")
		require.NoError(t, WriteSnapshot(io.Discard, home, snapshot, tables, database))
	})
}

// A standby does not open its workspaces, which would delete the file too.
func TestRestoreDeletesTheFileOfALaterRemoval(t *testing.T) {
	t.Parallel()
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	photo, err := drawing.EncodePhoto(make([]uint8, 16), 4)
	require.NoError(t, err)
	file := &apiv1.WorkspaceFile{Name: "coat", SizeBytes: uint64(len(photo))}
	useWorkspaces(t, home, func(_ *account.Registry, workspaces *workspace.Store) {
		require.NoError(t, workspaces.AddFile(t.Context(), account.OwnerName, file, bytes.NewReader(photo)))
	})
	earlier := copyHome(t, home)
	useWorkspaces(t, home, func(_ *account.Registry, workspaces *workspace.Store) {
		_, err := workspaces.RemoveFiles(account.OwnerName, []string{file.GetId()})
		require.NoError(t, err)
	})
	path := filepath.Join(workspace.GetDirectory(earlier), account.OwnerName, file.GetId())
	require.FileExists(t, path)
	restoreHome(t, archiveHome(t, home), earlier)
	require.NoFileExists(t, path)
}
