package backup

import (
	"bytes"
	"cmp"
	"image"
	"image/png"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

func openWorkspaces(t *testing.T, home string) (*account.Registry, *workspace.Store) {
	accounts, err := account.Open(home, openTables(t, home))
	require.NoError(t, err)
	workspaces, err := workspace.Open(home, openTables(t, home), workspace.DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return accounts, workspaces
}

var tablesByHome = map[string]*records.Store{}

func openTables(t *testing.T, home string) *records.Store {
	if tablesByHome[home] == nil {
		tables, err := records.Open(home, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		tablesByHome[home] = tables
		t.Cleanup(func() { closeTables(home) })
	}
	return tablesByHome[home]
}

func closeTables(home string) string {
	if tables := tablesByHome[home]; tables != nil {
		_ = tables.Close()
	}
	delete(tablesByHome, home)
	return home
}

func writeArchive(t *testing.T, output io.Writer, home string, database *store.Store) error {
	return WriteArchive(output, home, openTables(t, home), database)
}

func restoreArchive(input io.Reader, home string) (RestoreResult, error) {
	return RestoreArchive(input, closeTables(home))
}

func removeAccount(accounts *account.Registry, workspaces *workspace.Store, name string) error {
	id, err := accounts.RemoveAccount(name)
	return cmp.Or(err, workspaces.RemoveWorkspace(id))
}

func addDesigner(t *testing.T, home string) account.Account {
	accounts, _ := openWorkspaces(t, home)
	_, err := accounts.AddAccount(&apiv1.Account{Name: "maria"})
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
	require.NoError(t, writeArchive(t, &archive, home, openStore(t, home)))

	homeWithSameName := cluster.EnrollStudio("studio-a").Home
	addDesigner(t, homeWithSameName)
	for restoredHome, namePattern := range map[string]string{
		filepath.Join(t.TempDir(), "home"): "^maria$", cluster.EnrollStudio("studio-a").Home: "^maria$",
		homeWithSameName: "^maria-restored-",
	} {
		_, err := restoreArchive(bytes.NewReader(archive.Bytes()), restoredHome)
		require.NoError(t, err)
		accounts, workspaces := openWorkspaces(t, restoredHome)
		restored := accounts.ListAccounts()[len(accounts.ListAccounts())-1]
		require.Regexp(t, namePattern, restored.Name)
		actual, err := workspaces.GetWorkspace(restored.GetID())
		require.NoError(t, err)
		require.Equal(t, expected.String(), actual.String())
		_, err = workspaces.FindPath(restored.GetID(), file.GetId())
		require.NoError(t, err)
		path, err := workspaces.FindPath(restored.GetID(), file.GetId())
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
	require.NoError(t, removeAccount(accounts, workspaces, designer.Name))
	restoreHome(t, archiveHome(t, home), rejoined)
	for restoredHome, expectedCount := range map[string]int{home: 0, rejoined: 0, t.TempDir(): 1} {
		restoreHome(t, earlier, restoredHome)
		accounts, workspaces := openWorkspaces(t, restoredHome)
		require.Len(t, accounts.ListAccounts()[1:], expectedCount)
		index, _ := workspaces.GetWorkspace(designer.GetID())
		require.Len(t, index.GetBlends(), expectedCount)
	}
}
