//go:build unix

package upgrade

import (
	"archive/zip"
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/pki"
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

// TestWriteNewAcceptedFixture stores a node that was killed after it had accepted a waiver and a Replacement, and the home's records.
func TestWriteNewAcceptedFixture(t *testing.T) {
	if *commitFlag == "" {
		t.Skip("needs -new-fixture")
	}
	binary, outputDirectory := buildCommit(t, *commitFlag), filepath.Join("testdata", "accepted", *commitFlag)
	require.NoDirExists(t, outputDirectory)
	c, ctx := initCluster(t, binary, 5), coordinatortest.NewContext(t)
	c.restartNodes(binary, c.nodes...)
	c.restartOnly(binary, "node-1", "node-2", "node-3", "node-4")
	runCommand(t, c.directory, binary, "cluster", "recover", "--yes", "--home", admin.AdminHomeName)
	c.processes["node-1"].Kill()
	c.enrollStudio("paris") // node-1 lacks this write, so node-2 becomes Source.
	c.restartOnly(binary, "node-1", "node-2")

	// The command cannot reach Source, so node-1 accepts a plan that never starts.
	interrupted, err := admin.NewClient(c.getPath(admin.AdminHomeName), func(ctx context.Context, address string) (net.Conn, error) {
		if address != c.nodes[0].ClientAddress {
			return nil, net.ErrClosed
		}
		return c.dial(ctx, address)
	})
	require.NoError(t, err)
	defer interrupted.Close()
	plan, err := c.admin.PlanRecovery(ctx)
	require.NoError(t, err)
	require.Equal(t, "node-2", plan.Source.Name)
	require.ErrorContains(t, interrupted.RecoverCluster(ctx, plan), "no node was changed")
	c.restartOnly(binary)
	copyFile(t, pki.GetIdentityDirectory(c.getPath(admin.AdminHomeName)), outputDirectory, "recoveries.json")
	c.archiveState(filepath.Join(outputDirectory, "state.zip"))
}

func TestKilledNodeKeepsItsAcceptedPlans(t *testing.T) {
	directories, err := filepath.Glob("testdata/accepted/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		var stored struct{ Recoveries []protocol.RecoveryRecord }
		encoded, err := os.ReadFile(filepath.Join(directory, "recoveries.json"))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &stored))
		require.Len(t, stored.Recoveries, 1)
		require.Positive(t, stored.Recoveries[0].ContinuedTerm)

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
		require.True(t, state.HasAcceptedWaiver)
		require.Len(t, state.AcceptedReplacements, 1)
		accepted := state.AcceptedReplacements[0]
		require.Equal(t, "node-2", accepted.SourceName)
		require.Equal(t, map[string]uint64{"node-1": 1, "node-2": 2}, accepted.VoterIDs)
		require.Greater(t, accepted.Term, stored.Recoveries[0].Term)
		require.Greater(t, accepted.Index, state.Last.Index)
		if filepath.Base(directory) != "0eecaf3" { // That commit stores no accepted-term file.
			require.Equal(t, accepted.Term, state.AcceptedTerm)
		}
	}
}
