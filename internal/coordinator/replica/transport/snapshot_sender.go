package transport

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// A snapshot is a Raft message followed by a stream. The message's Context names the transfer, which continues on a new
// connection when one breaks. Between keepalives the receiver replies:
//
//	replyProgress | uint64  the little-endian count of bytes that it has, first and then after each read
//	replyStored             the snapshot is durable
//	replyRefused            the transfer has failed
const (
	replyRefused  byte = 0xfd
	replyProgress byte = 0xfe
	replyStored   byte = 0xff

	// windowBytes bounds the part of the stream that the sender keeps for a resumption. It allows 1 Gbit/s at 130 ms.
	windowBytes = 16 << 20
	// resumeTimeout ends a transfer that makes no progress.
	resumeTimeout = 30 * time.Second
)

var errTransferLost = errors.New("the peer refused the snapshot or has lost its beginning")

// SendSnapshot sends message and the stream that writeStream produces, and returns once the peer has stored it.
func (t *Transport) SendSnapshot(
	ctx context.Context, peer protocol.Peer, message protocol.Message, writeStream func(io.Writer) error,
) error {
	message.Raft = protocol.CopyHeader(message.Raft)
	message.Raft.Context = []byte(rand.Text())
	sender := &snapshotSender{ctx: ctx, transport: t, peer: peer, message: message}
	defer sender.closeAttempt()
	if err := writeStream(sender); err != nil {
		return err
	}
	return sender.sendUntil(func(attempt *snapshotAttempt) bool { return attempt.isStored })
}

// snapshotSender is an io.Writer that outlives its connections.
type snapshotSender struct {
	ctx       context.Context
	transport *Transport
	peer      protocol.Peer
	message   protocol.Message
	// window is the stream from windowOffset on. The peer has everything before it.
	window       []byte
	windowOffset uint64
	// progressTime is zero until the first connection is open.
	progressTime time.Time
	// attempt is nil between connections.
	attempt *snapshotAttempt
}

// snapshotAttempt is one connection of a transfer.
type snapshotAttempt struct {
	connection *peerConnection
	sentOffset uint64

	// changed guards the fields below, which readReplies writes.
	changed               *sync.Cond
	receivedOffset        uint64
	hasProgress, isStored bool
	err                   error
}

func (s *snapshotSender) getEndOffset() uint64 { return s.windowOffset + uint64(len(s.window)) }

func (s *snapshotSender) Write(data []byte) (int, error) {
	s.window = append(s.window, data...)
	err := s.sendUntil(func(attempt *snapshotAttempt) bool {
		return s.getEndOffset() <= attempt.receivedOffset+windowBytes
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// sendUntil sends the window and waits for isDone, on as many connections as that takes.
func (s *snapshotSender) sendUntil(isDone func(*snapshotAttempt) bool) error {
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		err := s.sendWindow(isDone)
		if err == nil {
			return nil
		}
		s.closeAttempt()
		isFinal := s.progressTime.IsZero() || errors.Is(err, errTransferLost)
		if isFinal || time.Since(s.progressTime) > resumeTimeout || clock.Sleep(s.ctx, delay) != nil {
			return err
		}
	}
}

func (s *snapshotSender) sendWindow(isDone func(*snapshotAttempt) bool) error {
	if s.attempt == nil {
		if err := s.openAttempt(); err != nil {
			return err
		}
	}
	if _, err := s.attempt.connection.Write(s.window[s.attempt.sentOffset-s.windowOffset:]); err != nil {
		return err
	}
	s.attempt.sentOffset = s.getEndOffset()
	return s.waitForReply(isDone)
}

func (s *snapshotSender) openAttempt() error {
	connection, err := s.transport.connectToPeer(s.ctx, s.peer)
	if err != nil {
		return err
	}
	if s.progressTime.IsZero() {
		s.progressTime = time.Now()
	}
	s.attempt = &snapshotAttempt{connection: connection, changed: sync.NewCond(new(sync.Mutex))}
	go s.attempt.readReplies()
	writer := bufio.NewWriter(connection)
	if err := errors.Join(writeFrame(writer, s.message), writer.Flush()); err != nil {
		return err
	}
	err = s.waitForReply(func(attempt *snapshotAttempt) bool { return attempt.hasProgress })
	s.attempt.sentOffset = s.windowOffset
	return err
}

// waitForReply waits until isDone or the end of the connection, and drops what the peer has from the window.
func (s *snapshotSender) waitForReply(isDone func(*snapshotAttempt) bool) error {
	attempt := s.attempt
	attempt.changed.L.Lock()
	defer attempt.changed.L.Unlock()
	for !isDone(attempt) && attempt.err == nil {
		attempt.changed.Wait()
	}
	if offset := attempt.receivedOffset; attempt.hasProgress && (offset < s.windowOffset || offset > s.getEndOffset()) {
		return errTransferLost
	}
	if s.advanceWindow(attempt.receivedOffset); isDone(attempt) {
		return nil
	}
	return attempt.err
}

func (s *snapshotSender) advanceWindow(offset uint64) {
	if offset > s.windowOffset {
		s.window, s.windowOffset, s.progressTime = s.window[offset-s.windowOffset:], offset, time.Now()
	}
}

func (s *snapshotSender) closeAttempt() {
	if s.attempt != nil {
		s.attempt.connection.closeConnection()
		_ = s.waitForReply(func(*snapshotAttempt) bool { return false })
		s.attempt = nil
	}
}

func (a *snapshotAttempt) readReplies() {
	reader := bufio.NewReader(a.connection)
	for a.err == nil {
		var offset uint64
		kind, err := reader.ReadByte()
		if kind == replyProgress {
			err = binary.Read(reader, binary.LittleEndian, &offset)
		}
		a.changed.L.Lock()
		switch {
		case err != nil:
			a.err = err
		case kind == replyRefused:
			a.err = errTransferLost
		case kind == replyStored:
			a.isStored = true
		case kind == replyProgress:
			a.receivedOffset, a.hasProgress = offset, true
		}
		a.changed.L.Unlock()
		a.changed.Broadcast()
	}
	a.connection.closeConnection()
}
