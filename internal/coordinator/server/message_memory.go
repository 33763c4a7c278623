package server

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// A decoded message takes up to 64 times its encoded size, because an empty entry has 2 bytes. So the encoded bytes are bounded,
// before they are decoded and for as long as the message is in use.
const (
	// maxDecodedBytesPerStudio is the encoded size of a studio's messages in use, which take at most 32 MiB.
	maxDecodedBytesPerStudio = 2 * apiv1.MaxRequestBytes
	// maxUncountedMessageBytes exempts heartbeats and most commands. maxCallCount bounds them to 64 MiB per studio.
	maxUncountedMessageBytes = 2 << 10
)

// messageReservation is the share of one message in its studio's semaphore. It is nil for an uncounted message.
type messageReservation struct {
	pool      *semaphore.Weighted
	sizeBytes int64
	userCount atomic.Int32
}

// reserveMessage waits only for the same studio's messages. The caller must have read the whole message, so that a
// reservation never depends on the connection's flow control.
func (s *studio) reserveMessage(ctx context.Context, sizeBytes int) (*messageReservation, error) {
	if sizeBytes <= maxUncountedMessageBytes {
		return nil, nil //nolint:nilnil // The methods accept nil.
	}
	if !s.decodedBytes.TryAcquire(int64(sizeBytes)) { // It succeeds after ctx has ended, when an upload still drains its chunks.
		if err := s.decodedBytes.Acquire(ctx, int64(sizeBytes)); err != nil {
			return nil, err
		}
	}
	reservation := &messageReservation{pool: s.decodedBytes, sizeBytes: int64(sizeBytes)}
	reservation.addUser()
	return reservation, nil
}

func (r *messageReservation) addUser() {
	if r != nil {
		r.userCount.Add(1)
	}
}

func (r *messageReservation) removeUser() {
	if r != nil && r.userCount.Add(-1) == 0 {
		r.pool.Release(r.sizeBytes)
	}
}

// streamMemory holds the reservation of a stream's current message. Only the stream's reader uses it.
type streamMemory struct {
	ctx     context.Context
	studio  *studio
	current *messageReservation
}

func (m *streamMemory) reserveMessage(sizeBytes int) (err error) {
	m.current, err = m.studio.reserveMessage(m.ctx, sizeBytes)
	return err
}

func (m *streamMemory) releaseMessage() {
	m.current.removeUser()
	m.current = nil
}

// retainMessage keeps the current message counted until release is called.
func (m *streamMemory) retainMessage() (release func()) {
	m.current.addUser()
	return m.current.removeUser
}
