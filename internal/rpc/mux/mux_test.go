package mux

import (
	"bytes"
	"context"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A synctest bubble also fails if a goroutine outlives its test.

var testTimeouts = Timeouts{Idle: 10 * time.Second, Ping: 30 * time.Second, Answer: 10 * time.Second, Write: 30 * time.Second}

// startServer returns the client's socket, and a channel that is closed when the server has ended.
func startServer(t *testing.T, handler http.HandlerFunc) (net.Conn, <-chan struct{}) {
	clientSocket, serverSocket := net.Pipe()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		Serve(context.Background(), serverSocket, handler, testTimeouts, log.New(io.Discard, "", 0))
	}()
	t.Cleanup(func() { _ = clientSocket.Close() })
	return clientSocket, ended
}

func startClient(t *testing.T, handler http.HandlerFunc) *Client {
	socket, _ := startServer(t, handler)
	return NewClient(socket, Timeouts{})
}

func sendRequest(ctx context.Context, client *Client, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://node"+path, body)
	if err != nil {
		return nil, err
	}
	response, err := client.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func handleByPath(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/echo":
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body[:len(body)/3])
		_, _ = writer.Write(body[len(body)/3:])
	case "/wait":
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	case "/panic":
		panic("test")
	}
}

func TestConcurrentCallsKeepTheirBytesAndAbortedOnesReturnTheirCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startClient(t, handleByPath)
		var calls sync.WaitGroup
		for seed := range byte(2*MaxStreamCount - 1) {
			calls.Go(func() {
				random := rand.NewChaCha8([32]byte{seed})
				sent := make([]byte, random.Uint64()%(2*ResponseWindowBytes)>>(seed%19))
				_, _ = random.Read(sent)
				path := []string{"/echo", "/echo", "/wait", "/panic", "/unread"}[seed%5]
				body, err := sendRequest(t.Context(), client, path, bytes.NewReader(sent))
				if !assert.Equal(t, path == "/panic", err != nil, "%s: %v", path, err) || err != nil {
					return
				}
				defer body.Close()
				if path == "/echo" {
					received, err := io.ReadAll(body)
					assert.True(t, err == nil && bytes.Equal(sent, received), "seed %d: %v", seed, err)
				}
			})
		}
		calls.Wait()
		synctest.Wait()
		require.Empty(t, client.streams)
		require.Greater(t, client.requestWindow.remainingBytes, RequestWindowBytes-maxWithheldBytes)
		require.LessOrEqual(t, client.requestWindow.remainingBytes, RequestWindowBytes)
	})
}

func TestUnreadResponseBlocksOnlyItsOwnStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writtenBytes := 0
		client := startClient(t, func(writer http.ResponseWriter, request *http.Request) {
			for request.URL.Path == "/endless" {
				if _, _ = writer.Write(make([]byte, 1024)); http.NewResponseController(writer).Flush() != nil {
					return
				}
				writtenBytes += 1024
			}
		})
		_, err := sendRequest(t.Context(), client, "/endless", nil)
		require.NoError(t, err)
		synctest.Wait()
		require.Equal(t, ResponseWindowBytes, writtenBytes)
		_, err = sendRequest(t.Context(), client, "/other", nil)
		require.NoError(t, err)
	})
}

func TestBrokenConnectionDeliversThePartialFrameAndThenAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var received []byte
		var readErr error
		client := startClient(t, func(_ http.ResponseWriter, request *http.Request) {
			<-request.Context().Done()
			received, readErr = io.ReadAll(request.Body)
		})
		_, err := client.socket.Write(append(appendFrameHeader(client.appendHead(nil, 1, nil), frameEnd, 1, 100), "part"...))
		require.NoError(t, err)
		require.NoError(t, client.socket.Close())
		synctest.Wait()
		require.Equal(t, "part", string(received))
		require.ErrorContains(t, readErr, "the connection has ended")
		_, err = sendRequest(t.Context(), client, "/", nil)
		require.ErrorContains(t, err, "the connection has ended")
	})
}

func TestReadDeadlineEndsAnIncompleteBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startClient(t, func(writer http.ResponseWriter, request *http.Request) {
			assert.NoError(t, http.NewResponseController(writer).SetReadDeadline(time.Now().Add(time.Second)))
			_, err := io.ReadAll(request.Body)
			assert.ErrorIs(t, err, os.ErrDeadlineExceeded)
		})
		reader, writer := io.Pipe()
		go func() { _, _ = writer.Write([]byte{1}) }()
		_, err := sendRequest(t.Context(), client, "/", reader)
		require.NoError(t, err)
	})
}

func TestTimeoutsEndOnlyUnusedAndDeadConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, healthy := time.Now(), startClient(t, handleByPath)
		_, err := sendRequest(t.Context(), healthy, "/wait", nil)
		require.NoError(t, err)
		_, unusedEnded := startServer(t, handleByPath)
		silent, silentEnded := startServer(t, handleByPath)
		_, err = silent.Write(newConnection(nil).appendHead(nil, 1, http.Header{pathField: {"/wait"}}))
		require.NoError(t, err)
		go func() { _, _ = io.Copy(io.Discard, silent) }()
		<-unusedEnded
		require.Equal(t, testTimeouts.Idle, time.Since(startTime))
		<-silentEnded
		require.Equal(t, checkInterval+testTimeouts.Ping+testTimeouts.Answer, time.Since(startTime))
		time.Sleep(time.Hour)
		_, err = sendRequest(t.Context(), healthy, "/echo", nil)
		require.NoError(t, err)
	})
}

func TestInvalidFramesEndTheConnection(t *testing.T) {
	for name, appendFrames := range map[string]func(c *connection, frames []byte) []byte{
		"unknown kind":  func(_ *connection, frames []byte) []byte { return appendFrameHeader(frames, framePing+1, 1, 0) },
		"stream in use": func(c *connection, frames []byte) []byte { return c.appendHead(frames, 1, nil) },
		"damaged head":  func(_ *connection, frames []byte) []byte { return append(appendFrameHeader(frames, frameHead, 2, 1), 0xfe) },
		"large head": func(c *connection, frames []byte) []byte {
			return c.appendHead(frames, 2, http.Header{"Name": {strings.Repeat("a", maxHeadBytes)}})
		},
		"exceeded window": func(_ *connection, frames []byte) []byte {
			for range RequestWindowBytes/maxFrameBytes + 1 {
				frames = append(appendFrameHeader(frames, frameData, 1, maxFrameBytes), make([]byte, maxFrameBytes)...)
			}
			return frames
		},
		"too many calls": func(c *connection, frames []byte) []byte {
			for id := range uint32(maxHandlerCount) {
				frames = c.appendHead(frames, 2+id, http.Header{pathField: {"/wait"}})
			}
			return frames
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, encoder := time.Now(), newConnection(nil)
			socket, ended := startServer(t, handleByPath)
			_, _ = socket.Write(appendFrames(encoder, encoder.appendHead(nil, 1, http.Header{pathField: {"/wait"}})))
			<-ended
			require.Zero(t, time.Since(startTime), name)
		})
	}
}
