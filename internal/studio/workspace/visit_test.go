package workspace

import (
	"bytes"
	"log/slog"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func TestFirstUploadAndRemovalOfAWorkspaceCauseNoOmission(t *testing.T) {
	photo, err := drawing.EncodePhoto(make([]uint8, 16), 4)
	require.NoError(t, err)
	home := t.TempDir()
	store, err := Open(home, records.NewInMemory(), 1<<20, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, store.records.Update(func(batch *records.Batch) error {
		for index := range 10 {
			account.IdentityTable.Put(batch, strconv.Itoa(index), account.Identity{})
		}
		return nil
	}))
	var changes errgroup.Group
	done := make(chan struct{})
	changes.Go(func() (err error) {
		defer close(done)
		for index := 0; index < 10 && err == nil; index++ {
			file := &apiv1.WorkspaceFile{Name: "coat", SizeBytes: uint64(len(photo))}
			if err = store.AddFile(t.Context(), strconv.Itoa(index), file, bytes.NewReader(photo)); err == nil {
				err = removeAccount(store, strconv.Itoa(index))
			}
		}
		return err
	})
	var omissions []error
	for isDone := false; !isDone && err == nil; {
		err = VisitStoredFiles(home, store.records, func(string, []byte) error { return nil }, func(cause error) { omissions = append(omissions, cause) })
		select {
		case <-done:
			isDone = true
		default:
		}
	}
	require.NoError(t, changes.Wait())
	require.NoError(t, err)
	require.Empty(t, omissions)
}

func TestFileThatWasLostBeforeTheStartIsAnOmission(t *testing.T) {
	home, tables, logger := t.TempDir(), records.NewInMemory(), slog.New(slog.DiscardHandler)
	store, err := Open(home, tables, DefaultQuotaBytes, logger)
	require.NoError(t, err)
	photo, err := drawing.EncodePhoto(make([]uint8, 16), 4)
	require.NoError(t, err)
	file := &apiv1.WorkspaceFile{Name: "coat", SizeBytes: uint64(len(photo))}
	require.NoError(t, store.AddFile(t.Context(), account.OwnerName, file, bytes.NewReader(photo)))
	for _, lostPath := range []string{store.getPath(account.OwnerName, file.GetId()), store.getPath("", "")} {
		require.NoError(t, os.RemoveAll(lostPath))
		_, err = Open(home, tables, DefaultQuotaBytes, logger)
		require.NoError(t, err)
		var omission error
		require.NoError(t, VisitStoredFiles(home, tables, nil, func(cause error) { omission = cause }))
		require.ErrorContains(t, omission, `kept file "coat"`)
	}
}
