package rpc

import (
	"encoding/binary"
	"io"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// prefixBytes is the size of an envelope's prefix: one byte of flags and the big-endian size of the message.
const prefixBytes = 5

type envelopeReader struct {
	io.ReadCloser
	maxMessageBytes int64
	remainingBytes  int64 // of the current message
}

// NewEnvelopeReader wraps the body of a streaming request, and changes two behaviors of the Connect library.
// A message above maxMessageBytes is refused at its prefix, where the library would first read up to 4 GiB.
// One Read returns a prefix together with its message, where the library's two writes would become two HTTP/2 frames
// in two TLS records.
func NewEnvelopeReader(body io.ReadCloser, maxMessageBytes int) io.ReadCloser {
	return &envelopeReader{ReadCloser: body, maxMessageBytes: int64(maxMessageBytes)}
}

func (r *envelopeReader) Read(buffer []byte) (int, error) {
	offset := 0
	if r.remainingBytes == 0 {
		if len(buffer) < prefixBytes {
			return 0, io.ErrShortBuffer
		}
		var err error
		if offset, err = io.ReadFull(r.ReadCloser, buffer[:prefixBytes]); err != nil {
			return offset, err
		}
		sizeBytes := int64(binary.BigEndian.Uint32(buffer[1:]))
		if sizeBytes > r.maxMessageBytes {
			return 0, EncodeRefusal(apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST,
				"a message has %d bytes, expected at most %d; send smaller batches or chunks", sizeBytes, r.maxMessageBytes))
		}
		r.remainingBytes = sizeBytes
	}
	limit := min(int64(len(buffer)-offset), r.remainingBytes)
	if limit == 0 {
		return offset, nil
	}
	count, err := r.ReadCloser.Read(buffer[offset : offset+int(limit)])
	r.remainingBytes -= int64(count)
	return offset + count, err
}
