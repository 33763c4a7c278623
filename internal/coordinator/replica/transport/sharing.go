package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// A follower sends a large proposal to every peer, not only to the leader. The leader's append then names the entry by
// its batch ID, and the receiver restores the data before the protocol sees the message. So each link carries one node's
// uploads instead of all. If the data does not arrive, the receiver ends the connection, which to Raft is a loss of
// messages, and the leader repeats them with whole entries. See journal/delta-replication.md.
const (
	// entryCopy is the type of a proposal's entry on its way to a peer other than the leader.
	entryCopy raftpb.EntryType = 100
	// entryReference is the type of an entry whose data is a batch ID and the age of the connection in nanoseconds.
	entryReference raftpb.EntryType = 101
	referenceBytes                  = protocol.BatchIDBytes + 8

	minSharedBytes = 8 << 10
	// maxCopyBytes and copyLifetime bound the copies that wait for their references. A follower that lags by more needs
	// whole entries, and never catches up if its link to the leader is slower than all uploads together.
	maxCopyBytes = 384 << 20
	copyLifetime = 10 * time.Second
	// copyTimeout bounds the wait for one copy, and maxReferenceLag the delay that a slow link can accumulate.
	copyTimeout     = time.Second
	maxReferenceLag = 2 * time.Second
	// maxWholeEntryDuration bounds how long a connection that replaces a failed one carries no references.
	maxWholeEntryDuration = 30 * time.Second
)

type batchID = [protocol.BatchIDBytes]byte

// getProposer returns the part of a batch ID that names its proposer.
func getProposer(id batchID) uint64 { return binary.LittleEndian.Uint64(id[:]) }

// computeWholeEntryDuration returns how long the next connection carries no references, given that time and the lifetime
// of the one that failed. A single failure costs nothing, because whole entries can overload the link.
func computeWholeEntryDuration(previous, lifetime time.Duration) time.Duration {
	if lifetime > previous+copyLifetime {
		return 0
	}
	return min(2*previous+time.Second, maxWholeEntryDuration)
}

func isShared(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) >= minSharedBytes
}

