// Package mux carries concurrent HTTP calls over one connection, like HTTP/2 and with the same windows. A caller writes its own
// frames, and credit travels with other frames. So a message takes one system call and one goroutine switch, where the HTTP/2
// of net/http takes six switches. See journal/connections.md.
//
// A frame has this big-endian header:
//
//	kind uint8 | stream uint32 | size uint16
//
//	head    size bytes of HPACK fields follow. A client's head opens a stream with a nonzero ID that is not in use.
//	data    size bytes of the body follow.
//	end     is data, and the last of its direction. A server's end closes the stream.
//	reset   aborts the stream.
//	credit  lets the peer send size more bytes. All requests share the window of stream 0, and each response has its own.
//	ping    asks for any frame.
package mux

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"

	"github.com/sketchmix/sketchmix/internal/clock"
)

// Protocol is the name that both ends select in the TLS handshake.
const Protocol = "sketchmix-mux/1"

const (
	frameHead byte = iota
	frameData
	frameEnd
	frameReset
	frameCredit
	framePing
)

const (
	// RequestWindowBytes is one second of a 1 Mbps uplink. It bounds both the queue that a small upload waits in behind a
	// large one, and the unread data of a connection.
	RequestWindowBytes = 128 << 10
	// ResponseWindowBytes bounds the data of one download that a reply can queue behind.
	ResponseWindowBytes = 192 << 10
	// MaxStreamCount bounds the open calls of a connection.
	MaxStreamCount = 128

	frameHeaderBytes = 7
	// maxFrameBytes fills four TLS records, together with its header and a credit.
	maxFrameBytes = 64<<10 - 2*frameHeaderBytes
	// maxRequestFrameBytes fills one record. A heartbeat waits for one such frame on a capped uplink.
	maxRequestFrameBytes = 16<<10 - 2*frameHeaderBytes
	maxHeadBytes         = 16 << 10
	headTableBytes       = 4 << 10
	// checkInterval is the resolution of Timeouts.
	checkInterval = 5 * time.Second
)

// Timeouts end a connection that is unused or dead. 0 disables one.
type Timeouts struct {
	// Idle is the time without a stream.
	Idle time.Duration
	// After Ping without a received frame, the peer has Answer to send one.
	Ping, Answer time.Duration
	// Write is the time for one frame.
	Write time.Duration
}

// connection is the part that both ends share.
type connection struct {
	socket net.Conn
	// handleHead runs on the reading goroutine.
	handleHead func(id uint32, head http.Header) error
	// requestWindow belongs to stream 0.
	requestWindow *window
	// readCount counts reads. writeCount is odd during a write.
	readCount, writeCount atomic.Uint64

	writeMutex  sync.Mutex // is held during a write, and guards the encoder and each stream's unsentHead
	encoder     *hpack.Encoder
	encodedHead bytes.Buffer

	mutex   sync.Mutex // guards the fields below, and the state of each stream and window
	streams map[uint32]*stream
	// controlFrames wait for writeControlFrames, which runs while there are any.
	controlFrames []byte
	// wasUsed is set by a new stream, and cleared by enforceTimeouts.
	wasUsed bool
	err     error
}

func newConnection(socket net.Conn) *connection {
	created := &connection{socket: socket, streams: map[uint32]*stream{}}
	created.encoder, created.requestWindow = hpack.NewEncoder(&created.encodedHead), created.newWindow(0, RequestWindowBytes)
	return created
}

// runUntilClosed reads frames, and then fails every stream.
func (c *connection) runUntilClosed(timeouts Timeouts) {
	if timeouts != (Timeouts{}) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go c.enforceTimeouts(ctx, timeouts)
	}
	// The cause is not wrapped, because a reader would take io.EOF for the end of its stream.
	err := errors.New("the connection has ended: " + c.readFrames().Error())
	_ = c.socket.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = err
	for _, open := range c.streams {
		open.closeLocked(err)
	}
}

func (c *connection) readFrames() (err error) {
	decoder, header := hpack.NewDecoder(headTableBytes, nil), make([]byte, frameHeaderBytes)
	for err == nil {
		if _, err := io.ReadFull(c.socket, header); err != nil {
			return err
		}
		c.readCount.Add(1)
		switch kind, id, size := header[0], binary.BigEndian.Uint32(header[1:]), int(binary.BigEndian.Uint16(header[5:])); kind {
		case frameHead:
			err = c.readHead(decoder, id, size)
		case frameData, frameEnd:
			err = c.readData(id, size, kind == frameEnd)
		default:
			err = c.handleControlFrame(kind, id, size)
		}
	}
	return err
}

