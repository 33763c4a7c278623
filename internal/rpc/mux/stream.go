package mux

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/net/http2/hpack"
)

var (
	errReset  = errors.New("the peer has reset the stream")
	errClosed = errors.New("the stream is closed")
)

// bufferPool is shared by all connections, which hold a buffer only while it has data.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer(sizeBytes int) *[]byte {
	buffer := bufferPool.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], sizeBytes)[:sizeBytes]
	return buffer
}

// stream is one call. It is the io.ReadCloser of the body that it receives.
type stream struct {
	connection        *connection
	id                uint32
	inbound, outbound *window
	// onClose is called once, under the connection's mutex.
	onClose    func()
	unsentHead http.Header

	// receivedHead is that of a response.
	receivedHead http.Header
	// unread is nil unless it has bytes after readOffset.
	unread     *[]byte
	readOffset int
	// readErr follows the unread bytes, and closeErr is set once the connection has forgotten the stream.
	readErr, closeErr error
	isReadable        sync.Cond
}

func (c *connection) addStreamLocked(id uint32, onClose func()) *stream {
	added := &stream{
		connection: c, id: id, onClose: onClose, isReadable: sync.Cond{L: &c.mutex},
		inbound: c.newWindow(id, ResponseWindowBytes), outbound: c.requestWindow,
	}
	if c.requestWindow.isInbound {
		added.inbound, added.outbound = added.outbound, added.inbound
	}
	c.streams[id], c.wasUsed = added, true
	return added
}

func (s *stream) isClient() bool { return s.outbound == s.connection.requestWindow }

// receiveLocked takes ownership of part.
func (s *stream) receiveLocked(part *[]byte, isEnd bool) error {
	if s.inbound.remainingBytes -= len(*part); s.inbound.remainingBytes < 0 {
		return fmt.Errorf("stream %d exceeds its window by %d bytes", s.id, -s.inbound.remainingBytes)
	}
	switch {
	case s.readErr != nil || len(*part) == 0:
		s.inbound.consumeLocked(len(*part))
		bufferPool.Put(part)
	case s.unread == nil:
		s.unread = part
	default:
		if 2*s.readOffset >= len(*s.unread) {
			*s.unread, s.readOffset = append((*s.unread)[:0], (*s.unread)[s.readOffset:]...), 0
		}
		*s.unread = append(*s.unread, *part...)
		bufferPool.Put(part)
	}
	if s.isReadable.Broadcast(); isEnd {
		if s.readErr = cmp.Or(s.readErr, io.EOF); s.isClient() {
			s.closeLocked(errClosed)
		}
	}
	return nil
}

func (s *stream) Read(target []byte) (int, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for s.unread == nil {
		if s.readErr != nil {
			return 0, s.readErr
		}
		s.isReadable.Wait()
	}
	count := copy(target, (*s.unread)[s.readOffset:])
	s.skipBytesLocked(count)
	return count, nil
}

func (s *stream) skipBytesLocked(count int) {
	if s.readOffset += count; s.readOffset == len(*s.unread) {
		bufferPool.Put(s.unread)
		s.unread, s.readOffset = nil, 0
	}
	if s.closeErr == nil || !s.isClient() {
		s.inbound.consumeLocked(count)
	}
}

// Close discards the rest of the received body. On a client it aborts the call.
func (s *stream) Close() error {
	s.stopReading(errClosed)
	return nil
}

func (s *stream) stopReading(err error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.isClient() {
		s.resetLocked(err)
	}
	if s.readErr = err; s.unread != nil {
		s.skipBytesLocked(len(*s.unread) - s.readOffset)
	}
	s.isReadable.Broadcast()
}

// resetStream aborts the call, unless it is already complete.
func (s *stream) resetStream(err error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.resetLocked(err)
}

func (s *stream) resetLocked(err error) {
	if s.closeErr == nil {
		s.closeLocked(err)
		s.connection.queueControlFrameLocked(frameReset, s.id, 0)
	}
}

// closeLocked fails the writes at once, and the reads after the bytes that have arrived.
func (s *stream) closeLocked(err error) {
	if s.closeErr == nil {
		s.closeErr, s.readErr = err, cmp.Or(s.readErr, err)
		delete(s.connection.streams, s.id)
		s.onClose()
		s.isReadable.Broadcast()
		s.outbound.hasChanged.Broadcast()
	}
}

// writeData writes at least one frame. Only one goroutine may call it.
func (s *stream) writeData(data []byte, isEnd bool) error {
	frameBytes := maxFrameBytes
	if s.isClient() {
		frameBytes = maxRequestFrameBytes
	}
	for {
		count := s.acquireCredit(min(len(data), frameBytes))
		if err := s.writeFrame(data[:count], isEnd && count == len(data)); err != nil || count == len(data) {
			return err
		}
		data = data[count:]
	}
}

// acquireCredit returns 0 only if maxBytes is 0 or the stream is closed.
func (s *stream) acquireCredit(maxBytes int) int {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for maxBytes > 0 && s.outbound.remainingBytes <= 0 && s.closeErr == nil {
		s.outbound.hasChanged.Wait()
	}
	count := min(maxBytes, max(s.outbound.remainingBytes, 0))
	s.outbound.remainingBytes -= count
	return count
}

// writeFrame also writes the stream's head and its credit, in the same system call.
func (s *stream) writeFrame(data []byte, isEnd bool) error {
	c := s.connection
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	frames := acquireBuffer(0)
	defer bufferPool.Put(frames)
	c.mutex.Lock()
	err := s.closeErr
	if err != nil {
		s.outbound.addCreditLocked(len(data))
	} else if s.inbound.consumedBytes >= minCreditBytes {
		*frames = appendFrameHeader(*frames, frameCredit, s.inbound.id, s.inbound.takeCreditLocked())
	}
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	if s.unsentHead != nil {
		*frames, s.unsentHead = c.appendHead(*frames, s.id, s.unsentHead), nil
	}
	kind := frameData
	if isEnd {
		kind = frameEnd
	}
	*frames = append(appendFrameHeader(*frames, kind, s.id, len(data)), data...)
	return c.writeFrames(*frames)
}

// appendHead requires writeMutex.
func (c *connection) appendHead(frames []byte, id uint32, head http.Header) []byte {
	c.encodedHead.Reset()
	for name, values := range head {
		for _, value := range values {
			// These two differ between calls, and would evict the other fields from the table.
			isUnique := name == "Connect-Timeout-Ms" || name == "Content-Length"
			_ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: isUnique}) // A bytes.Buffer cannot fail.
		}
	}
	return append(appendFrameHeader(frames, frameHead, id, c.encodedHead.Len()), c.encodedHead.Bytes()...)
}