// findSharedProposal returns nil unless message is a proposal of which all peers get a copy.
func findSharedProposal(message protocol.Message) *raftpb.Entry {
	if entries := message.Raft.GetEntries(); message.Raft.GetType() == raftpb.MsgProp && len(entries) == 1 && isShared(entries[0]) {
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

// entryCache holds the recent shared entries.
type entryCache struct {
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

func newEntryCache() *entryCache {
	return &entryCache{entries: map[batchID]*sharedEntry{}, changed: make(chan struct{})}
}

func (c *entryCache) addCopy(data []byte) { c.addEntry(&sharedEntry{id: batchID(data), data: data}, 0) }

func (c *entryCache) recordProposal(data []byte) {
	c.addEntry(&sharedEntry{id: batchID(data), referencedPeers: map[string]bool{}}, len(data))
}

func (c *entryCache) addEntry(added *sharedEntry, proposedBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added.addedTime, added.precedingBytes = time.Now(), c.proposedBytes
	c.proposedBytes += int64(proposedBytes)
	if c.lostProposer == getProposer(added.id) {
		c.lostProposer = 0
	}
	c.entries[added.id], c.order, c.copyBytes = added, append(c.order, added), c.copyBytes+len(added.data)
	for len(c.order) > 0 && (c.copyBytes > maxCopyBytes || added.addedTime.Sub(c.order[0].addedTime) > copyLifetime) {
		c.copyBytes -= len(c.order[0].data)
		c.order[0].data = nil
		delete(c.entries, c.order[0].id)
		c.order[0], c.order = nil, c.order[1:]
	}
	c.signalChangeLocked()
}

func (c *entryCache) signalChangeLocked() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// recordLostProposer ends the waits for the copies of proposer.
func (c *entryCache) recordLostProposer(proposer uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lostProposer = proposer
	c.signalChangeLocked()
}

// takeCopy removes and returns a copy. If there is none, the channel signals the next change, or is nil if none will arrive.
func (c *entryCache) takeCopy(id batchID) ([]byte, <-chan struct{}) {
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
func (c *entryCache) claimReference(id batchID, peerName string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.entries[id]
	if found == nil || found.referencedPeers == nil || found.referencedPeers[peerName] {
		return false
	}
	if time.Since(found.addedTime) > copyLifetime/2 || c.proposedBytes-found.precedingBytes > maxCopyBytes/4*3 {
		return false
	}
	found.referencedPeers[peerName] = true
	return true
}

// referenceEncoder belongs to one outbound connection.
type referenceEncoder struct {
	cache                      *entryCache
	peerName                   string
	startTime, firstUsableTime time.Time
}

// encodeMessage returns message with a reference in place of each entry that the peer has a copy of.
func (e *referenceEncoder) encodeMessage(message protocol.Message) protocol.Message {
	source := message.Raft
	if source.GetType() != raftpb.MsgApp || !slices.ContainsFunc(source.GetEntries(), isShared) || time.Now().Before(e.firstUsableTime) {
		return message
	}
	message.Raft = copyHeader(source)
	for _, entry := range source.GetEntries() {
		if isShared(entry) && e.cache.claimReference(batchID(entry.GetData()), e.peerName) {
			reference := binary.LittleEndian.AppendUint64(slices.Clone(entry.GetData()[:protocol.BatchIDBytes]), uint64(time.Since(e.startTime)))
			entry = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entryReference.Enum(), Data: reference}
		}
		message.Raft.Entries = append(message.Raft.Entries, entry)
	}
	return message
}

// referenceDecoder belongs to one inbound connection.
type referenceDecoder struct {
	cache *entryCache
	// startTime is the earliest estimate of the sender's startTime on this clock; zero before the first reference.
	startTime time.Time
	// proposer is that of the last copy, or 0.
	proposer uint64
}

// closeDecoder reports that the connection has ended.
func (d *referenceDecoder) closeDecoder() {
	if d.proposer != 0 {
		d.cache.recordLostProposer(d.proposer)
	}
}

// decodeMessage restores the entries of message, and reports false for a copy, which is not for the protocol.
func (d *referenceDecoder) decodeMessage(message protocol.Message) (isForProtocol bool, err error) {
	if proposal := findSharedProposal(message); proposal != nil {
		d.cache.recordProposal(proposal.GetData())
	}
	for _, entry := range message.Raft.GetEntries() {
		switch data := entry.GetData(); {
		case entry.GetType() == entryCopy && len(data) >= minSharedBytes:
			d.proposer = getProposer(batchID(data))
			d.cache.addCopy(data)
			return false, nil
		case entry.GetType() == entryReference && len(data) == referenceBytes:
			entry.Type = raftpb.EntryNormal.Enum()
			if entry.Data, err = d.waitForCopy(batchID(data), time.Duration(binary.LittleEndian.Uint64(data[protocol.BatchIDBytes:]))); err != nil {
				return false, err
			}
		case entry.GetType() >= entryCopy:
			return false, fmt.Errorf("an entry of type %d has %d bytes", entry.GetType(), len(data))
		case isShared(entry):
			d.cache.takeCopy(batchID(data))
		}
	}
	return true, nil
}

func (d *referenceDecoder) waitForCopy(id batchID, connectionAge time.Duration) ([]byte, error) {
	if estimate := time.Now().Add(-connectionAge); d.startTime.IsZero() || estimate.Before(d.startTime) {
		d.startTime = estimate
	}
	timeout := time.NewTimer(min(copyTimeout, time.Until(d.startTime.Add(connectionAge+maxReferenceLag))))
	defer timeout.Stop()
	for {
		data, changed := d.cache.takeCopy(id)
		if data != nil {
			return data, nil
		} else if changed == nil {
			return nil, fmt.Errorf("the copy of batch %x did not arrive before the connection of its proposer ended", id)
		}
		select {
		case <-changed:
		case <-timeout.C:
			return nil, fmt.Errorf("the copy of batch %x did not arrive from its proposer in time", id)
		}
	}
}
