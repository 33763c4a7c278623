//go:build unix

package upgrade

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// verifyKnownBugRecoveryLosesALevel1Revocation needs the binary of releasedCommit, whose nodes produce no roster.
func verifyKnownBugRecoveryLosesALevel1Revocation(t *testing.T, released, present string) {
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
	require.NoError(t, c.admin.RecoverCluster(ctx, plan))
	overview, err := c.admin.GetOverview(ctx)
	require.NoError(t, err)
	require.Len(t, overview.GetStudios(), 1)
	var violation error
	if len(overview.GetStudios()[0].GetKeyFingerprint()) > 0 {
		violation = errors.New("the revoked studio's key is valid again")
	}
	knownbug.ExpectFailure(t, "release-recovery", violation)
}

// verifyKnownBugRevocationMissesACertificateOfALostGeneration needs the binary of level2Commit, whose recovery stores no time.
func verifyKnownBugRevocationMissesACertificateOfALostGeneration(t *testing.T, released, present string) {
	const secondHome = "second-admin"
	c := initCluster(t, released, 3)
	runClusterCommand := func(binary, home string, arguments ...string) {
		runCommand(t, c.directory, binary, append([]string{"cluster", "--home", home}, arguments...)...)
	}
	c.restartNodes(released, c.nodes...)
	require.NoError(t, os.CopyFS(c.getPath(secondHome), os.DirFS(c.getPath(admin.AdminHomeName))))
	c.processes["node-1"].Kill()
	for _, name := range []string{"first", "second"} {
		runClusterCommand(released, admin.AdminHomeName, "certificate", "revoke", "monitor", name, "--unlisted")
	}
	runClusterCommand(released, admin.AdminHomeName, "certificate", "issue", "admin", "maria", c.getPath("maria"))
	c.processes["node-2"].Kill()
	c.processes["node-3"].Kill()

	c.restartProcess("node-1", released, "coordinator", "run")
	coordinatortest.WaitUntil(t, "the recovery succeeds", func() bool {
		return exec.CommandContext(t.Context(), released, "cluster", "recover", "--yes", "--home", c.getPath(secondHome)).Run() == nil
	})
	c.restartProcess("node-1", present, "coordinator", "run")
	second, err := admin.NewClient(c.getPath(secondHome), nil)
	require.NoError(t, err)
	defer second.Close()
	coordinatortest.WaitUntil(t, "the upgraded node serves", func() bool {
		status, _ := second.GetNodeStatus(coordinatortest.NewContext(t), "node-1")
		return status.GetCanServe()
	})
	runClusterCommand(present, secondHome, "certificate", "revoke", "admin", "maria", "--unlisted")
	var violation error
	if exec.CommandContext(t.Context(), present, "admin", "invite", "studio-a", "--home", c.getPath("maria")).Run() == nil {
		violation = errors.New("the revoked administrator has invited a studio")
	}
	knownbug.ExpectFailure(t, "release-recovery", violation)
}
