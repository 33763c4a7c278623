package admin_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
)

func TestRemovalErasesUnsealedHeadsFromBackupsAndDeletesNone(t *testing.T) {
	t.Parallel()
	schedule := backup.Schedule{Directory: t.TempDir(), Interval: time.Second, RetainedCount: 1000}
	f, ctx := startConfiguredMix(t, 1, coordinator.Config{Backups: schedule}), coordinatortest.NewContext(t)
	var lastPhase uint32
	for range f.layout.GetRoundCount() {
		lastPhase = f.getStatus().GetPhase()
		f.commitRound()
	}
	completionTime := time.Now()
	coordinatortest.WaitUntil(t, "a backup has the heads", func() bool {
		return f.Admin.GetClusterStatus(ctx).Nodes[0].LastBackupTime.After(completionTime)
	})
	paths, err := filepath.Glob(filepath.Join(schedule.Directory, "*.backup"))
	require.NoError(t, err)
	hasHead := func(path string, memberIndex uint64) bool {
		var contents []byte
		require.NoError(t, backup.ReadFile(path, f.GetHome("node-1"), func(reader io.Reader) (err error) {
			contents, err = io.ReadAll(reader)
			return err
		}))
		return bytes.Contains(contents, loadmodel.GenerateDelta(f.layout, lastPhase, memberIndex))
	}
	newestPath := paths[len(paths)-1]
	require.True(t, hasHead(newestPath, 1))

	_, err = f.Admin.RemoveStudio(ctx, "studio-b")
	require.NoError(t, err)
	coordinatortest.WaitUntil(t, "the node has handled the erasure", func() bool {
		_, err := os.Stat(filepath.Join(schedule.Directory, "node-1.erasures"))
		return err == nil
	})
	for _, path := range paths {
		require.False(t, hasHead(path, 1))
	}
	require.True(t, hasHead(newestPath, 0))
	f.StopNode("node-1")
	startRestoredNode(t, f.Cluster, newRestoreRequest(f.Cluster, newestPath))
	require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus().GetState())
	require.Equal(t, f.layout.GetRoundCount(), f.getStatus().GetVersion())
}
