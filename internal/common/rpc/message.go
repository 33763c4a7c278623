package rpc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"connectrpc.com/connect"
)

const (
	// StreamContentType is that of a Connect stream of binary messages.
	StreamContentType = "application/connect+proto"
	// readAheadBytes holds a small message, so that it takes one Read together with its prefix. After a shorter
	// Read of a large message, net/http leaves the window update to the connection's reader, which a congested uplink then blocks.
	readAheadBytes = 4 << 10
	// maxPooledBytes keeps rare, large buffers out of the pool.
	maxPooledBytes = 1 << 20
)

// errFlagged reports an envelope that is compressed or ends the stream.
var errFlagged = errors.New("an envelope has flags, expected an uncompressed message")

// Message has the generated methods that encode without reflection.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// bufferPool is shared by all connections, which hold a buffer only while they use it. So the buffers stay in the CPU's cache.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer(sizeBytes int) *[]byte {
	buffer := bufferPool.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], sizeBytes)[:sizeBytes]
	return buffer
}

func releaseBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBytes {
		bufferPool.Put(buffer)
	}
}

// encodeEnvelope fills envelope, which has prefixBytes plus the size of message.
func encodeEnvelope(envelope []byte, message Message) error {
	envelope[0] = 0
	binary.BigEndian.PutUint32(envelope[1:], uint32(len(envelope)-prefixBytes))
	_, err := message.MarshalToSizedBufferVT(envelope[prefixBytes:])
	return err
}

// WriteMessage writes the envelope of message in one call, which HTTP/2 sends as one frame.
func WriteMessage(writer io.Writer, message Message) error {
	envelope := acquireBuffer(prefixBytes + message.SizeVT())
	defer releaseBuffer(envelope)
	err := encodeEnvelope(*envelope, message)
	if err == nil {
		_, err = writer.Write(*envelope)
	}
	return err
}

// MessageReader reads the envelopes of a Connect stream. Unlike the Connect library, it holds no buffer while it waits.
type MessageReader struct {
	source          *bufio.Reader
	maxMessageBytes int
	// prefix and prefixErr are the results of peekPrefix.
	prefix    []byte
	prefixErr error
}

// NewMessageReader returns a reader that refuses a message above maxMessageBytes at its prefix.
func NewMessageReader(body io.Reader, maxMessageBytes int) *MessageReader {
	return &MessageReader{source: bufio.NewReaderSize(body, readAheadBytes), maxMessageBytes: maxMessageBytes}
}

// PeekMessageSize waits for the next prefix, and returns the size of the buffer that ReadMessage will take. That is 0 if it will fail first.
func (r *MessageReader) PeekMessageSize() (sizeBytes int) {
	if prefix, err := r.peekPrefix(); err == nil {
		sizeBytes, _ = decodeSize(prefix, r.maxMessageBytes)
	}
	return sizeBytes
}

// peekPrefix repeats its first error, which bufio.Reader reports only once.
func (r *MessageReader) peekPrefix() ([]byte, error) {
	if r.prefixErr == nil {
		r.prefix, r.prefixErr = r.source.Peek(prefixBytes)
	}
	return r.prefix, r.prefixErr
}

// ReadMessage returns the result of visit, whose argument is valid only during the call. Otherwise it returns io.EOF
// after the last message, or a Connect error.
func (r *MessageReader) ReadMessage(visit func(encoded []byte) error) error {
	prefix, err := r.peekPrefix()
	switch {
	case len(prefix) == 0 && errors.Is(err, io.EOF):
		return io.EOF
	case err != nil:
		return newReadError(err)
	case prefix[0] != 0:
		return connect.NewError(connect.CodeInvalidArgument, errFlagged)
	}
	sizeBytes, err := decodeSize(prefix, r.maxMessageBytes)
	if err != nil {
		return err
	}
	envelope := acquireBuffer(prefixBytes + sizeBytes)
	defer releaseBuffer(envelope)
	if _, err := io.ReadFull(r.source, *envelope); err != nil {
		return newReadError(err)
	}
	return visit((*envelope)[prefixBytes:])
}

func newReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("the stream ends inside a message"))
	}
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("read a message: %w", err))
}
