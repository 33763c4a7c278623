package mux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"strconv"
	"sync"
)

// The fields of a head that are not HTTP headers. Every request is a POST.
const (
	pathField   = ":path"
	statusField = ":status"
)

// Client is the http.RoundTripper of one connection.
type Client struct {
	*connection
	streamSlots chan struct{}
	// The connection's mutex guards lastID.
	lastID uint32
}

// NewClient reads socket until that fails or is closed.
func NewClient(socket net.Conn, timeouts Timeouts) *Client {
	client := &Client{connection: newConnection(socket), streamSlots: make(chan struct{}, MaxStreamCount)}
	client.handleHead = func(id uint32, head http.Header) error {
		client.mutex.Lock()
		defer client.mutex.Unlock()
		if target := client.streams[id]; target != nil {
			target.receivedHead = head
			target.isReadable.Broadcast()
		}
		return nil
	}
	go client.runUntilClosed(timeouts)
	return client
}

// RoundTrip implements http.RoundTripper. The request's head leaves with the first bytes of its body.
func (c *Client) RoundTrip(request *http.Request) (*http.Response, error) {
	body := request.Body
	if body == nil {
		body = http.NoBody
	}
	closeBody := sync.OnceFunc(func() { _ = body.Close() })
	opened, err := c.openStream(request.Context(), closeBody)
	if err != nil {
		closeBody()
		return nil, err
	}
	opened.unsentHead = http.Header{pathField: {request.URL.Path}}
	maps.Copy(opened.unsentHead, request.Header)
	go func() {
		defer closeBody()
		writer := &requestWriter{stream: opened, remainingBytes: request.ContentLength}
		if err := writer.copyBody(body); err != nil && writer.err == nil {
			opened.resetStream(err)
		} else if err == nil && !writer.hasEnded {
			_ = opened.writeData(nil, true) // The reader of the response sees the failure.
		}
	}()
	return opened.waitForResponse(request)
}

func (c *Client) openStream(ctx context.Context, closeBody func()) (opened *stream, err error) {
	select {
	case c.streamSlots <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := errors.Join(ctx.Err(), c.err); err != nil {
		<-c.streamSlots
		return nil, err
	}
	for c.lastID++; c.lastID == 0 || c.streams[c.lastID] != nil; {
		c.lastID++
	}
	var stopWatching func() bool
	opened = c.addStreamLocked(c.lastID, func() {
		stopWatching()
		<-c.streamSlots
		go closeBody()
	})
	watched := opened
	stopWatching = context.AfterFunc(ctx, func() { watched.stopReading(ctx.Err()) })
	return opened, nil
}

func (s *stream) waitForResponse(request *http.Request) (*http.Response, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for s.receivedHead == nil {
		if s.closeErr != nil {
			return nil, s.closeErr
		}
		s.isReadable.Wait()
	}
	status := s.receivedHead.Get(statusField)
	code, err := strconv.Atoi(status)
	if err != nil {
		s.resetLocked(err)
		return nil, fmt.Errorf("the response has status %q, expected a number", status)
	}
	delete(s.receivedHead, statusField)
	return &http.Response{
		Status: status, StatusCode: code, Proto: Protocol, ProtoMajor: 2,
		Header: s.receivedHead, Body: s, ContentLength: -1, Request: request,
	}, nil
}

// requestWriter ends a body of known length with its last bytes, so that a unary call takes one write.
type requestWriter struct {
	stream         *stream
	remainingBytes int64
	hasEnded       bool
	err            error
}

func (w *requestWriter) copyBody(body io.Reader) (err error) {
	if source, needsNoBuffer := body.(io.WriterTo); needsNoBuffer {
		_, err = source.WriteTo(w)
		return err
	}
	buffer := acquireBuffer(maxRequestFrameBytes)
	defer bufferPool.Put(buffer)
	_, err = io.CopyBuffer(w, body, *buffer)
	return err
}

func (w *requestWriter) Write(data []byte) (int, error) {
	w.remainingBytes -= int64(len(data))
	w.hasEnded = w.remainingBytes == 0 && len(data) > 0
	w.err = w.stream.writeData(data, w.hasEnded)
	return len(data), w.err
}
