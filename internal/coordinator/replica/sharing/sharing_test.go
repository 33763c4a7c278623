package sharing

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// testConnection is a connection from the leader to a follower.
type testConnection struct {
	t       *testing.T
	encoder Encoder
	decoder Decoder
}

func newTestConnection(t *testing.T) *testConnection {
	connection := &testConnection{
		t: t, encoder: Encoder{Cache: NewCache(MinSharedBytes, time.Now)}, decoder: Decoder{Cache: NewCache(MinSharedBytes, time.Now)},
	}
	connection.encoder.StartConnection()
	return connection
}

// proposeBatch returns the data of an entry that the leader has received from a third node.
func (c *testConnection) proposeBatch(sequence uint64) []byte {
	data := protocol.EncodeBatch(protocol.Batch{Proposer: 1, Sequence: sequence,
		Commands: [][]byte{bytes.Repeat([]byte{byte(sequence)}, MinSharedBytes)}})
	c.encoder.Cache.recordProposal(data)
	return data
}

func (c *testConnection) encodeAppend(data []byte) []byte {
	message := protocol.Message{Raft: &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{{Index: new(uint64(7)), Data: data}},
	}}
	frame, err := proto.Marshal(c.encoder.EncodeMessage(message).Raft)
	require.NoError(c.t, err)
	require.Equal(c.t, data, message.Raft.Entries[0].Data, "the log's own entry must not change")
	return frame
}

func (c *testConnection) decodeAppend(frame, expected []byte) error {
	message := protocol.Message{Raft: new(raftpb.Message)}
	require.NoError(c.t, proto.Unmarshal(frame, message.Raft))
	isForProtocol, err := c.decoder.DecodeMessage(message)
	require.Equal(c.t, err == nil, isForProtocol)
	if entry := message.Raft.Entries[0]; err == nil {
		require.Equal(c.t, []any{raftpb.EntryNormal, uint64(7), expected}, []any{entry.GetType(), entry.GetIndex(), entry.GetData()})
	}
	return err
}

func TestReferenceWaitsForItsCopyAndIsUsedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestConnection(t)
		data := connection.proposeBatch(1)
		connection.decoder.Cache.addCopy(connection.proposeBatch(2))
		time.AfterFunc(copyTimeout/2, func() { connection.decoder.Cache.addCopy(slices.Clone(data)) })
		frame := connection.encodeAppend(data)
		require.Less(t, len(frame), 100)
		require.NoError(t, connection.decodeAppend(frame, data))
		require.NoError(t, connection.decodeAppend(connection.encodeAppend(data), data))
	})
}

func TestMissingOrPersistentlyLateCopiesEndTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestConnection(t)
		require.ErrorContains(t, connection.decodeAppend(connection.encodeAppend(connection.proposeBatch(1)), nil), "did not arrive")

		connection = newTestConnection(t)
		const delay = copyTimeout * 3 / 4
		var batches, frames [][]byte
		for sequence := range uint64(maxReferenceLag/delay + 1) {
			data := connection.proposeBatch(sequence)
			batches, frames = append(batches, data), append(frames, connection.encodeAppend(data))
			time.AfterFunc(time.Duration(sequence+1)*delay, func() { connection.decoder.Cache.addCopy(data) })
		}
		for i, frame := range frames {
			require.Equal(t, i == len(frames)-1, connection.decodeAppend(frame, batches[i]) != nil, "frame %d", i)
		}
	})
}

func TestCopiesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, large := newTestConnection(t), make([]byte, maxCopyBytes/2+1)
		cache := connection.decoder.Cache
		cache.addCopy(large[1:])
		large[protocol.BatchIDBytes-1] = 1
		cache.addCopy(large)
		require.Equal(t, len(large), cache.copyBytes)
		time.Sleep(copyLifetime + time.Second)
		cache.addCopy(connection.proposeBatch(1))
		require.Equal(t, len(connection.proposeBatch(1)), cache.copyBytes)
	})
}

