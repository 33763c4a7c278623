package admin

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewHomesDeleteOnlyTheLeftoversOfKilledCommands(t *testing.T) {
	parent := t.TempDir()
	runningPath, remove, err := createTemporaryDirectory(parent)
	require.NoError(t, err)
	defer remove()
	abandonedPath := filepath.Join(parent, temporaryPrefix+"killed")
	require.NoError(t, os.Mkdir(abandonedPath, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(abandonedPath, temporaryLockName), nil, 0o600))
	require.NoError(t, createHomes(parent, nil, nil))
	paths, err := filepath.Glob(filepath.Join(parent, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{runningPath}, paths)
}
