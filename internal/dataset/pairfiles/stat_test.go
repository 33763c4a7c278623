package pairfiles

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatusRevealsAReplacementWithTheSameSizeAndModificationTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sketch.png")
	replaceFile := func(content string) fileStatus {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		status, err := readFileStatus(path)
		require.NoError(t, err)
		return status
	}
	original := replaceFile("mark")
	require.Positive(t, original.changedNs)
	for replaceFile("none") == original { // File times advance in steps of some milliseconds.
		time.Sleep(time.Millisecond)
	}
}
