// Package shaper emulates the network between the processes of a simulation.
//
// Every process is a Host with its own HTTP CONNECT proxy, so the source and the destination of each connection are
// known. A host has one link, shared by all its connections, with a rate per direction and a propagation delay.
//
// A link is a FIFO queue in virtual time: a segment's delivery time is computed when the segment is read, from the end
// of the previous segment's transmission. A goroutine that is scheduled late therefore delays one delivery and does
// not reduce the rate, unless it is later than BufferDuration.
package shaper

import (
	"context"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

const (
	// BufferDuration is the capacity of a link's queue, as transmission time at the current rate. Each connection
	// may hold one more segment.
	BufferDuration = 100 * time.Millisecond
	// segmentDuration is the transmission time of a full segment. It bounds the number of timer events per second.
	segmentDuration = 10 * time.Millisecond
	minSegmentBytes = 1460
	maxSegmentBytes = 64 << 10
)

// Direction is the uplink or the downlink of a host. It is safe for concurrent use.
type Direction struct {
	mutex sync.Mutex // guards all fields
	// rateKbps is in 1,000 bit/s. 0 is unlimited.
	rateKbps float64
	// idleTime is when the last queued segment has been transmitted.
	idleTime  time.Time
	byteCount uint64
	// blockCount is the number of active partitions. unblocked is closed when it returns to 0.
	blockCount int
	unblocked  chan struct{}
}

// SetRate sets the rate of segments that are not queued yet. 0 is unlimited.
func (d *Direction) SetRate(rateKbps float64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.rateKbps = rateKbps
}

// GetByteCount returns the number of bytes that have entered the link in this direction.
func (d *Direction) GetByteCount() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.byteCount
}

// Block stops all delivery, including that of connection requests and closes, until the matching Unblock. Neither end
// gets an error. Data of a connection that is still open arrives afterwards, as after a TCP retransmission.
func (d *Direction) Block() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.blockCount++; d.blockCount == 1 {
		d.unblocked = make(chan struct{})
	}
}

// Unblock reverts one call of Block.
func (d *Direction) Unblock() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.blockCount--; d.blockCount == 0 {
		close(d.unblocked)
		d.unblocked = nil
	}
}

// getUnblockedSignal returns nil if the direction is not blocked.
func (d *Direction) getUnblockedSignal() <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.unblocked
}

func (d *Direction) getSegmentBytes() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.rateKbps == 0 {
		return maxSegmentBytes
	}
	return int(min(max(d.rateKbps*1000/8*segmentDuration.Seconds(), minSegmentBytes), maxSegmentBytes))
}

// reserveTransmission queues sizeBytes at now and returns when their transmission ends.
func (d *Direction) reserveTransmission(now time.Time, sizeBytes int) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.byteCount += uint64(sizeBytes)
	if d.rateKbps == 0 {
		return now
	}
	transmission := time.Duration(float64(sizeBytes) * 8 / (d.rateKbps * 1000) * float64(time.Second))
	d.idleTime = selectLaterTime(d.idleTime, now).Add(transmission)
	return d.idleTime
}

// path is one direction of a connection: the sender's uplink and the receiver's downlink.
type path struct {
	uplink, downlink *Direction
	delay            time.Duration
}

func newPath(sender, receiver *Host) path {
	return path{uplink: &sender.Uplink, downlink: &receiver.Downlink, delay: (sender.roundTrip + receiver.roundTrip) / 2}
}

func (p path) getSegmentBytes() int {
	return min(p.uplink.getSegmentBytes(), p.downlink.getSegmentBytes())
}

// reserveTransmission returns when both links have transmitted sizeBytes.
func (p path) reserveTransmission(sizeBytes int) time.Time {
	now := time.Now()
	return selectLaterTime(p.uplink.reserveTransmission(now, sizeBytes), p.downlink.reserveTransmission(now, sizeBytes))
}

// waitUntilUnblocked returns nil once neither link is blocked.
func (p path) waitUntilUnblocked(ctx context.Context) error {
	for {
		signal := p.uplink.getUnblockedSignal()
		if signal == nil {
			signal = p.downlink.getUnblockedSignal()
		}
		if signal == nil {
			return nil
		}
		select {
		case <-signal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// waitForDelivery returns nil once deliveryTime has passed and the path is not blocked.
func (p path) waitForDelivery(ctx context.Context, deliveryTime time.Time) error {
	if err := clock.SleepUntil(ctx, deliveryTime); err != nil {
		return err
	}
	return p.waitUntilUnblocked(ctx)
}

func selectLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
