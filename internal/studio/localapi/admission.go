package localapi

import (
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

const (
	// maxSmallRequestBytes bounds a request without photos. A DrawRequest below it never waits, so the page's sliders do not.
	maxSmallRequestBytes = 2 << 20
	// maxDrawRequestBytes allows for the base64 encoding of the photos in a JSON request. It also bounds the total of all
	// larger requests, each of which is in memory about three times while it is decoded.
	maxDrawRequestBytes = drawing.MaxPhotoBytes*4/3 + 1<<20
	// transferIdleTimeout ends a transfer that makes no progress, such as that of a laptop that was closed. A slow one continues.
	transferIdleTimeout = 30 * time.Second
	// writeChunkBytes is sent within transferIdleTimeout even at 100 kbit/s.
	writeChunkBytes = 256 << 10
)

// queueLargeRequests makes a request wait for memory before its body is read.
func (s *Server) queueLargeRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sizeBytes := min(request.ContentLength, maxDrawRequestBytes)
		if sizeBytes < 0 || request.Header.Get("Content-Encoding") != "" {
			sizeBytes = maxDrawRequestBytes
		}
		if sizeBytes > maxSmallRequestBytes {
			if s.bodyBudget.Acquire(request.Context(), sizeBytes) != nil {
				panic(http.ErrAbortHandler)
			}
			defer s.bodyBudget.Release(sizeBytes)
		}
		next.ServeHTTP(writer, request)
	})
}

// endIdleTransfers applies transferIdleTimeout to a request's body and response, so that a vanished client holds no budget.
func endIdleTransfers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		controller := http.NewResponseController(writer)
		defer controller.SetWriteDeadline(time.Time{}) //nolint:errcheck // It fails only on a closed connection.
		if request.ContentLength != 0 {
			request = request.WithContext(request.Context()) // The server inspects the body of the original.
			request.Body = idleReader{request.Body, controller}
		}
		next.ServeHTTP(idleWriter{writer, controller}, request)
	})
}

type idleReader struct {
	io.ReadCloser
	controller *http.ResponseController
}

// Read leaves no deadline behind, because the server cancels a request whose connection times out after the body.
func (r idleReader) Read(buffer []byte) (int, error) {
	_ = r.controller.SetReadDeadline(time.Now().Add(transferIdleTimeout)) // If it fails, so does the read.
	count, err := r.ReadCloser.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// A trainer that was suspended within its request repeats it after this code, and exits after deadline_exceeded.
		return count, connect.NewError(connect.CodeUnavailable, err)
	}
	_ = r.controller.SetReadDeadline(time.Time{})
	return count, err
}

type idleWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
}

func (w idleWriter) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		_ = w.controller.SetWriteDeadline(time.Now().Add(transferIdleTimeout)) // If it fails, so does the write.
		count, err := w.ResponseWriter.Write(chunk)
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}

func (w idleWriter) Flush() { _ = w.controller.Flush() }
