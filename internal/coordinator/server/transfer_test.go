package server_test

import (
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/model"
)

// maxLimitedDialCount is the dial count above which limitConnections has no effect, so that a transfer that never resumes ends.
const maxLimitedDialCount = 100

// limitConnections closes every connection once it has carried limitBytes in one direction. With isReset, the node
// loses bytes that it has not read yet. Without, it first reads them all, as it does when the link is the bottleneck.
func (l *faultyLink) limitConnections(isOutbound, isReset bool, limitBytes int64) {
	var byteCounts sync.Map
	l.onTransfer.Store(new(func(conn *faultyConn, isWrite bool, sizeBytes int) {
		if l.dialCount.Load() > maxLimitedDialCount {
			return
		}
		count, _ := byteCounts.LoadOrStore(conn, new(atomic.Int64))
		if isWrite == isOutbound && count.(*atomic.Int64).Add(int64(sizeBytes)) > limitBytes {
			conn.isSilent.Store(true)
			if socket := conn.Conn.(*memoryConn); isReset {
				socket.discardUnreadBytes()
			} else {
				socket.closeWrite()
				_, _ = io.Copy(io.Discard, socket)
			}
			_ = conn.Close()
		}
	}))
}

func (s *testStudio) getReceivedBytes() int {
	_, received := s.GetByteCounts()
	return int(received)
}

func TestTransfersResumeOnALinkThatBreaksBeforeEachEnds(t *testing.T) {
	runOnSimulatedClock(t, measureResumedTransfers)
}

func measureResumedTransfers(t *testing.T) {
	const deltaBytes, limitBytes = 384_000, 100_000
	cluster, mix := startMix(t, 3, 2, deltaBytes)
	sender, receiver := mix.cohort[0], mix.cohort[1]
	sender.link.limitConnections(true, false, limitBytes)
	receiver.link.limitConnections(false, true, limitBytes)
	mix.runRounds(1, 1)
	mix.requireFullRounds(1)
	require.Less(t, sender.getSentBytes(), 2*deltaBytes)
	require.Greater(t, sender.getSentBytes(), 3*limitBytes)
	require.Greater(t, sender.link.dialCount.Load(), int64(3), "the upload needs 4 connections")
	require.Greater(t, receiver.link.dialCount.Load(), int64(1), "the download was interrupted")

	// A reset loses at most the node's receive window of 128 KiB, and one chunk.
	const lateLimitBytes, maxLostBytes = 320_000, 170_000
	sender.link.limitConnections(true, true, lateLimitBytes)
	sentBytes, dialCount := sender.getSentBytes(), sender.link.dialCount.Load()
	mix.runRounds(2, 2)
	require.Greater(t, sender.link.dialCount.Load(), dialCount, "the upload was reset")
	require.Less(t, sender.getSentBytes()-sentBytes, deltaBytes+maxLostBytes)
	mix.requireFullRounds(2)

	manifest, values := mix.layout.GetManifest().CloneVT(), make([]float32, 4*deltaBytes)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range values[:200_000] {
		values[i] = random.Float32()
	}
	manifest.Name = "large"
	registered, err := model.NewModel(manifest, values, values)
	require.NoError(t, err)
	cluster.proposeCommand(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}})
	received, err := receiver.GetModel(cluster.ctx, "large")
	require.NoError(t, err)
	require.True(t, proto.Equal(registered, received))
	for _, studio := range mix.cohort {
		require.LessOrEqual(t, studio.link.dialCount.Load(), int64(maxLimitedDialCount), "a transfer did not resume")
	}
	cluster.checkHistory()
}

// versionCounter blocks the download of version 1 until isReleased is closed.
type versionCounter struct {
	client.NopObserver
	count      atomic.Int64
	isReleased chan struct{}
}

func (c *versionCounter) ObserveVersion(_ uint64, version *apiv1.Version) {
	if c.count.Add(1); version.GetReceipt().GetVersion() == 1 {
		<-c.isReleased
	}
}

func TestVersionsThatOvertakeADownloadAreSentOnce(t *testing.T) {
	runOnSimulatedClock(t, measureOvertakingVersions)
}

func measureOvertakingVersions(t *testing.T) {
	cluster, mix := startMix(t, 1, 2, 2*largeDeltaBytes)
	counter := &versionCounter{isReleased: make(chan struct{})}
	synchronizationCount := mix.cohort[0].getSynchronizationCount()
	mix.cohort[0].startClient(client.Config{Observer: counter})
	cluster.waitUntil(func() bool { return mix.cohort[0].getSynchronizationCount() > synchronizationCount })
	mix.runRounds(1, 1)
	cluster.waitUntil(func() bool { return counter.count.Load() == 1 })
	zeros := make([]float32, 8*largeDeltaBytes)
	small, err := mix.layout.EncodeDelta(0, zeros, append([]float32{10}, zeros[1:]...), apiv1.MaxBudgetBytes)
	require.NoError(t, err)
	for _, studio := range mix.cohort {
		require.NoError(t, studio.UploadDelta(cluster.ctx, &apiv1.DeltaHeader{Mix: mix.number, Round: 2, BaseVersion: 1}, small))
	}
	cluster.waitUntil(func() bool { return mix.cohort[0].getView(mix).status.GetVersion() == 2 })
	countBeforeRelease := counter.count.Load()
	close(counter.isReleased)
	mix.requireFullRounds(2)
	require.EqualValues(t, 2, counter.count.Load())
	require.EqualValues(t, 2, countBeforeRelease, "version 2 must arrive in its event")
}

func TestReconnectionWithHundredsOfMixesTakesAFewKilobytes(t *testing.T) {
	runOnSimulatedClock(t, measureReconnection)
}

func measureReconnection(t *testing.T) {
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	var requests sync.WaitGroup
	for range 30 {
		requests.Go(func() {
			for range 10 {
				cluster.createMix(mix.layout, 0, mix.cohort...)
			}
		})
	}
	requests.Wait()
	studio := mix.cohort[1]
	studio.moveToNode(cluster.nodes[0])
	sentBytes, receivedBytes := studio.getSentBytes(), studio.getReceivedBytes()
	studio.moveToNode(cluster.nodes[0])
	sentBytes, receivedBytes = studio.getSentBytes()-sentBytes, studio.getReceivedBytes()-receivedBytes
	t.Logf("sent %d bytes and received %d, with the TLS handshake", sentBytes, receivedBytes)
	require.Positive(t, min(sentBytes, receivedBytes))
	require.Less(t, max(sentBytes, receivedBytes), 8000)
	mix.runRounds(1, 1)
	mix.requireFullRounds(1)
}
