package transport

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// A frame is a kind byte followed by fields, each with a little-endian uint32 length:
//
//	frameKeepalive
//	frameControl | protocol.Message as JSON
//	frameRaft    | cluster ID | raftpb.Message without entry data | the data of each entry
//	frameNote    | protocol.Message.Note
//
// Entry data stays out of the protobuf so that neither side copies it.
const (
	frameKeepalive byte = iota
	frameControl
	frameRaft
	frameNote
)

const (
	maxMetadataBytes = 8 << 20
	// MaxPayloadBytes bounds the entry data of one message.
	MaxPayloadBytes = 65 << 20
)

// writeField relies on the writer to keep its first error.
func writeField(writer *bufio.Writer, field []byte) {
	_, _ = writer.Write(binary.LittleEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(field))))
	_, _ = writer.Write(field)
}

// writeFrame buffers message. An error of the connection surfaces at the next flush.
func writeFrame(writer *bufio.Writer, message protocol.Message) error {
	if message.Note != nil {
		_ = writer.WriteByte(frameNote)
		writeField(writer, message.Note)
		return nil
	}
	if message.Raft == nil {
		data, err := json.Marshal(message)
		if err != nil {
			return err
		}
		_ = writer.WriteByte(frameControl)
		writeField(writer, data)
		return nil
	}
	source := message.Raft
	metadata := protocol.CopyHeader(source)
	for _, entry := range source.GetEntries() {
		metadata.Entries = append(metadata.Entries, &raftpb.Entry{Term: entry.Term, Index: entry.Index, Type: entry.Type})
	}
	data, err := proto.Marshal(metadata)
	if err != nil {
		return err
	}
	_ = writer.WriteByte(frameRaft)
	writeField(writer, []byte(message.ClusterID))
	writeField(writer, data)
	for _, entry := range source.GetEntries() {
		writeField(writer, entry.GetData())
	}
	return nil
}

func readField(reader *bufio.Reader, maxBytes int) ([]byte, error) {
	prefix, err := reader.Peek(4)
	if err != nil {
		return nil, err
	}
	sizeBytes := binary.LittleEndian.Uint32(prefix)
	if uint64(sizeBytes) > uint64(maxBytes) {
		return nil, fmt.Errorf("frame field has %d bytes, the limit is %d", sizeBytes, maxBytes)
	}
	_, _ = reader.Discard(len(prefix))
	field := make([]byte, sizeBytes)
	_, err = io.ReadFull(reader, field)
	return field, err
}

// readFrame returns the next message, skipping keepalives. From and To are left empty.
func readFrame(reader *bufio.Reader) (message protocol.Message, err error) {
	kind := frameKeepalive
	for kind == frameKeepalive && err == nil {
		kind, err = reader.ReadByte()
	}
	if err != nil {
		return message, err
	}
	if kind != frameControl && kind != frameRaft && kind != frameNote {
		return message, fmt.Errorf("unknown frame kind %d", kind)
	}
	field, err := readField(reader, maxMetadataBytes)
	if err != nil {
		return message, err
	}
	if kind == frameNote {
		return protocol.Message{Note: field}, nil
	}
	if kind == frameControl {
		err = json.Unmarshal(field, &message)
		return message, err
	}
	message.ClusterID, message.Raft = string(field), &raftpb.Message{}
	if field, err = readField(reader, maxMetadataBytes); err != nil {
		return message, err
	}
	if err := proto.Unmarshal(field, message.Raft); err != nil {
		return message, err
	}
	remainingBytes := MaxPayloadBytes
	for _, entry := range message.Raft.GetEntries() {
		if entry.Data, err = readField(reader, remainingBytes); err != nil {
			return message, err
		}
		remainingBytes -= len(entry.Data)
	}
	return message, nil
}

func countPayloadBytes(message protocol.Message) int {
	sizeBytes := len(message.Note)
	for _, entry := range message.Raft.GetEntries() {
		sizeBytes += len(entry.GetData())
	}
	return sizeBytes
}
