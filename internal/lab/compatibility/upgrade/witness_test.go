//go:build unix

package upgrade

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// After an upgrade, the nodes that had suspended the survivor return while it is stopped. Only the studio and the administrator
// that have missed the recovery call them.
func TestRetiredNodesOfAnUpgradedClusterAcknowledgeNothing(t *testing.T) {
	t.Parallel()
	released, present := buildCommit(t, releasedCommit), buildWorkTree(t)
	c := initCluster(t, released, 3)
	c.restartNodes(released, c.nodes...)
	for index, id := range []string{"lagos", "milan", "paris"} {
		c.joinWithPairs(released, id, index)
		c.restartAgent(present, id)
		c.restartNodes(present, c.nodes[index])
	}
	waitForPins := func(unpinnedCount int) {
		coordinatortest.WaitUntil(t, "the running agents have pinned the generation", func() bool {
			report := c.admin.GetClusterStatus(t.Context()).Generation
			return report.WitnessCount == 3 && report.IsPinned && !report.IsChanging && len(report.UnpinnedStudios) == unpinnedCount
		})
	}
	waitForPins(0)
	c.restartNodes(present, c.nodes[2]) // It serves once it has stored the witnesses' last step.
	c.processes["paris"].Kill()
	c.processes["node-3"].Kill()
	c.waitForSuspension()
	require.NoError(t, os.CopyFS(c.getPath("unaware"), os.DirFS(c.getPath(admin.AdminHomeName))))
	c.restartOnly(present, "node-3")
	require.Contains(t, runCommand(t, c.directory, present, "cluster", "recover", "--yes", "--home", admin.AdminHomeName), "Sealing node-3.")
	waitForPins(1)
	c.processes["lagos"].Kill()
	c.processes["milan"].Kill()

	c.processes["node-3"].Kill()
	for _, name := range []string{"node-1", "node-2"} { // A call by c.admin would fence them.
		c.restartProcess(name, present, "coordinator", "run")
	}
	c.restartAgent(present, "paris")
	coordinatortest.WaitUntil(t, "the studio's status names the wait", func() bool {
		return strings.Contains(runCommand(t, c.directory, present, "studio", "status", "--home", "paris"), "or for 1 more of 3 studios")
	})
	unaware, err := admin.NewClient(c.getPath("unaware"), nil)
	require.NoError(t, err)
	defer unaware.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = unaware.Invite(ctx, "oslo", time.Hour)
	require.ErrorContains(t, err, "(lagos, milan), or else run `sketchmix cluster recover`")

	c.restartNodes(present, c.nodes[2])
}
