// Package sharing spreads large proposals over all connections between nodes.
//
// A follower sends a large proposal to every peer, not only to the leader. The leader's append then names the entry by
// its batch ID, and the receiver restores the data before the protocol sees the message. So each connection carries one node's
// uploads instead of all. If the data does not arrive, the receiver ends the connection, which to Raft is a loss of
// messages, and the leader repeats them with whole entries. See journal/delta-replication.md.
package sharing

import (
	"encoding/binary"
	"os"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

const (
	// entryCopy is the type of a proposal's entry on its way to a peer other than the leader.
	entryCopy raftpb.EntryType = 100
	// entryReference is the type of an entry whose data is a batch ID and the age of the connection in nanoseconds.
	entryReference raftpb.EntryType = 101
	referenceBytes                  = protocol.BatchIDBytes + 8

	// MinSharedBytes is the size from which a proposal's bytes cost more than its additional messages.
	MinSharedBytes = 8 << 10
	// maxCopyBytes bounds the copies that wait for their references in memory.
	maxCopyBytes = 384 << 20
	// A copy is kept until maxLagBytes of later ones have arrived, or for copyLifetime. The leader's log has no more for a follower, which
	// then gets a snapshot.
	maxLagBytes  = 2 << 30
	copyLifetime = 2 * time.Hour
	// stableConnectionDuration with references shows that a connection's failure was a single one.
	stableConnectionDuration = 10 * time.Second
	// copyTimeout bounds the wait for one copy, and maxReferenceLag the delay that a slow connection can accumulate.
	copyTimeout     = time.Second
	maxReferenceLag = 2 * time.Second
	// maxWholeEntryDuration bounds how long a connection that replaces a failed one carries no references.
	maxWholeEntryDuration = 30 * time.Second
)

type batchID = [protocol.BatchIDBytes]byte

// getProposer returns the part of a batch ID that names its proposer.
func getProposer(id batchID) uint64 { return binary.LittleEndian.Uint64(id[:]) }

func (c *Cache) isShared(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) >= c.minBytes
}

// findSharedProposal returns nil unless message is a proposal of which all peers get a copy.
func (c *Cache) findSharedProposal(message protocol.Message) *raftpb.Entry {
	if entries := message.Raft.GetEntries(); message.Raft.GetType() == raftpb.MsgProp && len(entries) == 1 &&
		c.isShared(entries[0]) {
		return entries[0]
	}
	return nil
}

// Cache holds the shared entries that no append has had yet.
type Cache struct {
	minBytes, maxCopyBytes int
	getTime                func() time.Time
	// createFile is nil without EnableSpilling.
	createFile func() (*os.File, error)

	mutex  sync.Mutex // guards the fields below
	copies batchQueues
	// copyBytes sums the copies in memory.
	copyBytes int
	// spillFile takes the next copy that exceeds maxCopyBytes. It may be nil.
	spillFile *spillFile
	// records has, for each reachable peer, the proposals of which it should have a copy. A peer takes its copy only once, so a repeated
	// append has the whole entry.
	records map[*Encoder]batchQueues
	// addedBytes sums the copies and the recorded proposals.
	addedBytes int64
	// lostProposer is the last proposer whose connection has ended, until its next copy arrives.
	lostProposer uint64
	// changed is closed and replaced when a copy is added or a proposer is lost.
	changed chan struct{}
}

// NewCache returns the Cache of one node, which shares proposals of at least minBytes.
func NewCache(minBytes int, getTime func() time.Time) *Cache {
	return &Cache{
		minBytes: minBytes, maxCopyBytes: maxCopyBytes, getTime: getTime, copies: batchQueues{}, records: map[*Encoder]batchQueues{},
		changed: make(chan struct{}),
	}
}

// ShareProposal returns the copy of an outbound message that the other peers must get, if there is one.
func (c *Cache) ShareProposal(message protocol.Message) (copied protocol.Message, isShared bool) {
	proposal := c.findSharedProposal(message)
	if proposal != nil {
		c.addCopy(proposal.GetData())
		message.Raft = &raftpb.Message{Entries: []*raftpb.Entry{{Type: entryCopy.Enum(), Data: proposal.GetData()}}}
	}
	return message, proposal != nil
}

