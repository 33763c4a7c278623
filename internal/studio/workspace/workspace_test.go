package workspace

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestWorkspaceKeepsItsQuotaAndOutlastsItsRecords(t *testing.T) {
	photo, err := drawing.EncodePhoto(make([]uint8, 16), 4)
	require.NoError(t, err)
	store, err := Open(t.TempDir(), records.NewInMemory(), uint64(2*len(photo)), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	addPhoto := func(accountID, name string, content []byte) (string, error) {
		file := &apiv1.WorkspaceFile{Name: name, SizeBytes: uint64(len(photo))}
		err := store.AddFile(t.Context(), accountID, file, bytes.NewReader(content))
		return file.GetId(), err
	}
	_, err = addPhoto("maria", "interrupted", photo[:10])
	require.Error(t, err)
	_, err = addPhoto("maria", "text", []byte(strings.Repeat("x", len(photo))))
	require.NotNil(t, apiv1.FindRefusal(err))
	var id string
	for _, name := range []string{"coat", "coat", "dress"} {
		id, err = addPhoto("maria", name, photo)
		require.NoError(t, err)
	}
	_, err = addPhoto("maria", "unread", nil)
	require.ErrorContains(t, err, "remove some photos")
	_, err = addPhoto("kenji", "dress", photo)
	require.NoError(t, err)
	for _, foreignID := range []string{id, "../maria/" + id} {
		_, err = store.FindPath("kenji", foreignID)
		require.Error(t, err)
	}

	index, err := store.RemoveFiles("maria", []string{id})
	require.NoError(t, err)
	require.Len(t, index.GetFiles(), 1)
	require.EqualValues(t, len(photo), index.GetUsedBytes())
	require.NoFileExists(t, store.getPath("maria", id))

	store, err = Open(store.home, records.NewInMemory(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	index, err = store.GetWorkspace("maria")
	require.NoError(t, err)
	require.Len(t, index.GetFiles(), 1)
}

func TestDamagedFileIsRefusedUntilItIsAddedAgain(t *testing.T) {
	photo, err := drawing.EncodePhoto(make([]uint8, 16), 4)
	require.NoError(t, err)
	store, err := Open(t.TempDir(), records.NewInMemory(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	file := &apiv1.WorkspaceFile{Name: "coat", SizeBytes: uint64(len(photo))}
	readFile := func() error {
		return store.VisitFile(t.Context(), "maria", file.GetId(), func([]byte) error { return nil })
	}
	require.NoError(t, store.AddFile(t.Context(), "maria", file, bytes.NewReader(photo)))
	damaged := bytes.Clone(photo)
	damaged[len(damaged)/2] ^= 1
	require.NoError(t, os.WriteFile(store.getPath("maria", file.GetId()), damaged, 0o600))
	require.ErrorContains(t, readFile(), `"coat" is damaged`)
	require.NoError(t, store.AddFile(t.Context(), "maria", file, bytes.NewReader(photo)))
	require.NoError(t, readFile())
}

func addTestPhoto(t *testing.T, store *Store, name string) (string, error) {
	photo, err := drawing.EncodePhoto(make([]uint8, 16), 4)
	require.NoError(t, err)
	file := &apiv1.WorkspaceFile{Name: name, SizeBytes: uint64(len(photo))}
	err = store.AddFile(t.Context(), "maria", file, bytes.NewReader(photo))
	return file.GetId(), err
}

func TestOpenCompletesAnInterruptedRemoval(t *testing.T) {
	home := t.TempDir()
	store, err := Open(home, records.NewInMemory(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	kept, err := addTestPhoto(t, store, "coat")
	require.NoError(t, err)
	id, err := addTestPhoto(t, store, "dress")
	require.NoError(t, err)
	_, err = store.RemoveFiles("maria", []string{id})
	require.NoError(t, err)
	removed := store.getPath("maria", id)
	require.NoError(t, os.WriteFile(removed, nil, 0o600))
	require.NoError(t, os.WriteFile(removed+thumbnailSuffix, nil, 0o600))

	_, err = Open(home, store.records, DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoFileExists(t, removed)
	require.NoFileExists(t, removed+thumbnailSuffix)
	require.FileExists(t, store.getPath("maria", kept))
	require.FileExists(t, store.getPath("maria", kept+thumbnailSuffix))
}

func TestRemovedWorkspaceIsNotCreatedAgain(t *testing.T) {
	store, err := Open(t.TempDir(), records.NewInMemory(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, removeAccount(store, "maria"))
	_, err = addTestPhoto(t, store, "coat")
	require.Error(t, err)
	require.NoDirExists(t, store.getPath("maria", ""))
}

func TestDamagedThumbnailIsComputedAgain(t *testing.T) {
	store, err := Open(t.TempDir(), records.NewInMemory(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	id, err := addTestPhoto(t, store, "coat")
	require.NoError(t, err)
	expected, err := store.ReadThumbnail(t.Context(), "maria", id)
	require.NoError(t, err)
	damaged := bytes.Clone(expected)
	damaged[len(damaged)/2] ^= 1
	// An earlier release stored the JPEG without a checksum.
	for _, stored := range [][]byte{damaged, expected} {
		require.NoError(t, os.WriteFile(store.getPath("maria", id+thumbnailSuffix), stored, 0o600))
		actual, err := store.ReadThumbnail(t.Context(), "maria", id)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func removeAccount(store *Store, accountID string) error {
	return errors.Join(store.records.Update(func(batch *records.Batch) error {
		account.IdentityTable.Delete(batch, accountID)
		return nil
	}), store.RemoveWorkspace(accountID))
}

func TestRepeatedUploadSupersedesAnotherHomesEarlierRemoval(t *testing.T) {
	store, err := Open(t.TempDir(), records.NewInMemory(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	id, err := addTestPhoto(t, store, "coat")
	require.NoError(t, err)
	removal := records.FindRecord(store.records, GetFileTable("maria").GetName(), id)
	removal.Version, removal.Value = removal.Version+1, nil
	_, err = addTestPhoto(t, store, "coat")
	require.NoError(t, err)
	require.NoError(t, store.records.Update(func(batch *records.Batch) error {
		batch.Merge(removal)
		return nil
	}))
	_, err = store.FindPath("maria", id)
	require.NoError(t, err)
}

func TestRemovedItemsOfAnAccountAreBounded(t *testing.T) {
	store, err := Open(t.TempDir(), records.NewInMemory(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	store.maxKeyCount = 2
	for index, name := range []string{"first", "second", "first", "third"} {
		_, blendErr := store.SaveBlend("maria", &apiv1.SavedBlend{Name: name})
		id, fileErr := addTestPhoto(t, store, name)
		if index == 3 {
			require.ErrorContains(t, blendErr, "which is the limit")
			require.ErrorContains(t, fileErr, "which is the limit")
			break
		}
		_, err := store.RemoveFiles("maria", []string{id})
		require.NoError(t, errors.Join(blendErr, fileErr, err))
	}
	require.Equal(t, 2, GetBlendTable("maria").CountKeys(store.records))
	_, err = store.RemoveFiles("maria", []string{strings.Repeat("0", 32)})
	require.NoError(t, err)
	require.Equal(t, 2, GetFileTable("maria").CountKeys(store.records))
	_, err = store.SaveBlend("lena", &apiv1.SavedBlend{Name: "third"})
	require.NoError(t, err)
}
