package admin_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func waitForRosterOrWarning(t *testing.T, cluster *coordinatortest.Cluster, directory string) (warnings string) {
	coordinatortest.WaitUntil(t, "the node has written its roster or warns", func() bool {
		warnings = strings.Join(cluster.Admin.GetClusterStatus(coordinatortest.NewContext(t)).Warnings, "\n")
		_, err := os.Stat(filepath.Join(directory, "node-1.roster"))
		isStarting := strings.Contains(warnings, "no node can serve") // The status can predate the roster.
		return !isStarting && (err == nil || strings.Contains(warnings, "cannot write its backup"))
	})
	return warnings
}

func TestUpgradedNodeWaitsForItsBackupDisk(t *testing.T) {
	t.Parallel()
	mountPoint, disk := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	directory := filepath.Join(mountPoint, "backups")
	markerPath := filepath.Join(directory, ".node-1.directory")
	schedule := backup.Schedule{Directory: directory, Interval: time.Hour, RetainedCount: 2}
	cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{Backups: schedule})
	require.Empty(t, waitForRosterOrWarning(t, cluster, directory))
	cluster.StopNode("node-1")
	for _, path := range []string{markerPath, filepath.Join(cluster.GetHome("node-1"), "backup-directory")} {
		require.NoError(t, os.Remove(path)) // Earlier releases wrote neither.
	}
	require.NoError(t, os.Rename(directory, disk))

	cluster.StartNode("node-1")
	require.Contains(t, waitForRosterOrWarning(t, cluster, directory), "mount its disk")
	require.NoDirExists(t, directory)
	require.NoError(t, os.Rename(disk, directory))
	coordinatortest.WaitUntil(t, "the node uses the directory", func() bool {
		_, err := os.Stat(markerPath)
		return err == nil
	})
}

func TestNodeCreatesABackupDirectoryThatItHasNotUsed(t *testing.T) {
	t.Parallel()
	for _, isUpgraded := range []bool{false, true} {
		cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{Backups: backup.Schedule{Interval: time.Hour}})
		home, directory := cluster.GetHome("node-1"), filepath.Join(t.TempDir(), "backups")
		waitForRosterOrWarning(t, cluster, filepath.Join(home, "backups"))
		cluster.StopNode("node-1")
		require.NoError(t, os.RemoveAll(filepath.Join(home, map[bool]string{true: "backup-directory", false: "backups"}[isUpgraded])))
		cluster.ConfigureNode = func(_ string, config *coordinator.Config) { config.Backups.Directory = directory }
		cluster.StartNode("node-1")
		require.Empty(t, waitForRosterOrWarning(t, cluster, directory))
	}
}