// addCopy keeps data in memory.
func (c *Cache) addCopy(data []byte) { c.queueCopy(data, nil) }

// storeCopy is addCopy for a caller that can wait for the disk.
func (c *Cache) storeCopy(data []byte) {
	spilled := c.reserveSpill(len(data))
	if spilled != nil && spilled.writeData(data) != nil {
		c.releaseSpill(spilled)
		spilled = nil
	}
	c.queueCopy(data, spilled)
}

func (c *Cache) queueCopy(data []byte, spilled *spilledCopy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id, added := batchID(data), c.newBatchLocked(len(data))
	if added.spilled = spilled; spilled == nil {
		added.data = data
	}
	if c.lostProposer == getProposer(id) {
		c.lostProposer = 0
	}
	if c.copyBytes += len(added.data); !c.copies.addBatch(id, added) {
		c.discardCopyLocked(added)
	}
	c.copies.evictBatches(func(oldest queuedBatch) bool {
		return c.copyBytes > c.maxCopyBytes || c.addedBytes-oldest.precedingBytes > maxLagBytes || added.addedTime.Sub(oldest.addedTime) > copyLifetime
	}, c.discardCopyLocked)
	c.signalChangeLocked()
}

func (c *Cache) newBatchLocked(sizeBytes int) queuedBatch {
	defer func() { c.addedBytes += int64(sizeBytes) }()
	return queuedBatch{addedTime: c.getTime(), precedingBytes: c.addedBytes}
}

func (c *Cache) discardCopyLocked(discarded queuedBatch) {
	if c.copyBytes -= len(discarded.data); discarded.spilled != nil {
		c.releaseSpillLocked(discarded.spilled)
	}
}

// DiscardCopies frees the memory and the files of all copies.
func (c *Cache) DiscardCopies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.copies.evictBatches(func(queuedBatch) bool { return true }, c.discardCopyLocked)
}

func (c *Cache) recordProposal(data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := c.newBatchLocked(len(data))
	for _, records := range c.records {
		records.addBatch(batchID(data), added)
		records.evictBatches(c.mayBeEvictedLocked, func(queuedBatch) {})
	}
}

// mayBeEvictedLocked reports whether a peer may have evicted the copy for record before a reference arrives.
func (c *Cache) mayBeEvictedLocked(record queuedBatch) bool {
	return c.getTime().Sub(record.addedTime) > copyLifetime/2 || c.addedBytes-record.precedingBytes > maxLagBytes-maxCopyBytes/4
}

func (c *Cache) signalChangeLocked() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// recordLostProposer ends the waits for the copies of proposer.
func (c *Cache) recordLostProposer(proposer uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lostProposer = proposer
	c.signalChangeLocked()
}

// takeCopy removes and returns a copy. If there is none, the channel signals the next change, or is nil if none will arrive.
func (c *Cache) takeCopy(id batchID) (data []byte, changed <-chan struct{}) {
	c.mutex.Lock()
	taken, _ := c.copies.takeBatch(id, c.discardCopyLocked)
	c.copyBytes -= len(taken.data)
	if c.lostProposer == 0 || c.lostProposer != getProposer(id) {
		changed = c.changed
	}
	c.mutex.Unlock()
	if taken.spilled == nil {
		return taken.data, changed
	}
	defer c.releaseSpill(taken.spilled)
	return taken.spilled.readData(id), changed
}

// discardCopy is takeCopy for an entry that has arrived whole.
func (c *Cache) discardCopy(id batchID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken, _ := c.copies.takeBatch(id, c.discardCopyLocked)
	c.discardCopyLocked(taken)
}

// setReachable starts or ends the records for the peer of encoder.
func (c *Cache) setReachable(encoder *Encoder, isReachable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isReachable {
		delete(c.records, encoder)
	} else if c.records[encoder] == nil {
		c.records[encoder] = batchQueues{}
	}
}

// claimReference reports whether the peer of encoder can be expected to have a copy.
func (c *Cache) claimReference(id batchID, encoder *Encoder) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, isFound := c.records[encoder].takeBatch(id, func(queuedBatch) {})
	return isFound && !c.mayBeEvictedLocked(record)
}
