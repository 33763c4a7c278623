package server_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestSlowUploadResumesOnAnotherNodeAfterEachLoss(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		const partBytes = 20_000
		cluster, mix := startMix(t, 5, 2, largeDeltaBytes)
		header, payload := mix.newDelta(1, 0)
		leader := cluster.findNode(true)
		followers := slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *testNode) bool { return node == leader })
		for index, node := range followers[:3] {
			ctx, cancel := context.WithCancel(cluster.ctx)
			stream := mix.cohort[0].newRawClient(node).UploadDelta(ctx)
			require.NoError(t, stream.Send(&apiv1.UploadDeltaRequest{Offer: newOffer(header, payload, 1), CanResume: true}))
			response, err := stream.Receive()
			require.NoError(t, err)
			require.True(t, response.GetIsBodyRequested(), "response: %v", response)
			require.EqualValues(t, index*partBytes, response.GetOffsetBytes())
			rest := payload[response.GetOffsetBytes():]
			if index == 2 {
				sendBody(stream, rest)
				require.NoError(t, receiveResult(t, stream))
			} else {
				for chunk := range slices.Chunk(rest[:partBytes], partBytes/4) {
					require.NoError(t, stream.Send(&apiv1.UploadDeltaRequest{Chunk: chunk}))
					time.Sleep(200 * time.Millisecond)
				}
				node.stop()
			}
			cancel()
			_ = stream.CloseRequest()
		}
	})
}
