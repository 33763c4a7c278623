package sharing

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// queuedBatch is a copy on a follower, or on the leader the record that a peer has one.
type queuedBatch struct {
	sequence  uint64
	addedTime time.Time
	// precedingBytes is Cache.addedBytes before this batch.
	precedingBytes int64
	// A copy has either data or spilled.
	data    []byte
	spilled *spilledCopy
}

// batchQueues holds, by proposer, batches in the order of their sequence numbers, which is that of the log.
type batchQueues map[uint64][]queuedBatch

func getSequence(id batchID) uint64 { return binary.LittleEndian.Uint64(id[8:]) }

func (q batchQueues) findBatch(id batchID) (index int, isFound bool) {
	return slices.BinarySearchFunc(q[getProposer(id)], getSequence(id), func(queued queuedBatch, sequence uint64) int {
		return cmp.Compare(queued.sequence, sequence)
	})
}

// addBatch returns false, and adds nothing, if q has id.
func (q batchQueues) addBatch(id batchID, added queuedBatch) bool {
	index, isFound := q.findBatch(id)
	if added.sequence = getSequence(id); !isFound {
		q[getProposer(id)] = slices.Insert(q[getProposer(id)], index, added)
	}
	return !isFound
}

// removeFirst removes and returns the first batch of proposer, which must have one.
func (q batchQueues) removeFirst(proposer uint64) queuedBatch {
	queue := q[proposer]
	first := queue[0]
	if queue[0], q[proposer] = (queuedBatch{}), queue[1:]; len(queue) == 1 {
		delete(q, proposer)
	}
	return first
}

// takeBatch removes and returns the batch with id. It passes the proposer's earlier batches to discard, because no later append has them.
func (q batchQueues) takeBatch(id batchID, discard func(queuedBatch)) (taken queuedBatch, isFound bool) {
	index, isFound := q.findBatch(id)
	for range index {
		discard(q.removeFirst(getProposer(id)))
	}
	if isFound {
		taken = q.removeFirst(getProposer(id))
	}
	return taken, isFound
}

// evictBatches passes the oldest batch to discard for as long as isEvicted accepts it.
func (q batchQueues) evictBatches(isEvicted func(oldest queuedBatch) bool, discard func(queuedBatch)) {
	for len(q) > 0 {
		var oldest *queuedBatch
		var oldestProposer uint64
		for proposer, queue := range q {
			if oldest == nil || queue[0].precedingBytes < oldest.precedingBytes {
				oldest, oldestProposer = &queue[0], proposer
			}
		}
		if !isEvicted(*oldest) {
			return
		}
		discard(q.removeFirst(oldestProposer))
	}
}
