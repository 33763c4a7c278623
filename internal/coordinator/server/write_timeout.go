package server

import (
	"net/http"
	"sync"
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
	for len(data) > 0 && err == nil {
		var count int
		count, err = w.writePiece(data[:min(len(data), writePieceBytes)])
		data, totalCount = data[count:], totalCount+count
	}
	return totalCount, err
}

// writePiece extends its deadline for the calls that begin while it waits, because they take their share of the connection.
func (w timeoutWriter) writePiece(piece []byte) (int, error) {
	controller, startTime := http.NewResponseController(w.ResponseWriter), time.Now()
	var (
		mutex   sync.Mutex // guards the variables below, and keeps a timer from using controller after the handler has returned
		timeout time.Duration
		timer   *time.Timer
		isDone  bool
	)
	extendDeadline := func() {
		timeout = max(timeout, writeTimeout, time.Duration(w.connection.callCount.Load())*pieceDuration)
		_ = controller.SetWriteDeadline(startTime.Add(timeout))
	}
	extendDeadline()
	mutex.Lock()
	timer = time.AfterFunc(pieceDuration, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if !isDone {
			extendDeadline()
			timer.Reset(pieceDuration)
		}
	})
	mutex.Unlock()
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		isDone = true
		timer.Stop()
	}()
	return w.ResponseWriter.Write(piece)
}

// Flush implements http.Flusher, which the Connect library requires for a stream.
func (w timeoutWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