func TestWaitForACopyEndsWithTheConnectionOfItsProposer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestConnection(t)
		proposerDecoder := Decoder{Cache: connection.decoder.Cache}
		receiveCopy := func(data []byte) {
			_, err := proposerDecoder.DecodeMessage(protocol.Message{
				Raft: &raftpb.Message{Entries: []*raftpb.Entry{{Type: entryCopy.Enum(), Data: data}}},
			})
			require.NoError(t, err)
		}
		receiveCopy(connection.proposeBatch(1))
		startTime := time.Now()
		time.AfterFunc(copyTimeout/4, proposerDecoder.EndConnection)
		require.ErrorContains(
			t,
			connection.decodeAppend(connection.encodeAppend(connection.proposeBatch(2)), nil),
			"connection of its proposer ended",
		)
		require.Equal(t, copyTimeout/4, time.Since(startTime))

		receiveCopy(connection.proposeBatch(3))
		data := connection.proposeBatch(4)
		time.AfterFunc(copyTimeout/2, func() { receiveCopy(data) })
		require.NoError(t, connection.decodeAppend(connection.encodeAppend(data), data), "the proposer has connected again")
	})
}

func TestEntryIsSentWholeOnceItsCopyMayBeEvicted(t *testing.T) {
	connection := newTestConnection(t)
	old, later := connection.proposeBatch(1), make([]byte, 1<<20)
	for range maxLagBytes / len(later) {
		connection.encoder.Cache.recordProposal(later)
	}
	require.Greater(t, len(connection.encodeAppend(old)), MinSharedBytes)
	require.Less(t, len(connection.encodeAppend(connection.proposeBatch(2))), MinSharedBytes)
}

func TestOnlyRepeatedFailuresSuspendReferences(t *testing.T) {
	var now time.Time
	encoder := Encoder{Cache: NewCache(MinSharedBytes, func() time.Time { return now })}
	failConnection := func(lifetime time.Duration) float64 {
		encoder.StartConnection()
		now = now.Add(lifetime)
		encoder.EndConnection()
		return encoder.wholeEntryDuration.Seconds()
	}
	for _, expectedSeconds := range []float64{1, 3, 7, 15, 30, 30} {
		require.Equal(t, expectedSeconds, failConnection(encoder.wholeEntryDuration+copyTimeout))
	}
	require.Zero(t, failConnection(time.Minute))
}

// The link carries half of the uploads. The follower gets the copies of all but the first 10 s of them.
func TestFollowerCatchesUpOverALinkThatIsSlowerThanTheUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestConnection(t)
		var backlog [][]byte
		for second := range uint64(40) {
			for index := range uint64(2) {
				backlog = append(backlog, connection.proposeBatch(2*second+index))
				if second >= 10 {
					connection.decoder.Cache.addCopy(backlog[len(backlog)-1])
				}
			}
			for sentBytes := 0; second >= 10 && sentBytes < MinSharedBytes && len(backlog) > 0; {
				frame := connection.encodeAppend(backlog[0])
				if sentBytes += len(frame); connection.decodeAppend(frame, backlog[0]) == nil {
					backlog = backlog[1:]
					continue
				}
				connection.decoder = Decoder{Cache: connection.decoder.Cache}
				connection.encoder.EndConnection()
				connection.encoder.StartConnection()
			}
			time.Sleep(time.Second)
		}
		require.Zero(t, len(backlog))
	})
}

func TestRecordsOfEntriesAreBounded(t *testing.T) {
	connection, data := newTestConnection(t), make([]byte, 1<<20)
	for sequence := range uint64(2 * maxLagBytes / len(data)) {
		binary.LittleEndian.PutUint64(data[8:], sequence)
		connection.encoder.Cache.recordProposal(data)
	}
	require.Less(t, len(connection.encoder.Cache.records[&connection.encoder][0]), maxLagBytes/len(data))
}

