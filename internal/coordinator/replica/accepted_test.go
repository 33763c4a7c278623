package replica

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

func TestNodeConfirmsAPlanOnlyOnceItsAcceptanceIsDurable(t *testing.T) {
	for name, nodeCount := range map[string]int{"waiver": 3, "replacement": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startTestCluster(t, nodeCount)
			for _, node := range cluster.nodes {
				cluster.killNode(node)
			}
			// The write on the record or its directory that decrements remainingWriteCount to 0 fails.
			var remainingWriteCount atomic.Int64
			cluster.configureNode = func(config *Config) {
				config.fs = errorfs.Wrap(config.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					isRecord, _ := filepath.Match("accepted-*", filepath.Base(operation.Path))
					if (isRecord || filepath.Base(operation.Path) == "replica") &&
						operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingWriteCount.Add(-1) == 0 {
						return syscall.EIO
					}
					return nil
				}))
			}
			acceptor, source := cluster.nodes[0], cluster.nodes[1]
			cluster.startNode(acceptor)
			cluster.startNode(source)
			cluster.waitUntil("the logs are open", func() bool { return acceptor.GetStatus().Log.HasData() && source.GetStatus().Log.HasData() })
			plan, err := protocol.BuildRecoveryPlan([]protocol.LogSummary{acceptor.GetStatus().Log, source.GetStatus().Log}, nil, time.Now())
			require.NoError(t, err)
			if plan.Source.Name != source.peer.Name {
				acceptor = source
			}
			for writeNumber := int64(1); ; writeNumber++ {
				remainingWriteCount.Store(writeNumber)
				err := acceptor.AcceptRecovery(cluster.ctx, plan)
				if remainingWriteCount.Swap(0) > 0 {
					require.NoError(t, err)
					require.Greater(t, writeNumber, int64(3), "the creation and the two syncs have failed")
					break
				}
				require.ErrorIs(t, err, syscall.EIO, "write %d", writeNumber)
			}

			cluster.killNode(acceptor)
			cluster.startNode(acceptor)
			cluster.waitUntil("the log is open", func() bool { return acceptor.GetStatus().Log.HasData() })
			require.Equal(t, name == "waiver", acceptor.GetStatus().Log.HasAcceptedWaiver)
			require.Equal(t, name == "replacement", len(acceptor.GetStatus().Log.AcceptedReplacements) == 1)
			laterPlan, err := protocol.BuildRecoveryPlan([]protocol.LogSummary{acceptor.GetStatus().Log}, nil, time.Now().Add(-time.Hour))
			require.NoError(t, err)
			require.Greater(t, laterPlan.Term, plan.Term, "a home with an earlier clock outranks the accepted plan")

			for _, node := range cluster.nodes[2:] {
				cluster.startNode(node)
			}
			cluster.waitUntil("the record of the lapsed plan is deleted", func() bool {
				paths, err := filepath.Glob(filepath.Join(acceptor.directory, "replica", "accepted-replacement-*"))
				return err == nil && len(paths) == 0
			})
		})
	}
}

func TestHealthyClusterResolvesAPlanWhoseSourceLostItsDisk(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 5)
	for _, node := range cluster.nodes {
		cluster.killNode(node)
	}
	acceptor, source := cluster.nodes[0], cluster.nodes[1]
	cluster.startNode(acceptor)
	cluster.startNode(source)
	cluster.waitUntil("the logs are open", func() bool { return acceptor.GetStatus().Log.HasData() && source.GetStatus().Log.HasData() })
	plan, err := protocol.BuildRecoveryPlan([]protocol.LogSummary{acceptor.GetStatus().Log, source.GetStatus().Log}, nil, time.Now())
	require.NoError(t, err)
	if plan.Source.Name != source.peer.Name {
		acceptor, source = source, acceptor
	}
	require.NoError(t, acceptor.AcceptRecovery(cluster.ctx, plan))
	countRecords := func() int {
		paths, err := filepath.Glob(filepath.Join(acceptor.directory, "replica", "accepted-replacement-*"))
		require.NoError(t, err)
		return len(paths)
	}
	require.Equal(t, 1, countRecords())

	cluster.killNode(source)
	require.NoError(t, os.RemoveAll(source.directory))
	cluster.startNode(source)
	for _, node := range cluster.nodes[2:] {
		cluster.startNode(node)
	}
	cluster.waitUntil("the record is deleted", func() bool { return countRecords() == 0 })
}
