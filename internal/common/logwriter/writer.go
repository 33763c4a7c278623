// Package logwriter keeps a service from blocking on a log whose reader has stalled.
package logwriter

import (
	"bytes"
	"io"
	"os"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 1 << 20
	flushTimeout   = 2 * time.Second
)

// Stderr is the log of a node, an agent or a worker. Flush it before the process exits.
var Stderr = New(os.Stderr)

// Writer queues each Write as one line for a background goroutine. It drops the lines that exceed maxQueuedBytes or that the
// output refuses.
type Writer struct {
	output io.Writer

	mutex       sync.Mutex // guards the fields below
	lines       [][]byte
	queuedBytes int
	// drained is closed when the goroutine ends. It is nil while there is none.
	drained                         chan struct{}
	droppedCount, reportedDropCount uint64
	reportDrops                     func(lineCount uint64)
}

// New returns a Writer for output.
func New(output io.Writer) *Writer { return &Writer{output: output, reportDrops: func(uint64) {}} }

// SetDropReporter makes the writer call report, which may write to it, when the output accepts a line after others were dropped.
func (w *Writer) SetDropReporter(report func(lineCount uint64)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.reportDrops = report
}

// Write never blocks and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes+len(line) > maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
		line := w.lines[0]
		w.mutex.Unlock()
		_, err := w.output.Write(line)
		w.mutex.Lock()
		w.lines, w.queuedBytes = w.lines[1:], w.queuedBytes-len(line)
		if err != nil {
			w.droppedCount++
		} else if lineCount := w.droppedCount - w.reportedDropCount; lineCount > 0 && w.queuedBytes < maxQueuedBytes/2 {
			report := w.reportDrops
			w.reportedDropCount = w.droppedCount
			w.mutex.Unlock()
			report(lineCount)
			w.mutex.Lock()
		}
	}
	close(w.drained)
	w.drained = nil
}

// Flush waits until the queue is empty, but at most for flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}

// GetDroppedLineCount returns the number of lines that were dropped since New.
func (w *Writer) GetDroppedLineCount() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount
}
