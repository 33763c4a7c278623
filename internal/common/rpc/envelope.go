package rpc

import (
	"encoding/binary"
	"io"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// prefixBytes is the size of an envelope's prefix: one byte of flags and the big-endian size of the message.
const prefixBytes = 5

func decodeSize(prefix []byte, maxMessageBytes int) (int, error) {
	sizeBytes := binary.BigEndian.Uint32(prefix[1:])
	if int64(sizeBytes) > int64(maxMessageBytes) {
		return 0, EncodeRefusal(apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST,
			"a message has %d bytes, expected at most %d; send smaller batches or chunks", sizeBytes, maxMessageBytes))
	}
	return int(sizeBytes), nil
}

type envelopeReader struct {
	io.ReadCloser
	maxMessageBytes int
	admitMessage    func(sizeBytes int) error
	// These describe the current message.
	sizeBytes, remainingBytes int
}

// NewEnvelopeReader wraps the body of a streaming request that the Connect library reads. A message above
// maxMessageBytes is refused at its prefix, where the library would first read up to 4 GiB. admitMessage is called
// before the library gets the last byte of a nonempty message.
func NewEnvelopeReader(body io.ReadCloser, maxMessageBytes int, admitMessage func(sizeBytes int) error) io.ReadCloser {
	return &envelopeReader{ReadCloser: body, maxMessageBytes: maxMessageBytes, admitMessage: admitMessage}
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
		if r.sizeBytes, err = decodeSize(buffer, r.maxMessageBytes); err != nil {
			return 0, err
		}
		r.remainingBytes = r.sizeBytes
	}
	limit := min(len(buffer)-offset, r.remainingBytes)
	if limit == 0 {
		return offset, nil
	}
	count, err := r.ReadCloser.Read(buffer[offset : offset+limit])
	if r.remainingBytes -= count; r.remainingBytes == 0 {
		if err := r.admitMessage(r.sizeBytes); err != nil {
			return 0, err
		}
	}
	return offset + count, err
}
