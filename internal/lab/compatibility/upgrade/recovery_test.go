//go:build unix

package upgrade

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// A recovery before the feature level has risen rolls back, and the upgrade can then finish.
func TestRecoveryDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	released, present := buildCommit(t, releasedCommit), buildWorkTree(t)
	c, ctx := initCluster(t, released, 3), coordinatortest.NewContext(t)
	c.restartNodes(released, c.nodes...)
	c.enrollStudio("revoked")
	c.restartNodes(present, c.nodes[0]) // It serves once it has applied the enrollment.
	c.processes["node-1"].Kill()
	require.NoError(t, c.admin.RevokeStudio(ctx, "revoked"))
	c.processes["node-2"].Kill()
	c.processes["node-3"].Kill()

	c.restartProcess("node-1", present, "coordinator", "run")
	var plan *admin.RecoveryPlan
	coordinatortest.WaitUntil(t, "the survivor answers", func() bool {
		plan, _ = c.admin.PlanRecovery(ctx)
		return plan != nil
	})
	require.NotEmpty(t, plan.Risks)
	require.NoError(t, c.admin.RecoverCluster(ctx, plan))
	overview, err := c.admin.GetOverview(ctx)
	require.NoError(t, err)
	require.Len(t, overview.GetStudios(), 1)
	require.Empty(t, overview.GetStudios()[0].GetKeyFingerprint())

	require.NoError(t, c.admin.RevokeStudio(ctx, "revoked"))
	c.restartProcess("node-2", released, "coordinator", "run")
	coordinatortest.WaitUntil(t, "the retired node is told to upgrade", func() bool {
		log, _ := os.ReadFile(c.getPath("node-1.log"))
		return strings.Contains(string(log), "refused to admit a node of an older release")
	})
	c.restartNodes(present, c.nodes[1:]...)
	c.waitForHighestLevel()
}
