package rpc

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
	"time"
)

const (
	// windowUpdateBytes is the size of an HTTP/2 WINDOW_UPDATE frame: windowUpdatePrefix, a stream ID and an increment.
	windowUpdateBytes = 13
	// maxHoldDelay is the longest time that a window update waits for another frame.
	maxHoldDelay = time.Second
	// maxHeldBytes bounds the held records, whatever their increments.
	maxHeldBytes = 512
)

// windowUpdatePrefix holds the length, the type and the flags.
var windowUpdatePrefix = []byte{0, 0, 4, 8, 0}

// Socket is a TLS connection for HTTP/2 that makes few system calls, each of which also wakes the peer. The records of
// one Write leave together. Window updates, which net/http sends for every 4 KiB that is read, wait for the next other
// frame while the peer has at least half of its window.
type Socket struct {
	net.Conn
	secured *tls.Conn
	records *recordWriter
	// maxHeldCreditBytes bounds the sum of the held increments.
	maxHeldCreditBytes int

	mutex           sync.Mutex // is held during Write, and guards the fields below
	heldCreditBytes int
	holdTimer       *time.Timer
}

// NewSocket secures socket with secure, which is tls.Client or tls.Server. windowBytes is this end's smallest receive window.
func NewSocket(socket net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, windowBytes int) *Socket {
	records := &recordWriter{Conn: socket}
	secured := secure(records, config)
	created := &Socket{Conn: secured, secured: secured, records: records, maxHeldCreditBytes: windowBytes / 2}
	created.holdTimer = time.AfterFunc(maxHoldDelay, func() { _, _ = created.Write(nil) })
	created.holdTimer.Stop()
	return created
}

// GetTLS returns the TLS connection, whose handshake must be complete before the first Write.
func (s *Socket) GetTLS() *tls.Conn { return s.secured }

func (s *Socket) Write(frames []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasHolding, creditBytes := s.heldCreditBytes > 0, sumWindowUpdates(frames)
	s.records.startBatch()
	count, err := s.secured.Write(frames)
	s.heldCreditBytes += creditBytes
	isHeld, flushErr := s.records.finishBatch(creditBytes > 0 && s.heldCreditBytes < s.maxHeldCreditBytes)
	switch {
	case !isHeld:
		s.heldCreditBytes = 0
		s.holdTimer.Stop()
	case !wasHolding:
		s.holdTimer.Reset(maxHoldDelay)
	}
	if flushErr != nil {
		return 0, flushErr
	}
	return count, err
}

// Close sends the closing alert unless a Write is blocked.
func (s *Socket) Close() error {
	if !s.mutex.TryLock() {
		return s.records.Close()
	}
	defer s.mutex.Unlock()
	s.holdTimer.Stop()
	return s.secured.Close()
}

// sumWindowUpdates returns 0 unless frames holds only window updates. Other bytes that look the same are merely delayed.
func sumWindowUpdates(frames []byte) (creditBytes int) {
	for ; len(frames) > 0; frames = frames[windowUpdateBytes:] {
		if len(frames) < windowUpdateBytes || !bytes.HasPrefix(frames, windowUpdatePrefix) {
			return 0
		}
		creditBytes += int(binary.BigEndian.Uint32(frames[windowUpdateBytes-4:]))
	}
	return creditBytes
}

// recordWriter lies below TLS. Outside a batch it writes through, as handshakes and alerts require.
type recordWriter struct {
	net.Conn

	mutex sync.Mutex // guards the fields below
	// batch is set between startBatch and finishBatch. held precedes the next batch.
	batch *[]byte
	held  []byte
	// err is permanent, because TLS cannot continue after a partial write.
	err error
}

func (w *recordWriter) startBatch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch = acquireBuffer(0)
	*w.batch, w.held = append(*w.batch, w.held...), w.held[:0]
}

func (w *recordWriter) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.batch != nil {
		*w.batch = append(*w.batch, record...)
		return len(record), nil
	}
	records := append(w.held, record...) //nolint:gocritic // held is dropped.
	w.held = nil
	if err := w.writeRecords(records); err != nil {
		return 0, err
	}
	return len(record), nil
}

func (w *recordWriter) finishBatch(canHold bool) (isHeld bool, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	batch := w.batch
	defer releaseBuffer(batch)
	if w.batch = nil; canHold && len(*batch) <= maxHeldBytes {
		w.held = append(w.held, *batch...)
		return true, w.err
	}
	return false, w.writeRecords(*batch)
}

func (w *recordWriter) writeRecords(records []byte) error {
	if w.err == nil && len(records) > 0 {
		_, w.err = w.Conn.Write(records)
	}
	return w.err
}
