package server_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestLinkCutMidUploadCountsOnce(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 3, 2, deltaBytes)
		hasCut := mix.cohort[0].link.cutAfterBytes(true, deltaBytes/2)
		mix.runRounds(1, 1)
		require.True(t, hasCut.Load())
		mix.requireFullRounds(1)
		cluster.checkHistory()
	})
}

func TestLinkCutBeforeAcknowledgementSendsNoSecondBody(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 1, 2, deltaBytes)
		studio := mix.cohort[0]
		var hasSilenced atomic.Bool
		cluster.nodes[0].interceptProposal.Store(new(func(encoded []byte) error {
			command := new(statepb.Command)
			if proto.Unmarshal(encoded, command) == nil && command.GetUpload() != nil && !hasSilenced.Swap(true) {
				studio.link.silenceConnections()
			}
			return nil
		}))
		require.NoError(t, mix.uploadDelta(0, 1))
		require.Greater(t, studio.link.dialCount.Load(), int64(1))
		require.Less(t, studio.getSentBytes(), 2*largeDeltaBytes)
		require.NoError(t, mix.uploadDelta(1, 1))
		mix.requireFullRounds(1)
		cluster.checkHistory()
	})
}

func TestLinkCutMidDownloadResumesInOrder(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 3, 2, largeDeltaBytes)
	hasCut := mix.cohort[1].link.cutAfterBytes(false, largeDeltaBytes*3/2)
	mix.runRounds(1, 3)
	mix.requireFullRounds(3)
	require.True(t, hasCut.Load())
	cluster.checkHistory()
}

func TestLossOfTheDownloadConnectionKeepsTheSession(t *testing.T) {
	runOnSimulatedClock(t, closeEachDownloadConnection)
}

func closeEachDownloadConnection(t *testing.T) {
	cluster, mix := startMix(t, 1, 2, largeDeltaBytes)
	var sessionConn atomic.Pointer[faultyConn]
	var downloadedBytes atomic.Int64
	mix.cohort[1].link.onTransfer.Store(new(func(conn *faultyConn, isWrite bool, sizeBytes int) {
		sessionConn.CompareAndSwap(nil, conn)
		if conn != sessionConn.Load() && !isWrite && downloadedBytes.Add(int64(sizeBytes)) > largeDeltaBytes/2 {
			_ = conn.Close()
		}
	}))
	synchronizationCount := mix.cohort[1].getSynchronizationCount()
	mix.runRounds(1, 11)
	mix.requireFullRounds(11)
	require.Greater(t, downloadedBytes.Load(), int64(largeDeltaBytes/2), "no version used a second connection")
	require.Equal(t, synchronizationCount, mix.cohort[1].getSynchronizationCount())
	cluster.checkHistory()
}

// TCP delivers no later message after a lost one, so the loss of a message is the loss of its connection at that point.
func TestLosingAnySingleMessageStallsNoMix(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster := startCluster(t, 1)
		layout := cluster.registerModel(deltaBytes / 2)
		studios := cluster.startStudios(2)
		for lostIndex := int64(1); ; lostIndex++ {
			var transferCount atomic.Int64
			studios[0].link.onTransfer.Store(new(func(conn *faultyConn, _ bool, _ int) {
				if transferCount.Add(1) == lostIndex {
					conn.isSilent.Store(true)
					_ = conn.Close()
				}
			}))
			studios[0].startClient(client.Config{Dial: studios[0].link.dialAddress, Observer: studios[0].recorder})
			mix := cluster.createMix(layout, 0, studios...)
			mix.runRounds(1, 1)
			mix.requireFullRounds(1)
			if transferCount.Load() < lostIndex {
				break
			}
		}
		cluster.checkHistory()
	})
}

func TestSilentlyDroppedIdleConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	mix.cohort[0].link.silenceConnections()
	cluster.waitUntil(func() bool { return mix.cohort[0].getSynchronizationCount() > 1 })
	mix.runRounds(1, 1)
	mix.requireFullRounds(1)
}

