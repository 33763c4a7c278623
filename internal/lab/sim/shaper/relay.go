package shaper

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// maxQueuedSegments bounds what one direction of a connection holds while it propagates or the receiver does not
// read, like a TCP window. At segmentDuration per segment it sustains the full rate up to a one-way delay of 2.4 s.
const maxQueuedSegments = 256

// segment is data in flight. A segment without data is the sender's close.
type segment struct {
	data         []byte
	deliveryTime time.Time
}

// relayConnection copies data in both directions until the close of one end has reached the other, or ctx ends.
// It then closes both ends.
func relayConnection(ctx context.Context, client, server io.ReadWriteCloser, request, response path) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	startCopy := func(sender io.Reader, receiver io.Writer, route path) {
		queue := make(chan segment, maxQueuedSegments)
		group.Go(func() { route.readSegments(ctx, sender, queue) })
		group.Go(func() {
			route.deliverSegments(ctx, receiver, queue)
			cancel()
		})
	}
	startCopy(client, server, request)
	startCopy(server, client, response)
	<-ctx.Done()
	_ = client.Close()
	_ = server.Close()
	group.Wait()
}

// readSegments queues the sender's data and finally its close. It stops reading while the link's buffer is full.
func (p path) readSegments(ctx context.Context, sender io.Reader, queue chan<- segment) {
	var buffer []byte
	for {
		if segmentBytes := p.getSegmentBytes(); len(buffer) != segmentBytes {
			buffer = make([]byte, segmentBytes)
		}
		// Any read error is forwarded as a close, which is a segment of 0 bytes.
		sizeBytes, _ := io.ReadAtLeast(sender, buffer, 1)
		if p.waitUntilUnblocked(ctx) != nil {
			return
		}
		transmissionEnd := p.reserveTransmission(sizeBytes)
		select {
		case queue <- segment{data: bytes.Clone(buffer[:sizeBytes]), deliveryTime: transmissionEnd.Add(p.delay)}:
		case <-ctx.Done():
			return
		}
		if sizeBytes == 0 || clock.SleepUntil(ctx, transmissionEnd.Add(-BufferDuration)) != nil {
			return
		}
	}
}

// deliverSegments writes each segment at its delivery time, and returns when the sender's close is due.
func (p path) deliverSegments(ctx context.Context, receiver io.Writer, queue <-chan segment) {
	for {
		select {
		case next := <-queue:
			if p.waitForDelivery(ctx, next.deliveryTime) != nil || len(next.data) == 0 {
				return
			}
			// A write fails if the receiver has closed. The opposite direction reports that, after its delay.
			_, _ = receiver.Write(next.data)
		case <-ctx.Done():
			return
		}
	}
}
