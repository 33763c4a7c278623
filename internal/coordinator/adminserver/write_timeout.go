package adminserver

import (
	"net/http"
	"time"
)

// backupWriteTimeout bounds the write of one chunk. A backup pins a snapshot of the store, which delays the purge of deleted heads.
const backupWriteTimeout = 2 * time.Minute

// limitWriteTime ends a response if one write blocks for timeout, as it does when the client stops reading.
func limitWriteTime(next http.Handler, timeout time.Duration) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		next.ServeHTTP(timedWriter{ResponseWriter: writer, timeout: timeout}, request)
	})
}

type timedWriter struct {
	http.ResponseWriter
	timeout time.Duration
}

func (w timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w timedWriter) Write(data []byte) (int, error) {
	defer w.setDeadline()()
	return w.ResponseWriter.Write(data)
}

func (w timedWriter) Flush() {
	defer w.setDeadline()()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next write reports a failure.
}

func (w timedWriter) setDeadline() (reset func()) {
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.SetWriteDeadline(time.Now().Add(w.timeout)) // If it fails, so does the write.
	return func() { _ = controller.SetWriteDeadline(time.Time{}) }
}