func TestBacklogOnSlowUplinkDoesNotExceedTheHelloTimeout(t *testing.T) {
	t.Parallel()
	const deltaBytes, uploadCount, uplinkBytesPerSecond = 2000, 50, 50_000
	cluster := startCluster(t, 1, func(cluster *testCluster) { cluster.bodyTimeout = time.Second })
	mix := cluster.createMix(cluster.registerModel(deltaBytes), 0, cluster.startStudios(2)...)
	var started, uploads sync.WaitGroup
	started.Add(uploadCount)
	slow := cluster.newClient(client.Config{
		TLS: mix.cohort[0].tls, MaxUplinkBytesPerSecond: uplinkBytesPerSecond,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			started.Wait()
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	header, payload := mix.newDelta(1, 0)
	for range uploadCount {
		uploads.Go(func() {
			started.Done()
			assert.NoError(t, slow.UploadDelta(cluster.ctx, header, payload))
		})
	}
	uploads.Wait()
}

func TestDownloadsDoNotBlockEventsWhileTheUplinkIsCongested(t *testing.T) {
	runOnSimulatedClock(t, cancelMixBehindBlockedDownload)
}

func cancelMixBehindBlockedDownload(t *testing.T) {
	cluster, mix := startMix(t, 1, 3, 300_000)
	other := cluster.createMix(mix.layout, 0, mix.cohort[0], mix.cohort[2])
	congested := mix.cohort[2]
	require.NoError(t, mix.uploadDelta(2, 1))
	require.NoError(t, mix.uploadDelta(1, 1))
	// Once the download of version 1 has begun, nothing leaves the studio, not even a window update.
	var receivedBytes atomic.Int64
	release := make(chan struct{})
	defer close(release)
	congested.link.onTransfer.Store(new(func(_ *faultyConn, isWrite bool, sizeBytes int) {
		if !isWrite {
			receivedBytes.Add(int64(sizeBytes))
		} else if receivedBytes.Load() > 8000 {
			<-release
		}
	}))
	require.NoError(t, mix.uploadDelta(0, 1))
	cluster.waitUntil(func() bool { return receivedBytes.Load() > 190<<10 })
	_, err := mix.cohort[0].CancelMix(cluster.ctx, other.number)
	require.NoError(t, err)
	cluster.waitUntil(func() bool { return congested.getView(other).status.GetState().IsFinal() })
}

func TestStudioOfflineAndBackOnline(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	getState := func() apiv1.MixState { return mix.cohort[0].getView(mix).status.GetState() }
	mix.cohort[1].link.setPartition(true)
	cluster.waitUntil(func() bool { return getState() == apiv1.MixState_MIX_STATE_WAITING })
	require.True(t, cluster.getStudioRecord(mix.cohort[0].id).GetIsOnline(), "heartbeats alone keep a studio online")
	mix.cohort[1].SetBacklog(7 * time.Second)
	mix.cohort[1].link.setPartition(false)
	cluster.waitUntil(func() bool { return getState() == apiv1.MixState_MIX_STATE_RUNNING })
	require.EqualValues(t, 7000, cluster.getStudioRecord(mix.cohort[1].id).GetBacklogMs())
}

func TestMixThatEndedDuringOutageGetsFinalEvent(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	absent := mix.cohort[1]
	cluster.waitUntil(func() bool { return absent.getView(mix).status != nil })
	absent.link.setPartition(true)
	_, err := mix.cohort[0].CancelMix(cluster.ctx, mix.number)
	require.NoError(t, err)
	absent.link.setPartition(false)
	cluster.waitUntil(func() bool { return absent.getView(mix).status.GetState() == apiv1.MixState_MIX_STATE_CANCELLED })
}

func TestReplyIsNoLaterThanItsEvent(t *testing.T) {
	t.Parallel()
	_, mix := startMix(t, 1, 2, smallDeltaBytes)
	stream := openRawSession(t, mix.cohort[0], &apiv1.Hello{IsSubscribed: true})
	receiveUntil(t, stream, (*apiv1.SessionResponse).GetIsSynchronized)
	for round := uint32(1); round <= 12; round++ {
		require.NoError(t, mix.uploadDelta(1, round))
		header, payload := mix.newDelta(round, 0)
		require.NoError(t,
			stream.Send(&apiv1.SessionRequest{Uploads: []*apiv1.Upload{{RequestId: uint64(round), Header: header, Payload: payload}}}))
		hasReply := false
		response := receiveUntil(t, stream, func(response *apiv1.SessionResponse) bool {
			hasReply = hasReply || len(response.GetReplies()) > 0
			return len(response.GetEvents()) > 0 && response.GetEvents()[0].GetStatus().GetVersion() == round
		})
		require.True(t, hasReply)
		require.Nil(t, response.GetEvents()[0].GetSpec(), "only the first event has the spec")
		require.Len(t, response.GetEvents()[0].GetVersions(), 1)
	}
}

func TestWaitingOfferTakesOverFromFailedSender(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 3, 2, largeDeltaBytes)
		studio := mix.cohort[0]
		header, payload := mix.newDelta(1, 0)
		_, other := mix.newDelta(1, 5)
		offerOnNode := func(nodeIndex int, payload []byte, token uint64) *rawUpload {
			return sendOffer(cluster.ctx, studio.newRawClient(cluster.nodes[nodeIndex]), newOffer(header, payload, token))
		}
		failing := offerOnNode(0, payload, 1)
		requireBodyRequest(t, failing)
		successor := offerOnNode(1, payload, 2)
		sendBody(failing, payload[:100])
		requireBodyRequest(t, successor)
		duplicate, conflicting := offerOnNode(2, payload, 3), offerOnNode(0, other, 4)
		sendBody(successor, payload)
		require.NoError(t, receiveResult(t, successor))
		require.NoError(t, receiveResult(t, duplicate))
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, receiveResult(t, conflicting))
	})
}

func TestBodyIsStoppedWhenItsMixEnds(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, largeDeltaBytes)
	header, payload := mix.newDelta(1, 0)
	stream := sendOffer(cluster.ctx, mix.cohort[1].newRawClient(cluster.nodes[0]), newOffer(header, payload, 1))
	requireBodyRequest(t, stream)
	_, err := mix.cohort[0].CancelMix(cluster.ctx, mix.number)
	require.NoError(t, err)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, receiveResult(t, stream))
}

func TestReloadWithEmptyStateIsNoRevocation(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 3, 2, smallDeltaBytes)
	node := cluster.nodes[0]
	stream := openRawSession(t, mix.cohort[0], &apiv1.Hello{IsSubscribed: true})
	receiveUntil(t, stream, (*apiv1.SessionResponse).GetIsSynchronized)
	mix.cohort[0].moveToNode(node)
	// A node that discards its disk applies nothing until it has a snapshot, and has no peer until it rejoins.
	node.peerLink.refuseConnections()
	node.applyGate.Lock()
	defer node.applyGate.Unlock()
	require.NoError(t, node.stateMachine.Load(kv.Memory{}))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(receiveError(stream)))
	mix.runRounds(1, 1)
	require.Empty(t, mix.cohort[0].sessionResult)
}
