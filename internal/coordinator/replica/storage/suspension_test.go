package storage

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// createReplicaWithSuspension leaves the first stage in the store and the second only in the log, as SIGKILL would.
func createReplicaWithSuspension(t *testing.T, options Options) {
	require.NoError(t, createDirectory(options.FS, options.Directory))
	peers := []protocol.Peer{{Name: testName}, {Name: "node-2"}, {Name: "node-3"}}
	require.NoError(t, CreateInitialReplica(options, testName, Genesis{ClusterID: "test", Peers: peers}))
	created := &slotReplica{t: t, options: options}
	for _, stage := range []protocol.Stage{protocol.StageSuspending, protocol.StageSuspended} {
		created.openDisk()
		created.flushStore()
		change, err := json.Marshal(protocol.MemberChange{
			BaseIndex: created.lastIndex, Member: protocol.Member{Peer: peers[2], ID: 3, IsVoter: true, Stage: stage},
		})
		require.NoError(t, err)
		data, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: change})
		require.NoError(t, err)
		entry := &raftpb.Entry{
			Term:  new(uint64(1)),
			Index: new(created.lastIndex + 1),
			Type:  raftpb.EntryConfChange.Enum(),
			Data:  data,
		}
		require.NoError(t, created.disk.AppendTask(protocol.AppendTask{Entries: []*raftpb.Entry{entry}}))
		require.NoError(t, created.disk.Close())
	}
}

func TestEveryReleaseOpensFormatVersion3(t *testing.T) {
	if *fixtureDirectory != "" {
		createReplicaWithSuspension(t, buildOptions(vfs.Default, *fixtureDirectory))
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version-3")))
	tested := &slotReplica{t: t, options: buildOptions(vfs.Default, directory)}
	tested.openDisk()
	membership := tested.disk.checkpoint.Membership
	require.EqualValues(t, 2, membership.Version)
	require.Equal(t, protocol.StageSuspended, membership.Members[2].Stage)
	require.NoError(t, tested.disk.Close())
}
