package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

func TestEntryDataIsLocatedOnlyForItsOwnTerm(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "/data/replica")
	createTestReplica(t, options)
	disk, err := Open(options, testName, &setMachine{})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	for position, expected := range map[protocol.Position]bool{
		{Term: 1, Index: 9}: true, {Term: 2, Index: 9}: false, {Term: 1, Index: 10}: false,
	} {
		_, _, isPresent := disk.log.locateEntryData(position)
		require.Equal(t, expected, isPresent, "%+v", position)
	}
}
