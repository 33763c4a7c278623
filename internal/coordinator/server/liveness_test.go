package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// slowApplyDelay lets a node apply a proposal of its own often enough, and each after 1 to 2 times that delay.
const slowApplyDelay = 1800 * time.Millisecond

func TestLaggingNodeShedsItsClientsUntilItHasCaughtUp(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 3, 2, smallDeltaBytes)
		lagging, studio := cluster.findNode(false), mix.cohort[0]
		studio.moveToNode(lagging)
		synchronizationCount := studio.getSynchronizationCount()
		lagging.applyDelay.Store(int64(slowApplyDelay))
		cluster.waitUntil(func() bool { return studio.getSynchronizationCount() > synchronizationCount })
		mix.runRounds(1, 2)
		require.False(t, lagging.server.CanServe())
		lagging.applyDelay.Store(0)
		cluster.waitUntil(lagging.server.CanServe)
		mix.requireFullRounds(2)
		cluster.checkHistory()
	})
}

func TestEquallySlowNodesKeepTheirClients(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 3, 3, smallDeltaBytes)
		var dialCounts []int64
		for i, studio := range mix.cohort {
			studio.moveToNode(cluster.nodes[i])
			dialCounts = append(dialCounts, studio.link.dialCount.Load())
		}
		for _, node := range cluster.nodes {
			node.applyDelay.Store(int64(slowApplyDelay))
		}
		mix.runRounds(1, 2)
		for i, studio := range mix.cohort {
			require.Equal(t, dialCounts[i], studio.link.dialCount.Load())
			cluster.nodes[i].applyDelay.Store(0)
		}
	})
}

func TestIdleUnsubscribedConnectionIsSilentAndStaysOpen(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
		link := new(faultyLink)
		workstation := cluster.newClient(client.Config{TLS: mix.cohort[0].tls, Dial: link.dialAddress})
		header, payload := mix.newDelta(1, 0)
		require.NoError(t, workstation.UploadDelta(cluster.ctx, header, payload))
		cluster.waitUntil(func() bool {
			sentBefore, receivedBefore := workstation.GetByteCounts()
			time.Sleep(2500 * time.Millisecond)
			sent, received := workstation.GetByteCounts()
			return sent == sentBefore && received == receivedBefore
		})
		require.NoError(t, workstation.UploadDelta(cluster.ctx, header, payload))
		require.EqualValues(t, 1, link.dialCount.Load())
	})
}

// startWorkstation returns a connected, unsubscribed client of the mix's first studio.
func startWorkstation(mix *testMix, uplinkBytesPerSecond int64) (*client.Client, *faultyLink) {
	link := new(faultyLink)
	link.uplinkBytesPerSecond.Store(uplinkBytesPerSecond)
	workstation := mix.cluster.newClient(client.Config{TLS: mix.cohort[0].tls, Dial: link.dialAddress})
	_, err := workstation.GetSharing(mix.cluster.ctx)
	require.NoError(mix.cluster.t, err)
	return workstation, link
}

func TestUnsubscribedClientLeavesASilentNode(t *testing.T) {
	for _, deltaBytes := range []int{smallDeltaBytes, largeDeltaBytes} {
		runOnSimulatedClock(t, func(t *testing.T) {
			cluster, mix := startMix(t, 1, 2, deltaBytes)
			workstation, link := startWorkstation(mix, 0)
			link.silenceConnections()
			header, payload := mix.newDelta(1, 0)
			require.NoError(t, workstation.UploadDelta(cluster.ctx, header, payload))
			link.silenceConnections()
			_, err := workstation.GetSharing(cluster.ctx)
			require.NoError(t, err)
			require.EqualValues(t, 3, link.dialCount.Load())
			link.silenceConnections()
			cluster.waitUntil(func() bool {
				ctx, cancel := context.WithTimeout(cluster.ctx, 400*time.Millisecond)
				defer cancel()
				return workstation.UploadDelta(ctx, header, payload) == nil
			})
		})
	}
}

func TestUnsubscribedClientStaysWhileItsUploadIsSlow(t *testing.T) {
	for name, testCase := range map[string]struct {
		uplinkBytesPerSecond int64
		applyDelay           time.Duration
	}{"one message takes 3 s": {uplinkBytesPerSecond: 5000}, "the reply takes 2 to 4 s": {applyDelay: slowApplyDelay}} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) {
				cluster, mix := startMix(t, 1, 2, 16_000)
				workstation, link := startWorkstation(mix, testCase.uplinkBytesPerSecond)
				cluster.nodes[0].applyDelay.Store(int64(testCase.applyDelay))
				startTime := time.Now()
				header, payload := mix.newDelta(1, 0)
				require.NoError(t, workstation.UploadDelta(cluster.ctx, header, payload))
				require.GreaterOrEqual(t, time.Since(startTime), slowApplyDelay)
				require.EqualValues(t, 1, link.dialCount.Load())
			})
		})
	}
}

func TestUnsubscribedClientStaysWhileItsUplinkIsCongested(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	workstation, link := startWorkstation(mix, 0)
	// A reply shows that the node has the Hello. Until then it sends heartbeats, and the client would never dial again.
	header, payload := mix.newDelta(1, 0)
	require.NoError(t, workstation.UploadDelta(cluster.ctx, header, payload))
	sessionConn := link.conns[0]
	// Nothing leaves until the client has dialed again. The handshake then waits behind the request.
	link.onTransfer.Store(new(func(conn *faultyConn, isWrite bool, _ int) {
		if conn != sessionConn {
			<-conn.closed
		} else if isWrite {
			cluster.waitUntil(func() bool { return link.dialCount.Load() > 1 })
		}
	}))
	require.NoError(t, workstation.UploadDelta(cluster.ctx, header, payload))
	select {
	case <-sessionConn.closed:
		require.Fail(t, "the client has closed its connection")
	default:
	}
}

func TestOnlyTheNodeWithASlowNetworkShedsItsClients(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 3, 2, smallDeltaBytes)
		slow, moving, staying := cluster.findNode(false), mix.cohort[0], mix.cohort[1]
		moving.moveToNode(slow)
		staying.moveToNode(cluster.findNode(true))
		synchronizationCount, dialCount := moving.getSynchronizationCount(), staying.link.dialCount.Load()
		slow.peerLink.onTransfer.Store(new(func(_ *faultyConn, isWrite bool, _ int) {
			if !isWrite {
				time.Sleep(150 * time.Millisecond)
			}
		}))
		cluster.waitUntil(func() bool { return moving.getSynchronizationCount() > synchronizationCount })
		require.Equal(t, protocol.DegradedNetwork, slow.GetStatus().Degradation)
		require.True(t, slow.GetStatus().IsDraining)
		mix.runRounds(1, 2)
		require.False(t, slow.server.CanServe())
		slow.peerLink.onTransfer.Store(nil)
		cluster.waitUntil(slow.server.CanServe)
		mix.requireFullRounds(2)
		require.Equal(t, dialCount, staying.link.dialCount.Load())
	})
}

func TestSessionStartsAndLastsWithARoundTripAboveTheSilenceTimeout(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studio := cluster.startStudios(1)[0]
		studio.link.uplinkDelay.Store(int64(3 * time.Second))
		dialCount, synchronizationCount := studio.link.dialCount.Load(), studio.getSynchronizationCount()
		studio.link.cutConnections()
		time.Sleep(time.Minute)
		require.Equal(t, synchronizationCount+1, studio.getSynchronizationCount())
		_, err := studio.GetSharing(cluster.ctx)
		require.NoError(t, err)
		require.Equal(t, dialCount+1, studio.link.dialCount.Load())
	})
}
