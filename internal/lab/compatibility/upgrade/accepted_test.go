//go:build unix

package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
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
		state := openArchivedDisk(t, filepath.Join(directory, "state.zip"), server.NewStateMachine()).GetState()
		require.True(t, state.Seal.IsLapsed)
		require.Equal(t, []map[string]uint64{{"node-1": 1, "node-2": 2}}, state.Seal.VoterSets)
		require.Greater(t, state.Seal.Epoch, protocol.BuildLapsedSeal(state.Last.Term).Epoch)
	}
}
