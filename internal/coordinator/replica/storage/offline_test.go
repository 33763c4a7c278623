package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

func TestFinalStateIncludesTheUncommittedEntriesWithoutStoringThem(t *testing.T) {
	options, machine := buildOptions(vfs.NewMem(), "/data"), &setMachine{}
	createTestReplica(t, options)
	disk, err := Open(options, testName, machine)
	require.NoError(t, err)
	task := protocol.AppendTask{Entries: []*raftpb.Entry{buildEntry(1, 10)}, HardState: protocol.HardState{Term: 1, Commit: 9}}
	require.NoError(t, disk.AppendTask(task))
	var backup bytes.Buffer
	require.NoError(t, disk.WriteFinalState(&backup))
	value, err := machine.store.Get([]byte("command 1/10"))
	require.NoError(t, err)
	require.Nil(t, value)
	require.NoError(t, disk.Close())

	options.Directory = "/restored"
	genesis := Genesis{ClusterID: "restored", Peers: []protocol.Peer{{Name: testName}}, Backup: &backup}
	require.NoError(t, CreateInitialReplica(options, testName, genesis))
	disk, err = Open(options, testName, machine)
	require.NoError(t, err)
	for index := 2; index <= 10; index++ {
		key := fmt.Appendf(nil, "command 1/%d", index)
		value, err := machine.store.Get(key)
		require.NoError(t, err)
		require.Equal(t, key, value)
	}
	require.NoError(t, disk.Close())
}
