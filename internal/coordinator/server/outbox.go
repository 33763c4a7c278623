package server

import (
	"slices"
	"sync"

	"golang.org/x/time/rate"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// maxInlineVersionBytes bounds the versions that wait in one outbox. The client downloads any others.
	maxInlineVersionBytes = 256 << 10
	// A client acts only on a whole message. The limit of a message's events starts small, so that a connection that breaks
	// after a few kilobytes makes progress, and doubles with each full message.
	minEventLimitBytes = 1 << 10
	maxEventLimitBytes = 64 << 10
	// maxQueuedReplyCount is the number of unsent replies at which a session stops reading.
	maxQueuedReplyCount = 1024
	// progressEventsPerSecond limits the events that only report progress to about 1% of a 1 Mbit/s downlink. They cause
	// no message of their own, and leave with another one or with a heartbeat.
	progressEventsPerSecond = 10
	// maxEndedMixCount bounds the ended mixes that wait in the outbox of a client that does not read.
	maxEndedMixCount = 2 * apiv1.MaxKnownMixCount
)

// dirtyMix is the unsent state of one mix.
type dirtyMix struct {
	mixChange
	versionBytes int
}

// outbox holds what a session has yet to send. A newer status replaces an unsent one, so its size depends on the
// number of mixes and not on the number of rounds. Its methods never block, so Apply may call them.
type outbox struct {
	// hasContent wakes the writer, and hasCapacity the reader.
	hasContent, hasCapacity chan struct{}
	onOverflow              func()

	mutex      sync.Mutex // guards the fields below
	replies    []*apiv1.Reply
	dirtyMixes map[uint64]*dirtyMix
	// dirtyOrder holds the keys of dirtyMixes, longest waiting first, except those with isProgressOnly, which progressOrder
	// holds.
	dirtyOrder, progressOrder []uint64
	progressLimiter           *rate.Limiter
	// eventLimitBytes bounds the events of the next message.
	eventLimitBytes int
	versionBytes    int
	endedCount      int
	// unansweredCounts holds back a mix's event while the session has a proposal for it, so that the reply is never later.
	unansweredCounts map[uint64]int
	// announcedMixes are the live mixes whose spec the client has.
	announcedMixes map[uint64]bool
	// initialMixes are those whose first event must precede is_synchronized.
	initialMixes                   map[uint64]bool
	isSnapshotDone, isSynchronized bool
	unknownMixes, lostMixes        []uint64
	receiptRetentionMs             uint64
}

func newOutbox(onOverflow func()) *outbox {
	return &outbox{
		hasContent: make(chan struct{}, 1), hasCapacity: make(chan struct{}, 1), onOverflow: onOverflow,
		eventLimitBytes: minEventLimitBytes, progressLimiter: rate.NewLimiter(progressEventsPerSecond, progressEventsPerSecond),
		dirtyMixes: map[uint64]*dirtyMix{}, unansweredCounts: map[uint64]int{}, announcedMixes: map[uint64]bool{},
		initialMixes: map[uint64]bool{},
	}
}

// markAnnounced records that the client has the spec of a mix.
func (o *outbox) markAnnounced(number uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.announcedMixes[number] = true
}

// addEvent queues the latest state of a mix with its new versions.
func (o *outbox) addEvent(change mixChange) {
	mix := change.mix
	o.mutex.Lock()
	defer o.mutex.Unlock()
	number := mix.GetSpec().GetNumber()
	dirty := o.dirtyMixes[number]
	switch {
	case dirty == nil && change.isProgressOnly:
		dirty = &dirtyMix{mixChange: mixChange{isProgressOnly: true}}
		o.dirtyMixes[number], o.progressOrder = dirty, append(o.progressOrder, number)
	case dirty == nil:
		dirty = new(dirtyMix)
		o.dirtyMixes[number], o.dirtyOrder = dirty, append(o.dirtyOrder, number)
	case dirty.isProgressOnly && !change.isProgressOnly:
		o.promoteEvent(slices.Index(o.progressOrder, number))
	}
	if mix.GetStatus().GetState().IsFinal() && !dirty.mix.GetStatus().GetState().IsFinal() {
		if o.endedCount++; o.endedCount == maxEndedMixCount {
			o.onOverflow()
		}
	}
	dirty.mix, dirty.areVersionsDeferred = mix, change.areVersionsDeferred
	for _, version := range change.versions {
		sizeBytes := version.SizeVT()
		isConsecutive := len(dirty.versions) == 0 ||
			dirty.versions[len(dirty.versions)-1].GetReceipt().GetVersion()+1 == version.GetReceipt().GetVersion()
		if !isConsecutive || o.versionBytes+sizeBytes > maxInlineVersionBytes {
			break
		}
		dirty.versions = append(dirty.versions, version)
		dirty.versionBytes += sizeBytes
		o.versionBytes += sizeBytes
	}
	if o.unansweredCounts[number] == 0 && !dirty.isProgressOnly {
		sendSignal(o.hasContent)
	}
}

