package server

// This file bounds the memory of requests, from their first byte for as long as they are in use. journal/costly-requests.md compares the designs.

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

const (
	// maxDecodedBytesPerStudio is the encoded size of a studio's large messages that are decoded at once. Its others wait.
	maxDecodedBytesPerStudio = 2 * apiv1.MaxRequestBytes
	// maxUnqueuedMessageBytes exempts heartbeats and most commands from that wait.
	maxUnqueuedMessageBytes = 2 << 10
	// guaranteedMessageBytes of memory hold any valid binary request, so that no studio depends on the others.
	guaranteedMessageBytes = 4 << 20
	// A studio's messages take any more memory from maxSharedMessageBytes, up to maxMessageBytesPerStudio in all.
	maxSharedMessageBytes, maxMessageBytesPerStudio = 128 << 20, 48 << 20
)

// messageAccount counts the memory of one studio's messages.
type messageAccount struct {
	mutex     sync.Mutex // guards usedBytes
	usedBytes int64
}

// addBytes returns false, and changes nothing, if a positive changeBytes would exceed a limit.
func (a *messageAccount) addBytes(shared *semaphore.Weighted, changeBytes int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	usedBytes := a.usedBytes + changeBytes
	sharedBytes := max(usedBytes, guaranteedMessageBytes) - max(a.usedBytes, guaranteedMessageBytes)
	if sharedBytes < 0 {
		shared.Release(-sharedBytes)
	} else if sharedBytes > 0 && (usedBytes > maxMessageBytesPerStudio || !shared.TryAcquire(sharedBytes)) {
		return false
	}
	a.usedBytes = usedBytes
	return true
}

// messageReservation is what one message holds until its last user is removed.
type messageReservation struct {
	studio *studio
	shared *semaphore.Weighted
	// memoryBytes is counted in the studio's messageAccount, and queuedBytes in its decodedBytes.
	memoryBytes, queuedBytes int64
	userCount                atomic.Int32
}

func (r *messageReservation) removeUser() {
	if r.userCount.Add(-1) == 0 {
		if r.studio.messageAccount.addBytes(r.shared, -r.memoryBytes); r.queuedBytes > 0 {
			r.studio.decodedBytes.Release(r.queuedBytes)
		}
	}
}

// callMemory holds the reservation of a call's current message. Only the call's reader uses it.
type callMemory struct {
	ctx     context.Context
	studio  *studio
	shared  *semaphore.Weighted
	current *messageReservation
}

// reserveBytes refuses instead of waiting, because a client decides for how long its messages hold memory.
func (m *callMemory) reserveBytes(sizeBytes int) error {
	if !m.studio.messageAccount.addBytes(m.shared, int64(sizeBytes)) {
		return rpc.EncodeRefusal(newOverloadRefusal("the requests of studio %q take over %d bytes of memory, and the node has no more for them",
			m.studio.id, guaranteedMessageBytes))
	}
	if m.current == nil {
		m.current = &messageReservation{studio: m.studio, shared: m.shared}
		m.current.userCount.Add(1)
	}
	m.current.memoryBytes += int64(sizeBytes)
	return nil
}

// reserveDecoding waits only for the same studio's messages. The caller must have read the whole message, so that no wait
// depends on the connection's flow control.
func (m *callMemory) reserveDecoding(encodedBytes, decodedBytes int) error {
	if encodedBytes <= maxUnqueuedMessageBytes {
		return m.reserveBytes(decodedBytes)
	}
	queuedBytes := int64(encodedBytes)
	if !m.studio.decodedBytes.TryAcquire(queuedBytes) { // It succeeds after ctx has ended, when an upload still drains its chunks.
		if err := m.studio.decodedBytes.Acquire(m.ctx, queuedBytes); err != nil {
			return err
		}
	}
	if err := m.reserveBytes(decodedBytes); err != nil {
		m.studio.decodedBytes.Release(queuedBytes)
		return err
	}
	m.current.queuedBytes += queuedBytes
	return nil
}

func (m *callMemory) releaseMessage() {
	if m.current != nil {
		m.current.removeUser()
		m.current = nil
	}
}

// retainMessage follows reserveDecoding, and keeps the current message counted until release is called.
func (m *callMemory) retainMessage() (release func()) {
	m.current.userCount.Add(1)
	return m.current.removeUser
}

// countedBody reserves memory for the bytes that its reader buffers.
type countedBody struct {
	io.ReadCloser
	memory *callMemory
	// err is the refusal that has ended the body, or nil.
	err error
}

func (b *countedBody) Read(buffer []byte) (int, error) {
	const bufferGrowthFactor = 2
	if b.err != nil {
		return 0, b.err
	}
	count, err := b.ReadCloser.Read(buffer)
	if b.err = b.memory.reserveBytes(bufferGrowthFactor * count); b.err != nil {
		return 0, b.err
	}
	return count, err
}
