package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestKnownBugCopyOfAHomeRepeatsItsJoinAfterARestoreOfTheCluster(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	administrator := testHome{t, cluster.GetHome(admin.AdminHomeName)}
	lost, copied := testHome{t, t.TempDir()}, testHome{t, t.TempDir()}
	join := []string{"studio", "join", administrator.requireSuccess("admin", "invite", "studio-a"), "--share-with", "all"}
	lost.requireSuccess(join...)
	require.NoError(t, os.CopyFS(copied.path, os.DirFS(lost.path)))
	stopAgent := lost.startAgent("--data", t.TempDir())
	coordinatortest.WaitUntil(t, "the agent has connected", func() bool {
		return strings.Contains(lost.requireSuccess("studio", "status", "--json"), `"is_connected": true`)
	})
	stopAgent()
	copied.requireFailure("has already joined with this token", join...)

	ctx, backupPath, restored := coordinatortest.NewContext(t), filepath.Join(t.TempDir(), "backup"), cluster.Nodes[0]
	require.NoError(t, cluster.Admin.WriteBackup(ctx, backupPath))
	cluster.StopNode(restored.Name)
	restored.Name = "restored"
	_, err := cluster.Admin.RestoreCluster(ctx, admin.RestoreRequest{
		BackupPath: backupPath, OutputDirectory: cluster.Directory, Nodes: []pki.Node{restored},
	})
	require.NoError(t, err)
	cluster.StartNode(restored.Name)
	administrator.requireSuccess("cluster", "status", "--wait", "2m")

	var violation error
	if _, err := copied.executeCommand(ctx, join...); err == nil {
		requireEnrolledKey(t, lost.path)
		violation = errors.New("the copy's join has succeeded, and the lost home's key is still valid")
	}
	knownbug.ExpectFailure(t, "repeated-join", violation)
}
