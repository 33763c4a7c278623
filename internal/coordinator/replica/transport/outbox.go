package transport

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/sharing"
)

const (
	maxQueuedMessages = 8192
	maxQueuedBytes    = 96 << 20
	minRedialDelay    = 10 * time.Millisecond
	maxRedialDelay    = 160 * time.Millisecond
	// segmentSampleInterval is half of TCP's shortest retransmission timeout.
	segmentSampleInterval = 100 * time.Millisecond
)

// outbox is the bounded queue of one outbound connection.
type outbox struct {
	// mutex guards messages and queuedBytes.
	mutex       sync.Mutex
	messages    []protocol.Message
	queuedBytes int
	wakeup      chan struct{}
	// sentSegments and retransmittedSegments accumulate until TakeSegmentCounts.
	sentSegments, retransmittedSegments atomic.Uint32
}

func newOutbox() *outbox { return &outbox{wakeup: make(chan struct{}, 1)} }

func (o *outbox) pushMessage(message protocol.Message) {
	o.mutex.Lock()
	if len(o.messages) < maxQueuedMessages && o.queuedBytes < maxQueuedBytes {
		o.messages = append(o.messages, message)
		o.queuedBytes += countPayloadBytes(message)
	}
	o.mutex.Unlock()
	select {
	case o.wakeup <- struct{}{}:
	default:
	}
}

// takeMessages empties the queue. It reuses the slice that it returned last, which the caller passes back.
func (o *outbox) takeMessages(previous []protocol.Message) []protocol.Message {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	messages := o.messages
	o.messages, o.queuedBytes = previous[:0], 0
	return messages
}

// dropAppends removes the queued appends. They follow lost ones, so the peer would receive them only to reject them.
func (o *outbox) dropAppends() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.messages = slices.DeleteFunc(o.messages, func(message protocol.Message) bool {
		isAppend := message.Raft.GetType() == raftpb.MsgApp
		if isAppend {
			o.queuedBytes -= countPayloadBytes(message)
		}
		return isAppend
	})
}

// runOutbox keeps a connection to peer and drains queue into it. It redials at once when a connection ends, because a
// refused redial is the evidence of a crash that makes failover fast.
func (t *Transport) runOutbox(ctx context.Context, peer protocol.Peer, queue *outbox, isControl bool) {
	delay, isFailing := time.Duration(0), false
	encoder := &sharing.Encoder{Cache: t.shared}
	defer encoder.RecordUnreachable()
	for clock.Sleep(ctx, delay) == nil {
		delay = min(max(2*delay, minRedialDelay), maxRedialDelay)
		connection, err := t.connectToPeer(ctx, peer)
		if err == nil {
			startTime := time.Now()
			if !isControl {
				encoder.StartConnection()
			}
			err = t.drainOutbox(peer.Name, queue, connection, encoder)
			encoder.EndConnection()
			if !isControl {
				queue.dropAppends()
				t.config.OnAppendsLost(peer.Name)
			}
			if isFailing = false; time.Since(startTime) > maxRedialDelay {
				delay = 0
			}
			t.config.Logger.Debug("an outbound peer connection ended", "peer", peer.Name, "error", err)
			continue
		}
		queue.takeMessages(nil)
		encoder.RecordUnreachable()
		if !isControl || ctx.Err() != nil {
			continue
		}
		if netErr, isNetError := errors.AsType[net.Error](err); !isNetError || !netErr.Timeout() {
			t.config.OnPeerDown(peer.Name)
		}
		if !isFailing {
			isFailing = true
			t.config.Logger.Warn("cannot connect to a peer", "peer", peer.Name, "address", peer.PeerAddress, "error", err)
		}
	}
}

// countSegments samples a connection until done is closed. It runs beside the writer, which packet loss can block.
func (o *outbox) countSegments(connection net.Conn, done <-chan struct{}) {
	ticker := time.NewTicker(segmentSampleInterval)
	defer ticker.Stop()
	for previousSent, previousRetransmitted := uint32(0), uint32(0); ; {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		if sent, retransmitted := readSegmentCounts(connection); sent != 0 {
			o.sentSegments.Add(sent - previousSent)
			o.retransmittedSegments.Add(retransmitted - previousRetransmitted)
			previousSent, previousRetransmitted = sent, retransmitted
		}
	}
}

// drainOutbox writes until the connection fails, and closes it.
func (t *Transport) drainOutbox(peerName string, queue *outbox, connection *peerConnection, encoder *sharing.Encoder) error {
	readFailure := make(chan error, 1)
	go func() {
		err := t.receiveReplies(peerName, connection)
		connection.closeConnection()
		readFailure <- err
	}()
	done := make(chan struct{})
	defer close(done)
	go queue.countSegments(connection.plain, done)
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	writer := bufio.NewWriterSize(connection, bufferBytes)
	var messages []protocol.Message
	for {
		var err error
		select {
		case err := <-readFailure:
			return err
		case <-ticker.C:
			err = writer.WriteByte(frameKeepalive)
		case <-queue.wakeup:
			messages = queue.takeMessages(messages)
			for i := 0; i < len(messages) && err == nil; i++ {
				err = writeFrame(writer, encoder.EncodeMessage(messages[i]))
			}
			clear(messages)
		}
		if err = errors.Join(err, writer.Flush()); err != nil {
			connection.closeConnection()
			return errors.Join(err, <-readFailure)
		}
	}
}
