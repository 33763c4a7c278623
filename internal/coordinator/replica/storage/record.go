package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A log segment is a sequence of groups. A group is one atomic write: any number of records, then a marker record,
// then an fsync. Every record starts with this little-endian header:
//
//	 0 salt         uint64  random per segment, so that no payload can imitate a header
//	 8 groupOffset  uint64  where the record's group starts; all earlier bytes were durable when it was written
//	16 term         uint64  of an entry
//	24 index        uint64  of an entry
//	32 payloadBytes uint32
//	36 kind         uint16
//	38 entryType    uint16  raftpb.EntryType
//	40 payloadCRC   uint32  CRC-32C
//	44 headerCRC    uint32  CRC-32C of bytes 0 to 43
const recordHeaderBytes = 48

type recordKind uint16

const (
	// kindSegment is the first record of a segment. Its payload is a segmentHeader.
	kindSegment recordKind = iota + 1
	// kindEntry replaces the entry at its index and drops all later ones.
	kindEntry
	// kindReset drops all entries, because a snapshot replaces them.
	kindReset
	// kindMarker commits its group. Its payload is a logState, and then the protocol.Seal in JSON if there is one.
	kindMarker
	// kindValue holds a value of the store. A replay ignores it.
	kindValue
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	salt, groupOffset, term, index uint64
	kind                           recordKind
	entryType                      uint16
	payload                        []byte
}

func (r record) getSizeBytes() int64 { return recordHeaderBytes + int64(len(r.payload)) }

func (r record) appendHeader(buffer []byte) []byte {
	start := len(buffer)
	for _, field := range [...]uint64{r.salt, r.groupOffset, r.term, r.index} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(r.payload)))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(r.kind))
	buffer = binary.LittleEndian.AppendUint16(buffer, r.entryType)
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(r.payload, crcTable))
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], crcTable))
}

func getPayloadChecksum(header []byte) uint32 { return binary.LittleEndian.Uint32(header[40:]) }

func hasValidHeader(data []byte) bool {
	return len(data) >= recordHeaderBytes && crc32.Checksum(data[:44], crcTable) == binary.LittleEndian.Uint32(data[44:])
}

// parseRecord parses the record at the start of data and verifies its checksums. The payload aliases data.
func parseRecord(data []byte) (record, bool) {
	if !hasValidHeader(data) {
		return record{}, false
	}
	end := recordHeaderBytes + int64(binary.LittleEndian.Uint32(data[32:]))
	if end > int64(len(data)) || crc32.Checksum(data[recordHeaderBytes:end], crcTable) != getPayloadChecksum(data) {
		return record{}, false
	}
	return record{
		salt:        binary.LittleEndian.Uint64(data),
		groupOffset: binary.LittleEndian.Uint64(data[8:]),
		term:        binary.LittleEndian.Uint64(data[16:]),
		index:       binary.LittleEndian.Uint64(data[24:]),
		kind:        recordKind(binary.LittleEndian.Uint16(data[36:])),
		entryType:   binary.LittleEndian.Uint16(data[38:]),
		payload:     data[recordHeaderBytes:end:end],
	}, true
}

// hasLaterGroup reports whether a group starts after the one at groupOffset. If so, the group at groupOffset was
// once durable, and damage to it is corruption and not an interrupted write.
func hasLaterGroup(segment []byte, salt uint64, groupOffset int64) bool {
	pattern := binary.LittleEndian.AppendUint64(nil, salt)
	for rest := segment[groupOffset:]; ; rest = rest[1:] {
		i := bytes.Index(rest, pattern)
		if i < 0 {
			return false
		}
		if rest = rest[i:]; hasValidHeader(rest) && binary.LittleEndian.Uint64(rest[8:]) > uint64(groupOffset) {
			return true
		}
	}
}

// encodeFixed encodes a struct of fixed-size integers, which cannot fail.
func encodeFixed(value any) []byte {
	data, err := binary.Append(nil, binary.LittleEndian, value)
	if err != nil {
		panic(err)
	}
	return data
}
