package workspace

import (
	"bytes"
	"log/slog"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

func TestFirstUploadAndRemovalOfAWorkspaceCauseNoOmission(t *testing.T) {
	photo, err := drawing.EncodePhoto(make([]uint8, 16), 4)
	require.NoError(t, err)
	home := t.TempDir()
	store, err := Open(home, 1<<20, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var changes errgroup.Group
	done := make(chan struct{})
	changes.Go(func() (err error) {
		defer close(done)
		for index := 0; index < 10 && err == nil; index++ {
			file := &apiv1.WorkspaceFile{Name: "coat", SizeBytes: uint64(len(photo))}
			if err = store.AddFile(t.Context(), strconv.Itoa(index), file, bytes.NewReader(photo)); err == nil {
				err = store.RemoveWorkspace(strconv.Itoa(index))
			}
		}
		return err
	})
	var omissions []error
	for isDone := false; !isDone && err == nil; {
		err = VisitStoredFiles(home, func(string, []byte) error { return nil }, func(cause error) { omissions = append(omissions, cause) })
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
