package storage

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// reopenAfterPowerLoss opens the replica, appends tasks, cuts the power, and returns the seal that it had opened.
func reopenAfterPowerLoss(t *testing.T, options *Options, tasks ...protocol.AppendTask) protocol.Seal {
	disk, err := Open(*options, testName, &setMachine{})
	require.NoError(t, err)
	state := disk.GetState()
	for _, task := range tasks {
		task.HardState = state.HardState
		require.NoError(t, disk.AppendTask(task))
	}
	options.FS = options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, disk.Close())
	return state.Seal
}

func TestSealSurvivesPowerLossesAndNewSegments(t *testing.T) {
	options := buildOptions(vfs.NewCrashableMem(), "/data")
	createTestReplica(t, options)
	seal := protocol.Seal{Generation: protocol.Generation{Epoch: 7}, VoterSets: []map[string]uint64{{testName: 1}}}
	require.Zero(t, reopenAfterPowerLoss(t, &options, protocol.AppendTask{Seal: seal}))
	require.Equal(t, seal, reopenAfterPowerLoss(t, &options, protocol.AppendTask{Seal: seal, ShouldStartPurge: true}))
	require.Equal(t, seal, reopenAfterPowerLoss(t, &options))
	require.Equal(t, seal, reopenAfterPowerLoss(t, &options, protocol.AppendTask{}))
	require.Zero(t, reopenAfterPowerLoss(t, &options))
}

// The files come from a node of format version 4 that was killed after it had accepted a plan of each kind.
func TestAcceptedPlansOfVersion4BecomeALapsedSeal(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		options := buildOptions(vfs.NewCrashableMem(), "/data")
		createTestReplica(t, options)
		_, err := vfs.Clone(vfs.Default, options.FS, "testdata/version-4-accepted", "/data/replica", vfs.CloneSync)
		require.NoError(t, err)
		expected := protocol.BuildLapsedSeal(1886908638035968, map[string]uint64{"node-1": 1, "node-2": 2})
		if isDamaged {
			rewriteFile(t, options.FS, "/data/replica/accepted-replacement-1886908638035968.json", func(data []byte) []byte {
				return bytes.Replace(data, []byte(`"node-2":2`), []byte(`"node-2":3`), 1)
			})
			expected.VoterSets = []map[string]uint64{{"unknown nodes": 0}}
		}
		for range 2 {
			require.Equal(t, expected, reopenAfterPowerLoss(t, &options))
		}
		disk, err := Open(options, testName, &setMachine{})
		require.NoError(t, err)
		require.NoError(t, disk.Close())
		_, err = options.FS.Stat("/data/replica/accepted-waiver")
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}
