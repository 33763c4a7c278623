package transport

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// sharingLink is a connection from the leader to a follower.
type sharingLink struct {
	t       *testing.T
	encoder referenceEncoder
	decoder referenceDecoder
}

func newSharingLink(t *testing.T) *sharingLink {
	return &sharingLink{t, referenceEncoder{cache: newEntryCache(), peerName: "node-2", startTime: time.Now()}, referenceDecoder{cache: newEntryCache()}}
}

// proposeBatch returns the data of an entry that the leader has received from a third node.
func (l *sharingLink) proposeBatch(sequence uint64) []byte {
	data := protocol.EncodeBatch(protocol.Batch{Proposer: 1, Sequence: sequence, Commands: [][]byte{bytes.Repeat([]byte{byte(sequence)}, minSharedBytes)}})
	l.encoder.cache.recordProposal(data)
	return data
}

func (l *sharingLink) encodeAppend(data []byte) []byte {
	message := buildAppend(0)
	message.Raft.Entries[0].Data = data
	frame := encodeFrame(l.t, l.encoder.encodeMessage(message))
	require.Equal(l.t, data, message.Raft.Entries[0].Data, "the log's own entry must not change")
	return frame
}

func (l *sharingLink) decodeAppend(frame, expected []byte) error {
	message, err := readFrame(bufio.NewReader(bytes.NewReader(frame)))
	require.NoError(l.t, err)
	isForProtocol, err := l.decoder.decodeMessage(message)
	require.Equal(l.t, err == nil, isForProtocol)
	if entry := message.Raft.Entries[0]; err == nil {
		require.Equal(l.t, []any{raftpb.EntryNormal, uint64(7), expected}, []any{entry.GetType(), entry.GetIndex(), entry.GetData()})
	}
	return err
}

func TestReferenceWaitsForItsCopyAndIsUsedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSharingLink(t)
		data := link.proposeBatch(1)
		link.decoder.cache.addCopy(link.proposeBatch(2))
		time.AfterFunc(copyTimeout/2, func() { link.decoder.cache.addCopy(slices.Clone(data)) })
		frame := link.encodeAppend(data)
		require.Less(t, len(frame), 100)
		require.NoError(t, link.decodeAppend(frame, data))
		require.NoError(t, link.decodeAppend(link.encodeAppend(data), data))
	})
}

func TestMissingOrPersistentlyLateCopiesEndTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSharingLink(t)
		require.ErrorContains(t, link.decodeAppend(link.encodeAppend(link.proposeBatch(1)), nil), "did not arrive")

		link = newSharingLink(t)
		const delay = copyTimeout * 3 / 4
		var batches, frames [][]byte
		for sequence := range uint64(maxReferenceLag/delay + 1) {
			data := link.proposeBatch(sequence)
			batches, frames = append(batches, data), append(frames, link.encodeAppend(data))
			time.AfterFunc(time.Duration(sequence+1)*delay, func() { link.decoder.cache.addCopy(data) })
		}
		for i, frame := range frames {
			require.Equal(t, i == len(frames)-1, link.decodeAppend(frame, batches[i]) != nil, "frame %d", i)
		}
	})
}

func TestCopiesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, large := newSharingLink(t), make([]byte, maxCopyBytes/2+1)
		cache := link.decoder.cache
		cache.addCopy(large[1:])
		large[protocol.BatchIDBytes-1] = 1
		cache.addCopy(large)
		require.Equal(t, len(large), cache.copyBytes)
		time.Sleep(copyLifetime + time.Second)
		cache.addCopy(link.proposeBatch(1))
		require.Len(t, cache.entries, 1)
	})
}

func TestWaitForACopyEndsWithTheConnectionOfItsProposer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newSharingLink(t)
		proposerLink := referenceDecoder{cache: link.decoder.cache}
		receiveCopy := func(data []byte) {
			_, err := proposerLink.decodeMessage(protocol.Message{Raft: &raftpb.Message{Entries: []*raftpb.Entry{{Type: entryCopy.Enum(), Data: data}}}})
			require.NoError(t, err)
		}
		receiveCopy(link.proposeBatch(1))
		startTime := time.Now()
		time.AfterFunc(copyTimeout/4, proposerLink.closeDecoder)
		require.ErrorContains(t, link.decodeAppend(link.encodeAppend(link.proposeBatch(2)), nil), "connection of its proposer ended")
		require.Equal(t, copyTimeout/4, time.Since(startTime))

		receiveCopy(link.proposeBatch(3))
		data := link.proposeBatch(4)
		time.AfterFunc(copyTimeout/2, func() { receiveCopy(data) })
		require.NoError(t, link.decodeAppend(link.encodeAppend(data), data), "the proposer has connected again")
	})
}

func TestEntryIsSentWholeOnceItsCopyMayBeEvicted(t *testing.T) {
	link := newSharingLink(t)
	old, later := link.proposeBatch(1), make([]byte, 1<<20)
	for range maxCopyBytes / len(later) {
		link.encoder.cache.recordProposal(later)
	}
	require.Greater(t, len(link.encodeAppend(old)), minSharedBytes)
	require.Less(t, len(link.encodeAppend(link.proposeBatch(2))), minSharedBytes)
}

func TestOnlyRepeatedFailuresSuspendReferences(t *testing.T) {
	require.Zero(t, computeWholeEntryDuration(maxWholeEntryDuration, time.Minute))
	var duration time.Duration
	for _, expectedSeconds := range []float64{1, 3, 7, 15, 30, 30} {
		duration = computeWholeEntryDuration(duration, duration+copyTimeout)
		require.Equal(t, expectedSeconds, duration.Seconds())
	}
}
