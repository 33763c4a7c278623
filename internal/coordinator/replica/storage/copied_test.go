package storage

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// copyWithoutSync copies a tree as cp does.
func copyWithoutSync(t *testing.T, source, target vfs.FS, path string) {
	info, err := source.Stat(path)
	require.NoError(t, err)
	if info.IsDir() {
		require.NoError(t, target.MkdirAll(path, 0o700))
		names, err := source.List(path)
		require.NoError(t, err)
		for _, name := range names {
			copyWithoutSync(t, source, target, source.PathJoin(path, name))
		}
		return
	}
	input, err := source.Open(path)
	require.NoError(t, err)
	defer input.Close()
	output, err := target.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer output.Close()
	_, err = io.Copy(output, input)
	require.NoError(t, err)
}

func TestOpenedCopyOfAReplicaSurvivesAPowerLoss(t *testing.T) {
	source, target := vfs.NewMem(), vfs.NewCrashableMem()
	createTestReplica(t, buildOptions(source, "/state"))
	copyWithoutSync(t, source, target, "/state")
	disk, err := Open(buildOptions(target, "/state"), testName, &setMachine{})
	require.NoError(t, err)
	expected, crashed := disk.GetState().Last, target.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, disk.Close())

	disk, err = Open(buildOptions(crashed, "/state"), testName, &setMachine{})
	require.NoError(t, err)
	require.Equal(t, expected, disk.GetState().Last)
	require.NoError(t, disk.Close())
}
