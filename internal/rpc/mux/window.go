package mux

import (
	"math"
	"sync"
)

const (
	// minCreditBytes is the credit that joins a frame of the opposite direction.
	minCreditBytes = 4 << 10
	// maxWithheldBytes is the credit that takes a write of its own. It is above two updates of 16 KB, and leaves a sender over
	// two thirds of each window.
	maxWithheldBytes = 40 << 10
)

// window is one end of the flow control of one direction. The connection's mutex guards it.
type window struct {
	connection *connection
	id         uint32
	isInbound  bool
	// remainingBytes may still be sent, and consumedBytes have been read and not yet credited.
	remainingBytes, consumedBytes int
	// hasChanged wakes the senders when there is credit or when a stream closes.
	hasChanged sync.Cond
}

func (c *connection) newWindow(id uint32, sizeBytes int) *window {
	return &window{connection: c, id: id, remainingBytes: sizeBytes, hasChanged: sync.Cond{L: &c.mutex}}
}

func (w *window) addCreditLocked(sizeBytes int) {
	w.remainingBytes += sizeBytes
	w.hasChanged.Broadcast()
}

func (w *window) consumeLocked(sizeBytes int) {
	limitBytes := maxWithheldBytes
	// While a client's heartbeats wait for credit behind its downloads, its own credit shows the server that it is alive.
	if requests := w.connection.requestWindow; w != requests && requests.remainingBytes <= 0 {
		limitBytes = minCreditBytes
	}
	for w.consumedBytes += sizeBytes; w.consumedBytes >= limitBytes; {
		w.connection.queueControlFrameLocked(frameCredit, w.id, w.takeCreditLocked())
	}
}

func (w *window) takeCreditLocked() int {
	creditBytes := min(w.consumedBytes, math.MaxUint16)
	w.consumedBytes, w.remainingBytes = w.consumedBytes-creditBytes, w.remainingBytes+creditBytes
	return creditBytes
}
