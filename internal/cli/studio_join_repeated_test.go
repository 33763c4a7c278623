package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// interruptJoin leaves home as a join does that ends after it has stored the credentials.
func interruptJoin(t *testing.T, home testHome, token string, sharing *apiv1.Sharing) {
	_, err := enrollment.Join(coordinatortest.NewContext(t), enrollment.JoinRequest{Token: token, Home: home.path, Sharing: sharing})
	require.NoError(t, err)
}

func TestNoCopyOfAHomeRepeatsItsFinishedJoin(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	administrator, lost := testHome{t, cluster.GetHome(admin.AdminHomeName)}, testHome{t, t.TempDir()}
	token := administrator.requireSuccess("admin", "invite", "studio-a")
	join := []string{"studio", "join", token, "--share-with", "all"}
	midJoinCopy, finishedCopy := testHome{t, t.TempDir()}, testHome{t, t.TempDir()}
	interruptJoin(t, lost, token, &apiv1.Sharing{IsSharedWithAll: true})
	require.NoError(t, os.CopyFS(midJoinCopy.path, os.DirFS(lost.path)))
	lost.requireSuccess(join...)
	require.NoError(t, os.CopyFS(finishedCopy.path, os.DirFS(lost.path)))
	requireRefusals := func() {
		for _, home := range []testHome{lost, midJoinCopy, finishedCopy} {
			home.requireFailure("has already joined with this token", join...)
		}
	}
	requireRefusals()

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
	requireRefusals()
	requireEnrolledKey(t, lost.path)
}
