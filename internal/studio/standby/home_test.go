package standby

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
)

func TestKilledHomesKeepTheirRoles(t *testing.T) {
	directories, err := filepath.Glob("testdata/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		var agent, standby leaseFile
		require.NoError(t, jsonfile.ReadFile(filepath.Join(directory, "agent.json"), leaseFormatVersion, &agent))
		require.NoError(t, jsonfile.ReadFile(filepath.Join(directory, "standby.json"), leaseFormatVersion, &standby))
		agentID, standbyID := agent.Lease.GetHolder().GetDirectoryId(), agent.Lease.GetStandby().GetDirectoryId()
		require.Equal(t, RoleAgent, decideRole(agent, agentID))
		require.Equal(t, RoleStandby, decideRole(agent, agentID+2), "a copy")
		require.Equal(t, RoleStandby, decideRole(standby, standbyID))
		require.Equal(t, standbyID, agent.CandidateID)
		require.NotEmpty(t, standby.getPeer().GetWorkerAddresses())
		require.False(t, newHome([]byte("the key of a later join"), agentID, agent, nil).HasStandby())
	}
}

func TestDirectoryIDSurvivesARenameButNoCopy(t *testing.T) {
	original, renamed, copied := t.TempDir(), filepath.Join(t.TempDir(), "renamed"), t.TempDir()
	getID := func(home string) uint64 {
		directoryID, err := identifyDirectory(home)
		require.NoError(t, err)
		return directoryID
	}
	originalID := getID(original)
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	require.NotEqual(t, originalID, getID(copied))
	require.NoError(t, os.Rename(original, renamed))
	require.Equal(t, originalID, getID(renamed))
}
