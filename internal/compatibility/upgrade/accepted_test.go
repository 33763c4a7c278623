//go:build unix

package upgrade

import (
	"archive/zip"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
)

// restartOnly kills every node, and starts the named ones.
func (c *cluster) restartOnly(binary string, names ...string) {
	for _, node := range c.nodes {
		c.processes[node.Name].Kill()
	}
	for _, name := range names {
		c.restartProcess(name, binary, "coordinator", "run")
		coordinatortest.WaitUntil(c.t, name+" has opened its log", func() bool {
			status, _ := c.admin.GetNodeStatus(coordinatortest.NewContext(c.t), name)
			return status.GetReplica().GetLastIndex() > 0
		})
	}
}

// waitForSuspension waits until node-1 has applied the suspension of the stopped node-3, and a later entry.
func (c *cluster) waitForSuspension() {
	ctx := coordinatortest.NewContext(c.t)
	coordinatortest.WaitUntil(c.t, "node-3 is suspended", func() bool {
		log, _ := os.ReadFile(c.getPath("node-1.log"))
		status, _ := c.admin.GetNodeStatus(ctx, "node-1")
		return strings.Contains(string(log), "node-3:suspended") && status.GetAppliedIndex() > status.GetReplica().GetMembershipIndex()+1
	})
}

func TestRecoveryAfterASuspensionDoesNotWarn(t *testing.T) {
	t.Parallel()
	present := buildWorkTree(t)
	for name, first := range map[string]string{"released": buildCommit(t, releasedCommit), "present": present} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			verifyRecoveryAfterSuspension(t, first, present)
		})
	}
}

// verifyRecoveryAfterSuspension checks that node-1 alone has every write, because node-2 cannot write with the suspended node-3.
func verifyRecoveryAfterSuspension(t *testing.T, first, present string) {
	c := initCluster(t, first, 3)
	c.restartNodes(first, c.nodes...)
	c.processes["node-3"].Kill()
	c.waitForSuspension()
	c.restartOnly(present, "node-1")
	ctx := coordinatortest.NewContext(t)
	coordinatortest.WaitUntil(t, "node-1 has replayed its log", func() bool {
		status, err := c.admin.GetNodeStatus(ctx, "node-1")
		return err == nil && status.GetAppliedIndex() >= status.GetReplica().GetCommitIndex()
	})
	plan, err := c.admin.PlanRecovery(ctx)
	require.NoError(t, err)
	require.Empty(t, plan.Risks)
}

// Each fixture is a node that was killed after it had accepted a plan of each kind.
func TestAcceptedPlansOfAKilledNodeBecomeASeal(t *testing.T) {
	directories, err := filepath.Glob("testdata/accepted/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		archive, err := zip.OpenReader(filepath.Join(directory, "state.zip"))
		require.NoError(t, err)
		options := storage.Options{
			FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
			OnBackgroundError: func(err error) { t.Error(err) },
		}
		require.NoError(t, os.CopyFS(options.Directory, archive))
		require.NoError(t, archive.Close())
		disk, err := storage.Open(options, "node-1", server.NewStateMachine())
		require.NoError(t, err)
		state := disk.GetState()
		require.NoError(t, disk.Close())
		require.True(t, state.Seal.IsLapsed)
		require.Equal(t, []map[string]uint64{{"node-1": 1, "node-2": 2}}, state.Seal.VoterSets)
		require.Greater(t, state.Seal.Epoch, protocol.BuildLapsedSeal(state.Last.Term).Epoch)
	}
}
