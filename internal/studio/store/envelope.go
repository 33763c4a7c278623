package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"iter"
)

const (
	envelopeMagic       = "\xf5SKM"
	envelopeHeaderBytes = 20
)

var (
	errDamagedEnvelope = errors.New("the checksum of a record does not match")
	castagnoli         = crc32.MakeTable(crc32.Castagnoli)
)

// envelope makes a record recognizable in the raw bytes of a database that Pebble can no longer read. Numbers are little-endian.
//
//	| magic: 4 bytes | sequence: 8 | key size: 4 | value size: 4 | key | value | CRC-32C of all earlier bytes: 4 |
type envelope struct {
	// sequence orders the values of one key.
	sequence   uint64
	key, value []byte
}

func encodeEnvelope(record envelope) []byte {
	encoded := make([]byte, 0, envelopeHeaderBytes+len(record.key)+len(record.value)+crc32.Size)
	encoded = binary.LittleEndian.AppendUint64(append(encoded, envelopeMagic...), record.sequence)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(record.key)))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(record.value)))
	encoded = append(append(encoded, record.key...), record.value...)
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

// decodeEnvelope decodes the envelope at the start of data, to which its result refers.
func decodeEnvelope(data []byte) (record envelope, sizeBytes int, err error) {
	if len(data) < envelopeHeaderBytes {
		return envelope{}, 0, errDamagedEnvelope
	}
	keyEnd := envelopeHeaderBytes + uint64(binary.LittleEndian.Uint32(data[12:]))
	end := keyEnd + uint64(binary.LittleEndian.Uint32(data[16:]))
	if keyEnd == envelopeHeaderBytes || end+crc32.Size > uint64(len(data)) ||
		crc32.Checksum(data[:end], castagnoli) != binary.LittleEndian.Uint32(data[end:]) {
		return envelope{}, 0, errDamagedEnvelope
	}
	record = envelope{
		sequence: binary.LittleEndian.Uint64(data[4:]),
		key:      data[envelopeHeaderBytes:keyEnd],
		value:    data[keyEnd:end],
	}
	return record, int(end) + crc32.Size, nil
}

// findEnvelopes yields the intact envelopes in data. It skips the inside of each, whose value may come from another studio.
func findEnvelopes(data []byte) iter.Seq[envelope] {
	return func(yield func(envelope) bool) {
		for {
			offset := bytes.Index(data, []byte(envelopeMagic))
			if offset < 0 {
				return
			}
			record, sizeBytes, err := decodeEnvelope(data[offset:])
			if err == nil && !yield(record) {
				return
			}
			data = data[offset+max(1, sizeBytes):]
		}
	}
}
