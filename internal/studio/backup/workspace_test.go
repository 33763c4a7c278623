package backup

import (
	"bytes"
	"image"
	"image/png"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

func openWorkspaces(t *testing.T, home string) (*account.Registry, *workspace.Store) {
	accounts, err := account.Open(home)
	require.NoError(t, err)
	workspaces, err := workspace.Open(home, workspace.DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return accounts, workspaces
}

func addDesigner(t *testing.T, home string) account.Account {
	accounts, _ := openWorkspaces(t, home)
	_, err := accounts.AddAccount(account.Account{Name: "maria"})
	require.NoError(t, err)
	return accounts.ListAccounts()[1]
}

func TestRestoreReturnsADesignersFilesAndBlends(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home := cluster.EnrollStudio("studio-a").Home
	designer := addDesigner(t, home)
	_, workspaces := openWorkspaces(t, home)
	var photo, archive bytes.Buffer
	require.NoError(t, png.Encode(&photo, image.NewGray(image.Rect(0, 0, 16, 16))))
	file := &apiv1.WorkspaceFile{Name: "Été.png", SizeBytes: uint64(photo.Len())}
	require.NoError(t, workspaces.AddFile(t.Context(), designer.GetID(), file, bytes.NewReader(photo.Bytes())))
	expected, err := workspaces.SaveBlend(designer.GetID(),
		&apiv1.SavedBlend{Mix: 7, Name: "bold", Weights: []*apiv1.StudioWeight{{Studio: "studio-b", Weight: 1}}})
	require.NoError(t, err)
	require.NoError(t, WriteArchive(&archive, home, openStore(t, home)))

	homeWithSameName := cluster.EnrollStudio("studio-a").Home
	addDesigner(t, homeWithSameName)
	for restoredHome, namePattern := range map[string]string{
		filepath.Join(t.TempDir(), "home"): "^maria$", cluster.EnrollStudio("studio-a").Home: "^maria$",
		homeWithSameName: "^maria-restored-",
	} {
		result, err := RestoreArchive(bytes.NewReader(archive.Bytes()), restoredHome)
		require.NoError(t, err)
		accounts, workspaces := openWorkspaces(t, restoredHome)
		restored := accounts.ListAccounts()[len(accounts.ListAccounts())-1]
		require.Regexp(t, namePattern, restored.Name)
		require.Equal(t, result.IsIdentityRestored, bytes.Equal(designer.TokenHash, restored.TokenHash))
		actual, err := workspaces.GetWorkspace(restored.GetID())
		require.NoError(t, err)
		require.Equal(t, expected.String(), actual.String())
		_, err = workspaces.FindPath(restored.GetID(), file.GetId(), true)
		require.NoError(t, err)
		path, err := workspaces.FindPath(restored.GetID(), file.GetId(), false)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, photo.Bytes(), content)
	}
}

func TestRestoreReturnsNeitherARemovedAccountNorItsWorkspace(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home, rejoined := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	designer := addDesigner(t, home)
	accounts, workspaces := openWorkspaces(t, home)
	_, err := workspaces.SaveBlend(designer.GetID(),
		&apiv1.SavedBlend{Mix: 7, Name: "bold", Weights: []*apiv1.StudioWeight{{Studio: "studio-b", Weight: 1}}})
	require.NoError(t, err)
	earlier := archiveHome(t, home)
	require.NoError(t, accounts.RemoveAccount(designer.Name, nil, workspaces.RemoveWorkspace))
	restoreHome(t, archiveHome(t, home), rejoined)
	for restoredHome, expectedCount := range map[string]int{home: 0, rejoined: 0, t.TempDir(): 1} {
		restoreHome(t, earlier, restoredHome)
		accounts, _ := openWorkspaces(t, restoredHome)
		require.Len(t, accounts.ListAccounts()[1:], expectedCount)
		accountIDs, err := workspace.ListAccountIDs(restoredHome)
		require.NoError(t, err)
		require.Len(t, accountIDs, expectedCount)
	}
}
