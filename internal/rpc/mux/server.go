package mux

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strconv"
	"time"
)

// maxHandlerCount allows for handlers that still run after a client has reset their streams.
const maxHandlerCount = 4 * MaxStreamCount

// Serve answers the calls on socket until that fails or times out. Their contexts derive from ctx.
func Serve(ctx context.Context, socket net.Conn, handler http.Handler, timeouts Timeouts, errorLog *log.Logger) {
	c, handlerCount := newConnection(socket), 0
	c.requestWindow.isInbound = true
	remoteAddress := socket.RemoteAddr().String()
	c.handleHead = func(id uint32, head http.Header) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if handlerCount++; id == 0 || c.streams[id] != nil || handlerCount > maxHandlerCount {
			return fmt.Errorf("stream %d is in use, or exceeds the limit of %d calls", id, maxHandlerCount)
		}
		ctx, cancel := context.WithCancel(ctx)
		writer, path := &responseWriter{stream: c.addStreamLocked(id, cancel), header: http.Header{}}, head.Get(pathField)
		delete(head, pathField)
		request := &http.Request{
			Method: http.MethodPost, URL: &url.URL{Path: path}, RequestURI: path, Proto: Protocol, ProtoMajor: 2,
			Header: head, Body: writer.stream, ContentLength: -1, RemoteAddr: remoteAddress,
		}
		go func() {
			writer.runHandler(handler, request.WithContext(ctx), errorLog)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			writer.stream.closeLocked(errClosed)
			handlerCount--
		}()
		return nil
	}
	c.runUntilClosed(timeouts)
}

// responseWriter holds up to one frame until Flush or the end of the handler.
type responseWriter struct {
	stream      *stream
	header      http.Header
	hasStatus   bool
	buffer      *[]byte
	readTimeout *time.Timer
}

func (w *responseWriter) runHandler(handler http.Handler, request *http.Request, errorLog *log.Logger) {
	defer func() {
		if recovered := recover(); recovered != nil {
			errorLog.Printf("the handler of %q has panicked: %v\n%s", request.RequestURI, recovered, debug.Stack())
			w.stream.resetStream(errClosed)
		}
		_ = w.SetReadDeadline(time.Time{})
		w.stream.stopReading(errClosed)
	}()
	handler.ServeHTTP(w, request)
	_ = w.writeBuffer(true)
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if !w.hasStatus {
		w.hasStatus, w.stream.unsentHead = true, w.header.Clone()
		w.stream.unsentHead[statusField] = []string{strconv.Itoa(status)}
	}
}

func (w *responseWriter) Write(data []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.buffer == nil {
		if len(data) >= maxFrameBytes {
			return len(data), w.stream.writeData(data, false)
		}
		w.buffer = acquireBuffer(0)
	}
	count := min(len(data), maxFrameBytes-len(*w.buffer))
	if *w.buffer = append(*w.buffer, data[:count]...); count == len(data) {
		return count, nil
	}
	if err := w.writeBuffer(false); err != nil {
		return 0, err
	}
	restCount, err := w.Write(data[count:])
	return count + restCount, err
}

func (w *responseWriter) writeBuffer(isEnd bool) error {
	if w.WriteHeader(http.StatusOK); w.buffer == nil {
		if !isEnd && w.stream.unsentHead == nil {
			return nil
		}
		return w.stream.writeData(nil, isEnd)
	}
	buffer := w.buffer
	defer bufferPool.Put(buffer)
	w.buffer = nil
	return w.stream.writeData(*buffer, isEnd)
}

// Flush implements http.Flusher.
func (w *responseWriter) Flush() { _ = w.FlushError() }

// FlushError is for http.ResponseController.
func (w *responseWriter) FlushError() error { return w.writeBuffer(false) }

// SetReadDeadline is for http.ResponseController.
func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	if w.readTimeout != nil {
		w.readTimeout.Stop()
	}
	if !deadline.IsZero() {
		w.readTimeout = time.AfterFunc(time.Until(deadline), func() { w.stream.stopReading(os.ErrDeadlineExceeded) })
	}
	return nil
}
