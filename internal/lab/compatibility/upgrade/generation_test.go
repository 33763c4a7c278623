//go:build unix

package upgrade

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/storage"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/pki"
)

var generationCommitFlag = flag.String("new-generation-fixture", "", "write testdata/generation/`COMMIT` with that commit's build")

// The witness milan pins a recovery of node-2. Both are killed, and so is node-1 once a second recovery has sealed it. Packages admin
// and pki test recoveries.json and generation.json.
func TestWriteNewGenerationFixture(t *testing.T) {
	if *generationCommitFlag == "" {
		t.Skip("needs -new-generation-fixture")
	}
	binary, output := buildCommit(t, *generationCommitFlag), filepath.Join("testdata", "generation", *generationCommitFlag)
	require.NoDirExists(t, output)
	c, ctx := initCluster(t, binary, 3), coordinatortest.NewContext(t)
	c.restartNodes(binary, c.nodes...)
	c.waitForHighestLevel()
	c.joinWithPairs(binary, "milan", 0)
	c.restartAgent(binary, "milan")
	waitForPin := func() {
		coordinatortest.WaitUntil(t, "milan has pinned the generation", func() bool { return c.admin.GetClusterStatus(ctx).Generation.IsPinned })
	}
	waitForPin()
	requester := c.createDepositMix(func(id string) client.Observer {
		recorder, err := history.OpenRecorder(c.getPath(id+".jsonl"), id)
		require.NoError(t, err)
		t.Cleanup(func() { _ = recorder.Close() })
		return recorder
	})
	_, err := requester.GetDeposit(ctx, 1, 1)
	require.NoError(t, err)
	c.restartNodes(binary, c.nodes...) // Each node has then stored the commit index of all that.

	c.restartOnly(binary, "node-2")
	runCommand(t, c.directory, binary, "cluster", "recover", "--yes", "--home", admin.AdminHomeName)
	waitForPin()
	c.processes["milan"].Kill()
	c.restartOnly(binary, "node-1")
	c.interruptAfterSeals()
	c.processes["node-1"].Kill()

	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(output), 0o755))
	c.archiveState(filepath.Join(output, "state.zip"))
	require.NoError(t, history.Merge(filepath.Join(output, "history.jsonl"), c.getPath("paris.jsonl"), c.getPath("lagos.jsonl")))
	for name, home := range map[string]string{
		"recoveries.json": admin.AdminHomeName, "latest.roster": admin.AdminHomeName, "authority.pem": admin.AdminHomeName, pki.PinFile: "milan",
	} {
		contents, err := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(c.getPath(home)), name))
		require.NoError(t, err)
		if name == "authority.pem" {
			certificate, _ := pem.Decode(contents)
			name, contents = "authority.der", certificate.Bytes
		}
		require.NoError(t, os.WriteFile(filepath.Join(pki.GetIdentityDirectory(output), name), contents, 0o644))
	}
}

// interruptAfterSeals runs a recovery that loses its connections once the home has stored its seal.
func (c *cluster) interruptAfterSeals() {
	ctx, home := coordinatortest.NewContext(c.t), c.getPath(admin.AdminHomeName)
	plan, err := c.admin.PlanRecovery(ctx)
	require.NoError(c.t, err)
	interrupted, err := admin.NewClient(home, func(ctx context.Context, address string) (net.Conn, error) {
		stored, _ := os.ReadFile(filepath.Join(pki.GetIdentityDirectory(home), "recoveries.json"))
		if bytes.Contains(stored, fmt.Append(nil, plan.Seal.Epoch)) {
			return nil, errors.New("disconnected after the seals")
		}
		return c.dial(ctx, address)
	})
	require.NoError(c.t, err)
	defer interrupted.Close()
	require.ErrorContains(c.t, interrupted.RecoverCluster(ctx, plan), "disconnected after the seals")
}

// openArchivedDisk opens the state of node-1 that archiveState has written to path, and starts no node.
func openArchivedDisk(t *testing.T, path string, machine *server.StateMachine) *storage.Disk {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	options := storage.Options{
		FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		OnBackgroundError: func(err error) { t.Error(err) },
	}
	require.NoError(t, os.CopyFS(options.Directory, archive))
	disk, err := storage.Open(options, "node-1", machine)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	return disk
}

func runOnGenerationFixtures(t *testing.T, test func(directory string)) {
	directories, err := filepath.Glob("testdata/generation/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		test(directory)
	}
}

func TestKilledNodeKeepsItsSealAndWitnesses(t *testing.T) {
	runOnGenerationFixtures(t, func(directory string) {
		machine := server.NewStateMachine()
		disk := openArchivedDisk(t, filepath.Join(directory, "state.zip"), machine)
		stored := disk.GetState()
		require.False(t, stored.Seal.IsLapsed)
		require.True(t, protocol.LogSummary{Seal: stored.Seal, Committed: stored.Checkpoint.Membership}.IsFenced())
		require.ElementsMatch(t, []map[string]uint64{{"node-1": 1}, {"node-2": 2}}, stored.Seal.VoterSets[len(stored.Seal.VoterSets)-2:])
		require.Positive(t, stored.Seal.RollbackCount)

		entries, err := stored.Log.Entries(stored.Checkpoint.Applied.Index+1, stored.HardState.Commit+1, 1<<30)
		require.NoError(t, err)
		_, err = disk.ApplyTask(protocol.ApplyTask{Entries: entries})
		require.NoError(t, err)
		require.NoError(t, machine.View(func(machine *state.Machine, _ kv.Reader) error {
			require.Zero(t, machine.FindWitnessStep())
			missingCount, studios := machine.GetWitnesses().CountMissing(nil)
			require.Equal(t, 1, missingCount)
			require.Equal(t, []string{"milan"}, studios)
			return nil
		}))
	})
}

func TestStoredRosterVersion3HasCommitPointsAndHolders(t *testing.T) {
	runOnGenerationFixtures(t, func(directory string) {
		roster, err := backup.ReadRoster(filepath.Join(pki.GetIdentityDirectory(directory), "latest.roster"), directory)
		require.NoError(t, err)
		require.EqualValues(t, 3, roster.GetFormatVersion())
		partner := roster.GetHistories()["lagos"]
		require.Equal(t, []uint64{7, 8}, partner.GetCommittedLog().GetIds())
		require.Len(t, partner.GetHeldStyles(), 1)
		require.Equal(t, "paris", partner.GetHeldStyles()[0].GetHolder())
	})
}

func TestStoredHistoryVersion4WithDepositsVerifies(t *testing.T) {
	runOnGenerationFixtures(t, func(directory string) {
		path := filepath.Join(directory, "history.jsonl")
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, expected := range []string{`"format_version":4`, `"kind":"commit"`, `"kind":"deposit"`} {
			require.Contains(t, string(contents), expected)
		}
		result, err := checker.CheckFile(t.Context(), path)
		require.NoError(t, err)
		require.Empty(t, result.Violations)
	})
}
