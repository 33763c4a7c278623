package replica

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

func TestNodeConfirmsASealOnlyOnceItIsDurable(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	for _, node := range cluster.nodes {
		cluster.killNode(node)
	}
	survivor := cluster.nodes[0]
	restartAndPlan := func(now time.Time) RecoveryPlan {
		cluster.startNode(survivor)
		cluster.waitUntil("the log is replayed", func() bool {
			log := survivor.GetStatus().Log
			return log.HasData() && log.Applied.Index >= log.CommitIndex
		})
		plan, err := protocol.BuildRecoveryPlan([]protocol.LogSummary{survivor.GetStatus().Log}, nil, now)
		require.NoError(t, err)
		return plan
	}
	// The write or sync that decrements remainingWriteCount to 0 fails. Only those of the log count.
	var remainingWriteCount atomic.Int64
	cluster.configureNode = func(config *Config) {
		config.fs = errorfs.Wrap(config.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if filepath.Base(filepath.Dir(operation.Path)) == "log" && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite &&
				remainingWriteCount.Add(-1) == 0 {
				return syscall.EIO
			}
			return nil
		}))
	}
	var plan RecoveryPlan
	for writeNumber := int64(1); ; writeNumber++ {
		plan = restartAndPlan(time.Now())
		remainingWriteCount.Store(writeNumber)
		_, err := survivor.SealRecovery(cluster.ctx, plan)
		if remainingWriteCount.Swap(0) > 0 {
			require.NoError(t, err)
			require.Greater(t, writeNumber, int64(2), "the write and the sync have failed")
			break
		}
		require.Error(t, err, "write %d", writeNumber)
		require.ErrorIs(t, cluster.waitForExit(survivor), syscall.EIO, "write %d", writeNumber)
	}

	cluster.killNode(survivor)
	laterPlan := restartAndPlan(time.Now().Add(-time.Hour))
	require.Equal(t, plan.Seal, survivor.GetStatus().Log.Seal)
	require.Greater(t, laterPlan.Term, plan.Term, "a home with an earlier clock outranks the seal")
}
