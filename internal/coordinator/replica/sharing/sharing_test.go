package sharing

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// testConnection is a connection from the leader to a follower.
type testConnection struct {
	t       *testing.T
	encoder Encoder
	decoder Decoder
}

func newTestConnection(t *testing.T) *testConnection {
	encoder := Encoder{Cache: NewCache(MinSharedBytes, time.Now), PeerName: "node-2", startTime: time.Now()}
	return &testConnection{t: t, encoder: encoder, decoder: Decoder{Cache: NewCache(MinSharedBytes, time.Now)}}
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
		require.Len(t, cache.entries, 1)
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
	for range maxCopyBytes / len(later) {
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
	cache := NewCache(MinSharedBytes, time.Now)
	for sequence := range uint64(maxEntryCount + 1) {
		cache.recordProposal(protocol.EncodeBatch(protocol.Batch{Proposer: 1, Sequence: sequence}))
	}
	require.Equal(t, maxEntryCount, len(cache.entries))
}

func TestKnownBugLaggingFollowerGetsEveryEntryFromTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := newTestConnection(t)
		data := connection.proposeBatch(1)
		connection.decoder.Cache.addCopy(slices.Clone(data))
		time.Sleep(61 * time.Second)
		var violation error
		if frame := connection.encodeAppend(data); len(frame) > len(data) {
			violation = fmt.Errorf("the leader sends %d bytes to a follower that lags by 61 s and has a copy", len(frame))
		}
		knownbug.ExpectFailure(t, "K16", violation)
	})
}
