package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestSmallChunksArePaced(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster, mix := startMix(t, 1, 2, largeDeltaBytes)
		header, payload := mix.newDelta(1, 0)
		stream := mix.cohort[0].newRawClient(cluster.nodes[0]).UploadDelta(cluster.ctx)
		require.NoError(t, stream.Send(&apiv1.UploadDeltaRequest{Offer: newOffer(header, payload, 1)}))
		_, err := stream.Receive()
		require.NoError(t, err)
		startTime := time.Now()
		for chunk := range slices.Chunk(payload[:7000], 1) {
			require.NoError(t, stream.Send(&apiv1.UploadDeltaRequest{Chunk: chunk}))
		}
		sendBody(stream, payload[7000:])
		require.NoError(t, receiveResult(t, stream))
		require.Greater(t, time.Since(startTime), 350*time.Millisecond, "2,000 chunks exceed the burst, on the simulated clock")
	})
}

func TestEmptySessionMessagesArePaced(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		stream := cluster.startStudios(1)[0].newRawClient(cluster.nodes[0]).OpenSession(cluster.ctx)
		defer func() { _ = stream.CloseRequest() }()
		hello := &apiv1.SessionRequest{Hello: &apiv1.Hello{ProtocolVersion: apiv1.ProtocolVersion}}
		require.NoError(t, stream.Send(hello))
		startTime := time.Now()
		for range 7000 {
			require.NoError(t, stream.Send(new(apiv1.SessionRequest)))
		}
		err := stream.Send(hello)
		for err == nil {
			_, err = stream.Receive()
		}
		require.ErrorContains(t, err, "one Hello")
		require.Greater(t, time.Since(startTime), 350*time.Millisecond, "2,000 messages exceed the burst, on the simulated clock")
	})
}
