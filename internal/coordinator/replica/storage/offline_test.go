package storage

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// deferringMachine is setMachine with deferred writes. It also keeps the last command of each batch in the log.
type deferringMachine struct {
	setMachine
	dirtyCommands [][]byte
}

func (m *deferringMachine) Apply(batch kv.Batch, commands [][]byte, commit func() error) ([]any, error) {
	lastIndex := len(commands) - 1
	m.dirtyCommands = append(m.dirtyCommands, commands[:lastIndex]...)
	batch.InsertFromCommand(commands[lastIndex], commands[lastIndex], lastIndex)
	batch.SetDeferred(func(set func(key, value []byte)) error {
		for _, command := range m.dirtyCommands {
			set(command, command)
		}
		m.dirtyCommands = nil
		return nil
	})
	return make([]any, len(commands)), commit()
}

func keepAddresses(peer protocol.Peer) protocol.Peer { return peer }

func readAllFiles(t *testing.T, fs vfs.FS, path string) map[string]string {
	info, err := fs.Stat(path)
	require.NoError(t, err)
	if !info.IsDir() {
		data, err := readFile(fs, path)
		require.NoError(t, err)
		return map[string]string{path: string(data)}
	}
	names, err := fs.List(path)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, name := range names {
		for filePath, data := range readAllFiles(t, fs, fs.PathJoin(path, name)) {
			contents[filePath] = data
		}
	}
	return contents
}

func TestOfflineBackupHasUncommittedEntriesAndChangesNoFile(t *testing.T) {
	options, machine := buildOptions(vfs.NewMem(), "/data"), &setMachine{}
	createTestReplica(t, options)
	disk, err := Open(options, testName, machine)
	require.NoError(t, err)
	task := protocol.AppendTask{Entries: []*raftpb.Entry{buildEntry(1, 10)}, HardState: protocol.HardState{Term: 1, Commit: 9}}
	require.NoError(t, disk.AppendTask(task))
	require.NoError(t, disk.Close())
	identityPath := options.joinPath(replicaName, identityName)
	identity, err := readFile(options.FS, identityPath)
	require.NoError(t, err)
	file, err := options.FS.Create(identityPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Replace(identity, fmt.Appendf(nil, `"FormatVersion":%d`, formatVersion), []byte(`"FormatVersion":2`), 1))
	require.NoError(t, err)
	require.NoError(t, file.Close())

	expected := readAllFiles(t, options.FS, options.Directory)
	var backup bytes.Buffer
	movePeer := func(peer protocol.Peer) protocol.Peer {
		return protocol.Peer{Name: peer.Name, ClientAddress: "moved:1"}
	}
	lastIndex, err := WriteOfflineBackup(options, testName, &deferringMachine{}, movePeer, &backup)
	require.NoError(t, err)
	require.EqualValues(t, 10, lastIndex)
	require.Equal(t, expected, readAllFiles(t, options.FS, options.Directory))
	recordCount := 0
	peers, err := ReadBackup(bytes.NewReader(backup.Bytes()), func(_, _ []byte) { recordCount++ })
	require.NoError(t, err)
	require.Equal(t, 9, recordCount)
	require.Equal(t, []protocol.Peer{{Name: testName, ClientAddress: "moved:1"}}, peers)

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

func TestOfflineBackupRefusesANodeThatHasNotCopiedTheState(t *testing.T) {
	options := buildOptions(vfs.NewMem(), "/data")
	require.NoError(t, CreateJoiningReplica(options, protocol.Identity{ClusterID: "test", Name: testName, ID: 2}))
	_, err := WriteOfflineBackup(options, testName, &setMachine{}, keepAddresses, io.Discard)
	require.ErrorContains(t, err, "holds no state")
}