// promoteEvent moves the mix at index of progressOrder to dirtyOrder.
func (o *outbox) promoteEvent(index int) {
	number := o.progressOrder[index]
	o.dirtyMixes[number].isProgressOnly = false
	o.dirtyOrder, o.progressOrder = append(o.dirtyOrder, number), slices.Delete(o.progressOrder, index, index+1)
}

// finishSnapshot sends is_synchronized after the events that are queued now.
func (o *outbox) finishSnapshot(unknownMixes, lostMixes []uint64, receiptRetentionMs uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, number := range o.dirtyOrder {
		o.initialMixes[number] = true
	}
	o.isSnapshotDone, o.unknownMixes, o.lostMixes, o.receiptRetentionMs = true, unknownMixes, lostMixes, receiptRetentionMs
	sendSignal(o.hasContent)
}

// expectReply holds back the events of mix until the matching addReply.
func (o *outbox) expectReply(mix uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unansweredCounts[mix]++
}

func (o *outbox) addReply(mix uint64, reply *apiv1.Reply) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.unansweredCounts[mix]--; o.unansweredCounts[mix] == 0 {
		delete(o.unansweredCounts, mix)
	}
	o.replies = append(o.replies, reply)
	sendSignal(o.hasContent)
}

func (o *outbox) isFull() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.replies) >= maxQueuedReplyCount
}

// isDrained reports whether the snapshot and the replies to all requests so far have been taken.
func (o *outbox) isDrained() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isSynchronized && len(o.replies) == 0 && len(o.unansweredCounts) == 0
}

// takeResponse moves all replies and the oldest events into one message, and reports whether that has any content.
func (o *outbox) takeResponse() (*apiv1.SessionResponse, bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	response := &apiv1.SessionResponse{Replies: o.replies}
	o.replies = nil
	sendSignal(o.hasCapacity)
	for len(o.progressOrder) > 0 && o.progressLimiter.Allow() {
		o.promoteEvent(0)
	}
	remainingBytes := o.eventLimitBytes
	o.dirtyOrder = slices.DeleteFunc(o.dirtyOrder, func(number uint64) bool {
		if remainingBytes <= 0 || o.unansweredCounts[number] > 0 {
			return false
		}
		event := o.takeEvent(number, o.dirtyMixes[number])
		response.Events, remainingBytes = append(response.Events, event), remainingBytes-event.SizeVT()
		return true
	})
	if remainingBytes <= 0 {
		o.eventLimitBytes = min(2*o.eventLimitBytes, maxEventLimitBytes)
		sendSignal(o.hasContent)
	}
	if o.isSnapshotDone && len(o.initialMixes) == 0 {
		response.IsSynchronized, response.UnknownMixes, response.LostMixes = true, o.unknownMixes, o.lostMixes
		if len(o.unknownMixes) > 0 {
			response.ReceiptRetentionMs = o.receiptRetentionMs
		}
		o.isSnapshotDone, o.isSynchronized, o.unknownMixes = false, true, nil
	}
	return response, len(response.Replies) > 0 || len(response.Events) > 0 || response.IsSynchronized
}

func (o *outbox) takeEvent(number uint64, dirty *dirtyMix) *apiv1.MixEvent {
	event := &apiv1.MixEvent{
		Mix: number, Status: dirty.mix.GetStatus(), Versions: dirty.versions, AreVersionsDeferred: dirty.areVersionsDeferred,
	}
	if !o.announcedMixes[number] {
		event.Spec = dirty.mix.GetSpec()
		o.announcedMixes[number] = true
	}
	if event.GetStatus().GetState().IsFinal() {
		delete(o.announcedMixes, number)
		o.endedCount--
	}
	o.versionBytes -= dirty.versionBytes
	delete(o.dirtyMixes, number)
	delete(o.initialMixes, number)
	return event
}
