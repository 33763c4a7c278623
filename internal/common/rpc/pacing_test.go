package rpc

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
)

// sendIntervals models a sender that always has data, and offers 3 times linkRate without a limit.
func sendIntervals(p *pacer, intervalCount int, linkRate, randomLoss float64) (deliveryRate, lostFraction float64) {
	const segmentBytes = 1448
	for range intervalCount {
		offeredRate, counts := min(cmp.Or(p.rate, 3*linkRate), 3*linkRate), p.last
		deliveredRate := min(offeredRate, linkRate) * (1 - randomLoss)
		counts.ackedBytes += uint64(deliveredRate * pacingInterval.Seconds())
		counts.sentCount += uint32(offeredRate * pacingInterval.Seconds() / segmentBytes)
		counts.retransmittedCount += uint32((offeredRate - deliveredRate) * pacingInterval.Seconds() / segmentBytes)
		p.updateRate(counts, pacingInterval)
		deliveryRate += deliveredRate / float64(intervalCount)
		lostFraction += (1 - deliveredRate/offeredRate) / float64(intervalCount)
	}
	return deliveryRate, lostFraction
}

func TestPacerFollowsTheLinkRate(t *testing.T) {
	var p pacer
	for _, linkRate := range []float64{120_000, 2_500_000, 500_000, 120_000} {
		sendIntervals(&p, 50, linkRate, 0.02)
		deliveryRate, lostFraction := sendIntervals(&p, 100, linkRate, 0.02)
		require.Greater(t, deliveryRate, 0.9*linkRate)
		require.Less(t, lostFraction, 0.06)
	}
}

func TestOnlyRecentCongestionLimitsTheRate(t *testing.T) {
	var p pacer
	p.updateRate(socketCounts{ackedBytes: 1 << 20, sentCount: 750, retransmittedCount: 30}, pacingInterval)
	require.Zero(t, p.rate, "random loss")
	p.updateRate(socketCounts{ackedBytes: 1<<20 + 300, sentCount: 758, retransmittedCount: 33}, 5*pacingInterval)
	require.Zero(t, p.rate, "an outage")
	p.updateRate(socketCounts{ackedBytes: 1<<20 + 30_000, sentCount: 790, retransmittedCount: 43}, pacingInterval)
	require.EqualValues(t, minPacingRate, p.rate)
	p.updateRate(p.last, pacingLifetime+pacingInterval)
	require.Zero(t, p.rate)
}
