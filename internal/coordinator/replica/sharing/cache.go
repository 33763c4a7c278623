// Package sharing spreads large proposals over all connections between nodes.
//
// A follower sends a large proposal to every peer, not only to the leader. The leader's append then names the entry by
// its batch ID, and the receiver restores the data before the protocol sees the message. So each connection carries one node's
// uploads instead of all. If the data does not arrive, the receiver ends the connection, which to Raft is a loss of
// messages, and the leader repeats them with whole entries. See journal/delta-replication.md.
package sharing

import (
	"encoding/binary"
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
	// maxCopyBytes and copyLifetime bound the copies that wait for their references. A follower that lags by more needs
	// whole entries, and never catches up if its connection to the leader is slower than all uploads together.
	maxCopyBytes = 384 << 20
	copyLifetime = 2 * time.Minute
	// maxEntryCount bounds the records of entries without data. That many have at least maxCopyBytes.
	maxEntryCount = maxCopyBytes / MinSharedBytes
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

// sharedEntry is a copy on a follower, or on the leader the record that the followers have one.
type sharedEntry struct {
	id        batchID
	addedTime time.Time
	// precedingBytes is the leader's proposedBytes before this entry.
	precedingBytes int64
	// data is nil on the leader, and once it was taken.
	data []byte
	// referencedPeers is nil on a follower. A peer takes its copy only once, so a repeated append has the whole entry.
	referencedPeers map[string]bool
}

// Cache holds the recent shared entries.
type Cache struct {
	minBytes int
	getTime  func() time.Time

	mutex     sync.Mutex // guards the fields below
	entries   map[batchID]*sharedEntry
	order     []*sharedEntry
	copyBytes int
	// proposedBytes sums the recorded proposals.
	proposedBytes int64
	// lostProposer is the last proposer whose connection has ended, until its next copy arrives.
	lostProposer uint64
	// changed is closed and replaced when an entry is added or a proposer is lost.
	changed chan struct{}
}

// NewCache returns the Cache of one node, which shares proposals of at least minBytes.
func NewCache(minBytes int, getTime func() time.Time) *Cache {
	return &Cache{minBytes: minBytes, getTime: getTime, entries: map[batchID]*sharedEntry{}, changed: make(chan struct{})}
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

func (c *Cache) addCopy(data []byte) { c.addEntry(&sharedEntry{id: batchID(data), data: data}, 0) }

func (c *Cache) recordProposal(data []byte) {
	c.addEntry(&sharedEntry{id: batchID(data), referencedPeers: map[string]bool{}}, len(data))
}

func (c *Cache) addEntry(added *sharedEntry, proposedBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added.addedTime, added.precedingBytes = c.getTime(), c.proposedBytes
	c.proposedBytes += int64(proposedBytes)
	if c.lostProposer == getProposer(added.id) {
		c.lostProposer = 0
	}
	c.entries[added.id], c.order, c.copyBytes = added, append(c.order, added), c.copyBytes+len(added.data)
	for len(c.order) > maxEntryCount ||
		len(c.order) > 0 && (c.copyBytes > maxCopyBytes || added.addedTime.Sub(c.order[0].addedTime) > copyLifetime) {
		c.copyBytes -= len(c.order[0].data)
		c.order[0].data = nil
		delete(c.entries, c.order[0].id)
		c.order[0], c.order = nil, c.order[1:]
	}
	c.signalChangeLocked()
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
func (c *Cache) takeCopy(id batchID) ([]byte, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var data []byte
	if found := c.entries[id]; found != nil {
		data, found.data = found.data, nil
		c.copyBytes -= len(data)
	}
	if c.lostProposer != 0 && c.lostProposer == getProposer(id) {
		return data, nil
	}
	return data, c.changed
}

// claimReference reports whether peerName can be expected to have a copy.
func (c *Cache) claimReference(id batchID, peerName string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.entries[id]
	if found == nil || found.referencedPeers == nil || found.referencedPeers[peerName] {
		return false
	}
	if c.getTime().Sub(found.addedTime) > copyLifetime/2 || c.proposedBytes-found.precedingBytes > maxCopyBytes/4*3 {
		return false
	}
	found.referencedPeers[peerName] = true
	return true
}
