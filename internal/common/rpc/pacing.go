package rpc

import (
	"net"
	"time"
)

// TCP BBR leaves its startup phase only when the application fills the link for several round trips. Until then it sends each
// burst at 3 times the link's rate or more, and a short buffer drops a third. See journal/link-bytes.md.
const (
	// pacingInterval covers two round trips of a long link.
	pacingInterval = 400 * time.Millisecond
	// An interval is congested if it retransmits at least minLostCount segments and one in lossDivisor, which is above random loss,
	// and delivers minDeliveredBytes, which an outage does not.
	minLostCount      = 3
	lossDivisor       = 12
	minDeliveredBytes = 8 << 10
	// minPacingRate, in bytes per second, is what a studio's 1 Mbit/s leaves after headers and acknowledgements. TCP alone
	// handles a slower link.
	minPacingRate = 113_000
	// The rate grows by growthPerInterval times the number of busy intervals since the last congested one, so it stays near the
	// link's rate for seconds, and doubles within 7 s.
	growthPerInterval = 0.005
	// pacingLifetime removes the limit after the last congested interval. The next burst on a slow link restores it.
	pacingLifetime = 15 * time.Second
)

// socketCounts are the totals of a TCP socket's sending side.
type socketCounts struct {
	ackedBytes                    uint64
	sentCount, retransmittedCount uint32
}

// pacer limits a socket to the rate that its link delivered when it was last congested.
type pacer struct {
	last socketCounts
	// rate is in bytes per second. 0 is no limit.
	rate      float64
	busyCount int
	age       time.Duration
}

func (p *pacer) updateRate(counts socketCounts, elapsed time.Duration) {
	lostCount, sentCount := counts.retransmittedCount-p.last.retransmittedCount, counts.sentCount-p.last.sentCount
	deliveredBytes := counts.ackedBytes - p.last.ackedBytes
	deliveryRate := float64(deliveredBytes) / elapsed.Seconds()
	p.last, p.age = counts, p.age+elapsed
	switch {
	case lostCount >= minLostCount && lostCount*lossDivisor >= sentCount && deliveredBytes >= minDeliveredBytes:
		// A retransmission that fills a gap acknowledges many bytes at once, so the delivery rate can exceed the link's.
		if p.rate > 0 {
			deliveryRate = min(deliveryRate, p.rate)
		}
		p.rate, p.busyCount, p.age = max(minPacingRate, deliveryRate*(1-1.0/lossDivisor)), 0, 0
	case p.age > pacingLifetime:
		p.rate = 0
	case deliveryRate > p.rate*3/4:
		p.busyCount++
		p.rate *= 1 + growthPerInterval*float64(p.busyCount)
	}
}

type pacedListener struct{ net.Listener }

// PaceListener applies PaceSocket to each connection of a TCP listener.
func PaceListener(listener net.Listener) net.Listener { return pacedListener{listener} }

func (l pacedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return PaceSocket(socket), err
}
