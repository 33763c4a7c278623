package server

import (
	"net/http"
	"time"
)

// A response ends, and frees its memory, if its client takes less than writePieceBytes of it within writeTimeout. That is about half of what
// each of 128 streams gets of a 1 Mbit/s link.
const (
	writeTimeout    = 2 * time.Minute
	writePieceBytes = 64 << 10
)

// timeoutWriter applies writeTimeout. The connection's own timeout does not cover a stream that waits for its window.
type timeoutWriter struct {
	http.ResponseWriter
}

func (w timeoutWriter) Write(data []byte) (totalCount int, err error) {
	controller := http.NewResponseController(w.ResponseWriter)
	for len(data) > 0 && err == nil {
		var count int
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
		count, err = w.ResponseWriter.Write(data[:min(len(data), writePieceBytes)])
		data, totalCount = data[count:], totalCount+count
	}
	return totalCount, err
}

// Flush implements http.Flusher, which the Connect library requires for a stream.
func (w timeoutWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