func TestEntriesThatAnUnreachablePeerHasMissedAreSentWhole(t *testing.T) {
	connection := newTestConnection(t)
	before := connection.proposeBatch(1)
	connection.encoder.RecordUnreachable()
	during := connection.proposeBatch(2)
	connection.encoder.StartConnection()
	after := connection.proposeBatch(3)
	require.Greater(t, len(connection.encodeAppend(before)), MinSharedBytes)
	require.Greater(t, len(connection.encodeAppend(during)), MinSharedBytes)
	require.Less(t, len(connection.encodeAppend(after)), MinSharedBytes)
}

// startSpilling leaves memory for 3 copies, and returns the files that the follower creates.
func (c *testConnection) startSpilling() *[]*os.File {
	cache, files, directory := c.decoder.Cache, new([]*os.File), c.t.TempDir()
	cache.maxCopyBytes = 5 * MinSharedBytes
	cache.createFile = func() (*os.File, error) {
		file, err := os.CreateTemp(directory, "")
		*files = append(*files, file)
		return file, err
	}
	return files
}

func TestFollowerThatLagsBeyondItsMemoryGetsReferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestConnection(t)
		files := connection.startSpilling()
		var backlog [][]byte
		for sequence := range uint64(20) {
			backlog = append(backlog, connection.proposeBatch(sequence))
			connection.decoder.Cache.storeCopy(slices.Clone(backlog[sequence]))
			time.Sleep(time.Minute)
		}
		require.Len(t, *files, 1)
		stored, err := os.ReadFile((*files)[0].Name())
		require.NoError(t, err)
		require.False(t, bytes.Contains(stored, backlog[10][100:200]), "the file is encrypted")
		for _, data := range backlog[1:] { // The first proposal was never appended.
			frame := connection.encodeAppend(data)
			require.Less(t, len(frame), 100)
			require.NoError(t, connection.decodeAppend(frame, data))
		}
		synctest.Wait()
		require.Empty(t, connection.decoder.Cache.copies)
		require.Zero(t, connection.decoder.Cache.copyBytes)
		require.ErrorIs(t, (*files)[0].Close(), os.ErrClosed)
	})
}

func TestDamagedSpilledCopyCountsAsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestConnection(t)
		files := connection.startSpilling()
		var last []byte
		for sequence := range uint64(4) {
			last = connection.proposeBatch(sequence)
			connection.decoder.Cache.storeCopy(last)
		}
		_, err := (*files)[0].WriteAt(make([]byte, 16), 100)
		require.NoError(t, err)
		require.ErrorContains(t, connection.decodeAppend(connection.encodeAppend(last), nil), "did not arrive")
	})
}

func TestCopiesStayBoundedWithoutAUsableDirectory(t *testing.T) {
	connection := newTestConnection(t)
	cache := connection.decoder.Cache
	cache.EnableSpilling(filepath.Join(t.TempDir(), "absent"))
	cache.maxCopyBytes = 5 * MinSharedBytes
	for sequence := range uint64(20) {
		cache.storeCopy(connection.proposeBatch(sequence))
	}
	require.Len(t, cache.copies[1], 4)
	require.Nil(t, cache.spillFile)
}

func TestEntryIsSentWholeOnceItsCopyMayHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestConnection(t)
		old := connection.proposeBatch(1)
		time.Sleep(copyLifetime - time.Minute)
		require.Greater(t, len(connection.encodeAppend(old)), MinSharedBytes)
	})
}

func TestCopiesOutsideMemoryAreBounded(t *testing.T) {
	cache, data := NewCache(MinSharedBytes, time.Now), make([]byte, 1<<20)
	for sequence := range uint64(2 * maxLagBytes / len(data)) {
		binary.LittleEndian.PutUint64(data[8:], sequence)
		cache.queueCopy(data, &spilledCopy{file: &spillFile{userCount: 2}})
	}
	require.Len(t, cache.copies[0], maxLagBytes/len(data))
}
