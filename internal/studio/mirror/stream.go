package mirror

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/mirror/mirrorpb"
)

const (
	// Path is where the agent serves its Source.
	Path            = "/mirror/stream"
	protocolVersion = 1
	// maxMessageBytes exceeds the tables of a home, which the first copy sends in one atomic message.
	maxMessageBytes = 1 << 30
	// progressBytes is the largest write whose progress is not recorded before its end.
	progressBytes = 64 << 10
)

// Pin gives a home's pinned generation. *pki.Credentials implements it.
type Pin interface {
	GetPinnedEpoch() (restoreSequence, epoch uint64)
}

// stream carries size-delimited messages, and records when it has last transferred a byte.
type stream struct {
	input    io.Reader
	output   io.Writer
	flush    func() error
	pin      Pin
	buffered *bufio.Reader
	// maxDecodedBytes bounds the memory of a decoded message. An empty item takes 64 times its encoding.
	maxDecodedBytes int
	// waitStartTime is nil unless a transfer is in progress.
	waitStartTime atomic.Pointer[time.Time]
}

func newStream(input io.Reader, output io.Writer, flush func() error, pin Pin) *stream {
	s := &stream{input: input, output: output, flush: flush, pin: pin, maxDecodedBytes: maxMessageBytes}
	s.buffered = bufio.NewReaderSize(s, progressBytes)
	return s
}

// getSilence returns for how long a transfer has waited for the other home.
func (s *stream) getSilence() time.Duration {
	if start := s.waitStartTime.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

func (s *stream) Read(buffer []byte) (int, error) {
	s.waitStartTime.Store(new(time.Now()))
	return s.input.Read(buffer)
}

func (s *stream) Write(data []byte) (count int, err error) {
	for written := 0; count < len(data) && err == nil; count += written {
		s.waitStartTime.Store(new(time.Now()))
		written, err = s.output.Write(data[count:min(len(data), count+progressBytes)])
	}
	return count, err
}

func (s *stream) buildHeader() *mirrorpb.Header {
	restoreSequence, epoch := s.pin.GetPinnedEpoch()
	return &mirrorpb.Header{ProtocolVersion: protocolVersion, RestoreSequence: restoreSequence, Epoch: epoch}
}

func (s *stream) sendMessage(message proto.Message) error {
	defer s.waitStartTime.Store(nil)
	if _, err := protodelim.MarshalTo(s, message); err != nil {
		return err
	}
	return s.flush()
}

// decodeMessage reads one size-delimited message.
func (s *stream) decodeMessage(message proto.Message) error {
	sizeBytes, err := binary.ReadUvarint(s.buffered)
	if err != nil {
		return err
	} else if sizeBytes > maxMessageBytes {
		return fmt.Errorf("a message has %d bytes, expected at most %d", sizeBytes, maxMessageBytes)
	}
	encoded := make([]byte, sizeBytes)
	if _, err := io.ReadFull(s.buffered, encoded); err != nil {
		return err
	}
	if decodedBytes := rpc.EstimateDecodedBytes(encoded, message.ProtoReflect().Descriptor(), 0); decodedBytes > s.maxDecodedBytes {
		return fmt.Errorf("a message of %d bytes would take %d in memory, expected at most %d", sizeBytes, decodedBytes, s.maxDecodedBytes)
	}
	return proto.Unmarshal(encoded, message)
}

// receiveMessage refuses a message of another protocol or generation. A home must report to a new generation before the other one
// gives it records, and a home that has reported must not take those of one that has not.
func (s *stream) receiveMessage(message interface {
	proto.Message
	GetHeader() *mirrorpb.Header
},
) error {
	defer s.waitStartTime.Store(nil)
	if err := s.decodeMessage(message); err != nil {
		return fmt.Errorf("the connection to the studio's other home has ended: %w", err)
	}
	switch own, other := s.buildHeader(), message.GetHeader(); {
	case own.GetProtocolVersion() != other.GetProtocolVersion():
		return fmt.Errorf("the studio's other home has replication protocol %d, expected %d; upgrade the older one", other.GetProtocolVersion(), protocolVersion)
	case !proto.Equal(own, other):
		return fmt.Errorf("the studio's other home has pinned restore %d and recovery %d, expected %d and %d; both must reach the coordinator",
			other.GetRestoreSequence(), other.GetEpoch(), own.GetRestoreSequence(), own.GetEpoch())
	}
	return nil
}
