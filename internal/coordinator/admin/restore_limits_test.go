package admin_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestReplacedClusterThatNoNewNodeReachesAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	studio := cluster.EnrollStudio("studio-a")
	refuseDial := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	isolated, err := admin.NewClient(copyHome(t, cluster.GetHome(admin.AdminHomeName)), refuseDial)
	require.NoError(t, err)
	_, err = isolated.RestoreCluster(ctx, admin.RestoreRequest{
		BackupPath: writeClusterBackup(t, cluster), OutputDirectory: t.TempDir(), Nodes: []pki.Node{cluster.ReserveNode("restored")},
	})
	require.NoError(t, err)
	var violation error
	if studio.NewClient(t).SetSharing(ctx, &apiv1.Sharing{}) == nil {
		violation = errors.New("the replaced cluster has acknowledged a change of consent")
	}
	knownbug.ExpectFailure(t, "K3", violation)
}

func TestRestoreWithoutAnyRecordOfLaterChangesKeepsThem(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 1), coordinatortest.NewContext(t)
	revoked, backupPath := f.EnrollStudio("revoked"), f.writeBackup()
	secondCopy := openAdministrator(t, copyHome(t, f.GetHome(admin.AdminHomeName)))
	f.StopNode("node-1")
	startRestoredNode(t, f.Cluster, newRestoreRequest(f.Cluster, backupPath))
	require.NoError(t, f.Admin.RevokeStudio(ctx, "revoked"))
	lostMixes := map[uint64]bool{}
	for i := range 30 { // The first number of a restore rises by 3 a minute here.
		lostMixes[f.createMix(fmt.Sprint("lost-", i))] = true
	}
	f.StopNode("restored")
	require.NoError(t, os.RemoveAll(f.GetHome("restored")))
	_, err := secondCopy.RestoreCluster(ctx, newRestoreRequest(f.Cluster, backupPath))
	require.NoError(t, err)
	f.StartNode("restored")

	var violation error
	if err := callAsStudio(t, revoked.Credentials); err == nil {
		violation = errors.New("the revoked key works again")
	} else {
		require.ErrorIs(t, err, client.ErrNotAuthorized)
	}
	knownbug.ExpectFailure(t, "K9", violation)
	violation = nil
	if number := f.createMix("new"); lostMixes[number] {
		violation = fmt.Errorf("two mixes have number %d", number)
	}
	knownbug.ExpectFailure(t, "K10", violation)
}
