package sharing

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// Encoder belongs to the successive outbound connections to one peer.
type Encoder struct {
	Cache     *Cache
	startTime time.Time
	// wholeEntryDuration is how long after startTime the connection carries no references.
	wholeEntryDuration time.Duration
}

// StartConnection must precede the first message of each connection.
func (e *Encoder) StartConnection() {
	e.startTime = e.Cache.getTime()
	e.Cache.setReachable(e, true)
}

// RecordUnreachable follows a failed dial, and the last connection. The peer may have lost its copies, and gets no new ones, so all entries
// before the next connection are sent whole.
func (e *Encoder) RecordUnreachable() { e.Cache.setReachable(e, false) }

// EndConnection suspends references if connections fail repeatedly. A single failure costs nothing, because whole entries
// can overload the network.
func (e *Encoder) EndConnection() {
	if e.Cache.getTime().Sub(e.startTime) > e.wholeEntryDuration+stableConnectionDuration {
		e.wholeEntryDuration = 0
	} else {
		e.wholeEntryDuration = min(2*e.wholeEntryDuration+time.Second, maxWholeEntryDuration)
	}
}

// EncodeMessage returns message with a reference in place of each entry that the peer has a copy of.
func (e *Encoder) EncodeMessage(message protocol.Message) protocol.Message {
	source := message.Raft
	if source.GetType() != raftpb.MsgApp || !slices.ContainsFunc(source.GetEntries(), e.Cache.isShared) {
		return message
	}
	connectionAge := e.Cache.getTime().Sub(e.startTime)
	message.Raft = protocol.CopyHeader(source)
	for _, entry := range source.GetEntries() {
		if e.Cache.isShared(entry) && e.Cache.claimReference(batchID(entry.GetData()), e) && connectionAge >= e.wholeEntryDuration {
			reference := binary.LittleEndian.AppendUint64(slices.Clone(entry.GetData()[:protocol.BatchIDBytes]), uint64(connectionAge))
			entry = &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entryReference.Enum(), Data: reference}
		}
		message.Raft.Entries = append(message.Raft.Entries, entry)
	}
	return message
}

// Decoder belongs to one inbound connection.
type Decoder struct {
	Cache *Cache
	// startTime is the earliest estimate of the sender's startTime on this clock; zero before the first reference.
	startTime time.Time
	// proposer is that of the last copy, or 0.
	proposer uint64
	// awaitedEntry has waited for its copy since waitTime.
	awaitedEntry *raftpb.Entry
	waitTime     time.Time
}

// Wait says when to call RestoreEntries again: after Changed is closed, or after Timeout.
type Wait struct {
	Changed <-chan struct{}
	Timeout time.Duration
}

// EndConnection ends the waits for the copies that this connection would have brought.
func (d *Decoder) EndConnection() {
	if d.proposer != 0 {
		d.Cache.recordLostProposer(d.proposer)
	}
}

// DecodeMessage restores the entries of message, and blocks while it waits for their copies. It reports false for a copy,
// which is not for the protocol. After an error the connection must end.
func (d *Decoder) DecodeMessage(message protocol.Message) (isForProtocol bool, err error) {
	if d.StoreCopy(message) {
		return false, nil
	}
	for {
		wait, err := d.RestoreEntries(message)
		if wait == nil {
			return err == nil, err
		}
		select {
		case <-wait.Changed:
		case <-time.After(wait.Timeout):
		}
	}
}

// StoreCopy reports whether message is a copy, and then keeps it. It must see every message once.
func (d *Decoder) StoreCopy(message protocol.Message) bool {
	if proposal := d.Cache.findSharedProposal(message); proposal != nil {
		d.Cache.recordProposal(proposal.GetData())
	}
	entries := message.Raft.GetEntries()
	if len(entries) == 0 || entries[0].GetType() != entryCopy || len(entries[0].GetData()) < d.Cache.minBytes {
		return false
	}
	d.proposer = getProposer(batchID(entries[0].GetData()))
	d.Cache.storeCopy(entries[0].GetData())
	return true
}

// RestoreEntries replaces the references in message by their copies. It returns a Wait if one has yet to arrive.
func (d *Decoder) RestoreEntries(message protocol.Message) (*Wait, error) {
	for _, entry := range message.Raft.GetEntries() {
		switch data := entry.GetData(); {
		case entry.GetType() == entryReference && len(data) == referenceBytes:
			if wait, err := d.restoreEntry(entry); wait != nil || err != nil {
				return wait, err
			}
		case entry.GetType() >= entryCopy:
			return nil, fmt.Errorf("an entry of type %d has %d bytes", entry.GetType(), len(data))
		case d.Cache.isShared(entry):
			d.Cache.discardCopy(batchID(data))
		}
	}
	return nil, nil
}

func (d *Decoder) restoreEntry(entry *raftpb.Entry) (*Wait, error) {
	id, now := batchID(entry.GetData()), d.Cache.getTime()
	connectionAge := time.Duration(binary.LittleEndian.Uint64(entry.GetData()[protocol.BatchIDBytes:]))
	if estimate := now.Add(-connectionAge); d.startTime.IsZero() || estimate.Before(d.startTime) {
		d.startTime = estimate
	}
	if d.awaitedEntry != entry {
		d.awaitedEntry, d.waitTime = entry, now
	}
	timeout := min(d.waitTime.Add(copyTimeout).Sub(now), d.startTime.Add(connectionAge+maxReferenceLag).Sub(now))
	switch data, changed := d.Cache.takeCopy(id); {
	case data != nil:
		entry.Type, entry.Data, d.awaitedEntry = raftpb.EntryNormal.Enum(), data, nil
		return nil, nil
	case changed == nil:
		return nil, fmt.Errorf("the copy of batch %x did not arrive before the connection of its proposer ended", id)
	case timeout <= 0:
		return nil, fmt.Errorf("the copy of batch %x did not arrive from its proposer in time", id)
	default:
		return &Wait{Changed: changed, Timeout: timeout}, nil
	}
}
