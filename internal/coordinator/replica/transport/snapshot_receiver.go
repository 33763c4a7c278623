package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

var errTransferAbandoned = errors.New("the sender did not resume the snapshot")

// inboundTransfer feeds one call of Config.OnSnapshot from successive connections.
type inboundTransfer struct {
	id, senderName string
	stream         *io.PipeWriter
	abandon        context.CancelFunc
	// expiry calls abandon. It runs while no connection is attached.
	expiry *time.Timer
	// connection is the newest one, or nil once that has ended.
	connection atomic.Pointer[peerConnection]
	// done is closed when OnSnapshot has returned err.
	done chan struct{}
	err  error

	// mutex is held by the connection that writes to stream, and guards receivedBytes.
	mutex         sync.Mutex
	receivedBytes uint64
}

// attachConnection returns the transfer that message begins or continues, or nil while another node is sending one.
func (t *Transport) attachConnection(ctx context.Context, message protocol.Message, connection *peerConnection) *inboundTransfer {
	t.transferMutex.Lock()
	defer t.transferMutex.Unlock()
	if previous := t.transfer; previous != nil && previous.id != string(message.Raft.GetContext()) {
		if previous.senderName != message.From && previous.connection.Load() != nil {
			return nil
		}
		previous.abandon()
		<-previous.done
		t.transfer = nil
	}
	if t.transfer == nil {
		t.transfer = t.startTransfer(ctx, message)
	}
	if broken := t.transfer.connection.Swap(connection); broken != nil {
		broken.closeConnection()
	}
	return t.transfer
}

// AbandonSnapshot fails the stream of an inbound snapshot, if there is one.
func (t *Transport) AbandonSnapshot() {
	t.transferMutex.Lock()
	defer t.transferMutex.Unlock()
	if t.transfer != nil {
		t.transfer.abandon()
	}
}

func (t *Transport) startTransfer(ctx context.Context, message protocol.Message) *inboundTransfer {
	reader, writer := io.Pipe()
	ctx, abandon := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { writer.CloseWithError(errTransferAbandoned) })
	transfer := &inboundTransfer{
		id: string(message.Raft.GetContext()), senderName: message.From, stream: writer, abandon: abandon,
		expiry: time.AfterFunc(resumeTimeout, abandon), done: make(chan struct{}),
	}
	t.goroutines.Go(func() {
		defer abandon()
		transfer.err = t.config.OnSnapshot(message, reader)
		close(transfer.done)
	})
	return transfer
}

// receiveSnapshot uses the rest of a connection for the stream that follows message.
func (t *Transport) receiveSnapshot(
	ctx context.Context,
	message protocol.Message,
	connection *peerConnection,
	reader io.Reader,
) error {
	connection.timeout = resumeTimeout
	transfer := t.attachConnection(ctx, message, connection)
	if transfer == nil {
		_, err := connection.Write([]byte{replyRefused})
		return err
	}
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	transfer.expiry.Stop()
	defer transfer.expiry.Reset(resumeTimeout)
	defer transfer.connection.CompareAndSwap(connection, nil)
	if err := transfer.reportProgress(connection); err != nil {
		return err
	}
	ended := make(chan struct{})
	defer close(ended)
	t.goroutines.Go(func() { transfer.reportResult(connection, ended) })
	return transfer.copyStream(connection, reader)
}

// copyStream returns when the connection ends, which the sender brings about once it has the result.
func (t *inboundTransfer) copyStream(connection *peerConnection, reader io.Reader) error {
	buffer := make([]byte, socketCallBytes)
	for {
		count, err := reader.Read(buffer)
		if count > 0 {
			count, err = t.stream.Write(buffer[:count])
			t.receivedBytes += uint64(count)
		}
		if err == nil {
			err = t.reportProgress(connection)
		}
		if err != nil {
			return err
		}
	}
}

// reportProgress refuses a transfer that has failed, so that its sender does not resume it.
func (t *inboundTransfer) reportProgress(connection *peerConnection) error {
	reply := binary.LittleEndian.AppendUint64([]byte{replyProgress}, t.receivedBytes)
	select {
	case <-t.done:
		if t.err != nil {
			reply = []byte{replyRefused}
		}
	default:
	}
	_, err := connection.Write(reply)
	return err
}

func (t *inboundTransfer) reportResult(connection *peerConnection, ended <-chan struct{}) {
	select {
	case <-ended:
	case <-t.done:
		reply := replyStored
		if t.err != nil {
			reply = replyRefused
		}
		_, _ = connection.Write([]byte{reply}) // The sender asks again on its next connection.
	}
}
