package rpc

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"
)

// ClientStream is a bidirectional Connect call whose messages are encoded straight into the transport's frames. The
// Connect library would pass each through a pipe, which takes a goroutine, four switches and two copies.
type ClientStream struct {
	ctx      context.Context
	cancel   context.CancelFunc
	body     *requestBody
	response *http.Response
	reader   *MessageReader
}

// OpenStream returns once the server has sent its headers. getNext supplies each message, and then io.EOF. It must return
// when its context ends, and is not called after Close, or after OpenStream has failed.
func OpenStream(ctx context.Context, transport http.RoundTripper, url string, maxResponseBytes int,
	getNext func(context.Context) (Message, error),
) (*ClientStream, error) {
	ctx, cancel := context.WithCancel(ctx)
	body := &requestBody{getNext: getNext}
	body.ctx, body.cancel = context.WithCancel(ctx)
	stream := &ClientStream{ctx: ctx, cancel: cancel, body: body}
	if err := stream.sendRequest(transport, url); err != nil {
		stream.Close()
		return nil, err
	}
	stream.reader = NewMessageReader(stream.response.Body, maxResponseBytes)
	return stream, nil
}

func (s *ClientStream) sendRequest(transport http.RoundTripper, url string) error {
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, url, s.body)
	if err != nil {
		return err
	}
	request.ContentLength, request.Header = -1, http.Header{"Content-Type": {StreamContentType}, "User-Agent": nil}
	s.response, err = transport.RoundTrip(request) //nolint:bodyclose // Close closes it.
	if err != nil || s.response.StatusCode != http.StatusOK || s.response.Header.Get("Content-Type") != StreamContentType {
		return decodeFailure(s.ctx, s.response, err)
	}
	return nil
}

// Receive passes the next message to decode, which must copy what it keeps. It returns io.EOF after a regular end.
func (s *ClientStream) Receive(decode func(encoded []byte) error) error {
	err := s.reader.ReadMessage(decode)
	if !errors.Is(err, errFlagged) && !errors.Is(err, io.EOF) {
		return err
	}
	remainder := *s.response
	remainder.Body = io.NopCloser(s.reader.source)
	return decodeFailure(s.ctx, &remainder, nil)
}

// Close aborts the call if it has not ended.
func (s *ClientStream) Close() {
	s.cancel()
	_ = s.body.Close()
	if s.response != nil {
		_ = s.response.Body.Close()
	}
}

// replayedResult is a connect.HTTPClient that returns the result of an earlier request.
type replayedResult struct {
	response *http.Response
	err      error
}

func (r replayedResult) Do(*http.Request) (*http.Response, error) { return r.response, r.err }

// decodeFailure lets the Connect library interpret a transport's error, or a response without a further message.
func decodeFailure(ctx context.Context, response *http.Response, err error) error {
	client := connect.NewClient[emptypb.Empty, emptypb.Empty](replayedResult{response, err}, "https://coordinator/replay/Replay")
	stream, err := client.CallServerStream(ctx, connect.NewRequest(new(emptypb.Empty)))
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	stream.Receive()
	return cmp.Or(stream.Err(), io.EOF)
}

// requestBody encodes messages on demand.
type requestBody struct {
	ctx     context.Context
	cancel  context.CancelFunc
	getNext func(context.Context) (Message, error)

	mutex sync.Mutex // is held during Read
	// envelope is set while remainder, its unread part, is not empty.
	envelope  *[]byte
	remainder []byte
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.ctx.Err(); err != nil {
		return 0, err
	}
	if len(b.remainder) == 0 {
		message, err := b.getNext(b.ctx)
		if err != nil {
			return 0, err
		}
		sizeBytes := prefixBytes + message.SizeVT()
		if sizeBytes <= len(buffer) {
			return sizeBytes, encodeEnvelope(buffer[:sizeBytes], message)
		}
		b.envelope = acquireBuffer(sizeBytes)
		if err := encodeEnvelope(*b.envelope, message); err != nil {
			return 0, err
		}
		b.remainder = *b.envelope
	}
	count := copy(buffer, b.remainder)
	if b.remainder = b.remainder[count:]; len(b.remainder) == 0 {
		releaseBuffer(b.envelope)
		b.envelope, b.remainder = nil, nil
	}
	return count, nil
}

// Close returns once no Read is in progress.
func (b *requestBody) Close() error {
	b.cancel()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return nil
}
