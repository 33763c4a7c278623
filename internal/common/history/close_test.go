package history

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestClosedRecorderStoresNoPayload(t *testing.T) {
	directory := t.TempDir()
	recorder, err := OpenRecorder(filepath.Join(directory, "history"), "a")
	require.NoError(t, err)
	for _, sizeBytes := range []int{300_000, 300_001} {
		recorder.ObserveModel(&apiv1.Model{InitialShared: make([]byte, sizeBytes)})
		require.NoError(t, recorder.Close())
		paths, err := filepath.Glob(filepath.Join(directory, "payloads", "*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
	}
}
