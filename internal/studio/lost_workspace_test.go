package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupNamesAWorkspaceThatARunningAgentHasLost(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	path := filepath.Join(studios[0].config.Home, "workspaces", "owner")
	require.NoError(t, os.MkdirAll(path, 0o700))
	startAgents(studios...)
	require.Empty(t, studios[0].listBackupOmissions())
	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	require.Equal(t, []string{path + " is missing"}, studios[0].listBackupOmissions())
}