func (c *connection) readHead(decoder *hpack.Decoder, id uint32, sizeBytes int) error {
	encoded, head, decodedBytes := make([]byte, sizeBytes), http.Header{}, 0
	if _, err := io.ReadFull(c.socket, encoded); err != nil {
		return err
	}
	decoder.SetEmitFunc(func(field hpack.HeaderField) {
		head[field.Name] = append(head[field.Name], field.Value)
		decodedBytes += int(field.Size())
		decoder.SetEmitEnabled(decodedBytes <= maxHeadBytes)
	})
	_, err := decoder.Write(encoded)
	if err = errors.Join(err, decoder.Close()); err != nil {
		return err
	} else if decodedBytes > maxHeadBytes {
		return fmt.Errorf("the head of stream %d has more than %d bytes", id, maxHeadBytes)
	}
	return c.handleHead(id, head)
}

// readData delivers each part of a frame as it arrives, so that a broken connection loses little.
func (c *connection) readData(id uint32, remainingBytes int, isEnd bool) (err error) {
	for {
		part, count := acquireBuffer(remainingBytes), 0
		if remainingBytes > 0 {
			count, err = c.socket.Read(*part)
			c.readCount.Add(1)
		}
		*part, remainingBytes = (*part)[:count], remainingBytes-count
		if err = errors.Join(err, c.deliverData(id, part, isEnd && remainingBytes == 0)); err != nil || remainingBytes == 0 {
			return err
		}
	}
}

func (c *connection) deliverData(id uint32, part *[]byte, isEnd bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target := c.streams[id]; target != nil {
		return target.receiveLocked(part, isEnd)
	}
	if c.requestWindow.isInbound {
		c.requestWindow.remainingBytes -= len(*part)
		c.requestWindow.consumeLocked(len(*part))
	}
	bufferPool.Put(part)
	return nil
}

func (c *connection) handleControlFrame(kind byte, id uint32, size int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch target := c.streams[id]; {
	case kind > framePing:
		return fmt.Errorf("a frame has kind %d, expected at most %d", kind, framePing)
	case kind == framePing && len(c.controlFrames) == 0:
		c.queueControlFrameLocked(frameCredit, 0, 0)
	case kind == frameReset && target != nil:
		target.closeLocked(errReset)
	case kind == frameCredit && id == 0 && !c.requestWindow.isInbound:
		c.requestWindow.addCreditLocked(size)
	case kind == frameCredit && target != nil:
		target.outbound.addCreditLocked(size)
	}
	return nil
}

func appendFrameHeader(frames []byte, kind byte, id uint32, size int) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(append(frames, kind), id), uint16(size))
}

// queueControlFrameLocked does not wait for the socket, so that a full uplink never stops the reads.
func (c *connection) queueControlFrameLocked(kind byte, id uint32, size int) {
	if len(c.controlFrames) == 0 {
		go c.writeControlFrames()
	} else if len(c.controlFrames) > maxFrameBytes {
		go c.socket.Close() //nolint:errcheck // The peer does not read. Closing can block.
		return
	}
	c.controlFrames = appendFrameHeader(c.controlFrames, kind, id, size)
}

func (c *connection) writeControlFrames() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	frames := c.controlFrames
	c.controlFrames = nil
	c.mutex.Unlock()
	_ = c.writeFrames(frames)
}

// writeFrames requires writeMutex.
func (c *connection) writeFrames(frames []byte) error {
	c.writeCount.Add(1)
	defer c.writeCount.Add(1)
	_, err := c.socket.Write(frames)
	if err != nil {
		_ = c.socket.Close()
	}
	return err
}

// enforceTimeouts samples counters, because a deadline per read and write takes a tenth of a message's time.
func (c *connection) enforceTimeouts(ctx context.Context, timeouts Timeouts) {
	var idle, silent, blocked time.Duration
	var readCount, writeCount uint64
	hasExpired := func(elapsed *time.Duration, isRunning bool, timeout time.Duration) bool {
		if *elapsed += checkInterval; !isRunning {
			*elapsed = 0
		}
		return timeout > 0 && *elapsed >= timeout
	}
	for clock.Sleep(ctx, checkInterval) == nil {
		isSilent, isBlocked := readCount == c.readCount.Load(), writeCount == c.writeCount.Load() && writeCount%2 == 1
		readCount, writeCount = c.readCount.Load(), c.writeCount.Load()
		c.mutex.Lock()
		isDead := hasExpired(&idle, !c.wasUsed, timeouts.Idle) ||
			hasExpired(&silent, isSilent, timeouts.Ping+timeouts.Answer) || hasExpired(&blocked, isBlocked, timeouts.Write)
		if c.wasUsed = len(c.streams) > 0; timeouts.Ping > 0 && silent >= timeouts.Ping {
			c.queueControlFrameLocked(framePing, 0, 0)
		}
		c.mutex.Unlock()
		if isDead {
			_ = c.socket.Close()
		}
	}
}
