package storage

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// A store that a snapshot replaces gets no further commit either.
func TestPurgeMovesValuesOutOfTheLogWithoutAnotherCommit(t *testing.T) {
	fs := vfs.NewCrashableMem()
	tested := createSlotReplica(t, buildOptions(fs, "/data"))
	tested.commitCommands(buildSlotCommand(operationInsert, 0, []byte("the delta of an open round")))
	tested.flushStore()
	require.NoError(t, tested.disk.AppendTask(protocol.AppendTask{
		ShouldStartPurge: true, HardState: protocol.HardState{Term: 1, Commit: tested.lastIndex}, TruncateIndex: tested.lastIndex,
	}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, tested.disk.PurgeDeletedValues(ctx, tested.lastIndex))

	tested.options.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, tested.disk.Close())
	tested.openDisk()
	require.Equal(t, tested.expected, readAllKeys(t, tested.machine.store))
	require.NoError(t, tested.disk.Close())
}
