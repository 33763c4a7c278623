package server

import (
	"net/http"
	"time"
)

// A response ends, and frees its memory, if its client takes less than writePieceBytes of it within writeTimeout, and less than its share of a
// connection that carries minBodyBytesPerSecond.
const (
	writeTimeout    = 2 * time.Minute
	writePieceBytes = 64 << 10
	// pieceDuration is the time that one piece takes on the slowest connection.
	pieceDuration = writePieceBytes * time.Second / minBodyBytesPerSecond
)

// timeoutWriter applies writeTimeout. The connection's own timeout does not cover a stream that waits for its window.
type timeoutWriter struct {
	http.ResponseWriter
	connection *connection
}

func (w timeoutWriter) Write(data []byte) (totalCount int, err error) {
	controller := http.NewResponseController(w.ResponseWriter)
	for len(data) > 0 && err == nil {
		var count int
		timeout := max(writeTimeout, time.Duration(w.connection.callCount.Load())*pieceDuration)
		_ = controller.SetWriteDeadline(time.Now().Add(timeout))
		count, err = w.ResponseWriter.Write(data[:min(len(data), writePieceBytes)])
		data, totalCount = data[count:], totalCount+count
	}
	return totalCount, err
}

// Flush implements http.Flusher, which the Connect library requires for a stream.
func (w timeoutWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
