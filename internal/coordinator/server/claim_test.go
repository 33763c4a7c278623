package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// settleDelay of the simulated clock lets a node handle everything that was sent to it.
	settleDelay = 100 * time.Millisecond
	// maxWakeDelay is far below the interval at which a waiting offer polls, which is a third of state.ClaimDuration.
	maxWakeDelay = time.Second
)

func TestWaitingOfferIsAnsweredAtOnceWhenTheClaimEnds(t *testing.T) {
	type claimHolder struct {
		*testMix
		stream  *rawUpload
		cancel  context.CancelFunc
		payload []byte
	}
	for name, test := range map[string]struct {
		endClaim        func(*testing.T, claimHolder)
		isBodyRequested bool
		refusalCode     apiv1.RefusalCode
	}{
		"the holder disconnects": {isBodyRequested: true, endClaim: func(_ *testing.T, holder claimHolder) {
			holder.cancel()
			_ = holder.stream.CloseRequest()
		}},
		"the holder's body is refused": {isBodyRequested: true, endClaim: func(t *testing.T, holder claimHolder) {
			sendBody(holder.stream, holder.payload[1:])
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, receiveResult(t, holder.stream))
		}},
		"the holder delivers": {endClaim: func(t *testing.T, holder claimHolder) {
			sendBody(holder.stream, holder.payload)
			require.NoError(t, receiveResult(t, holder.stream))
		}},
		"the mix ends": {refusalCode: apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, endClaim: func(t *testing.T, holder claimHolder) {
			_, err := holder.cohort[0].CancelMix(holder.cluster.ctx, holder.number)
			require.NoError(t, err)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) {
				cluster, mix := startMix(t, 1, 2, largeDeltaBytes)
				service := mix.cohort[0].newRawClient(cluster.nodes[0])
				header, payload := mix.newDelta(1, 0)
				ctx, cancel := context.WithCancel(cluster.ctx)
				defer cancel()
				holding := sendOffer(ctx, service, newOffer(header, payload, 1))
				defer holding.CloseRequest() //nolint:errcheck // The stream may have ended.
				requireBodyRequest(t, holding)
				startTime := time.Now()
				waiting := sendOffer(cluster.ctx, service, newOffer(header, payload, 2))
				defer waiting.CloseRequest() //nolint:errcheck // The stream may have ended.
				time.Sleep(settleDelay)
				test.endClaim(t, claimHolder{mix, holding, cancel, payload})
				response, err := waiting.Receive()
				require.NoError(t, err)
				require.Less(t, time.Since(startTime), maxWakeDelay)
				require.Equal(t, test.isBodyRequested, response.GetIsBodyRequested())
				require.Equal(t, test.refusalCode, response.GetRefusal().GetCode())
			})
		})
	}
}

// The node has not noticed that the first connection is dead, so its call still holds the received part.
func TestRepeatedOfferContinuesTheBodyOfACallThatIsStillOpen(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		const partBytes = 50_000
		cluster, mix := startMix(t, 1, 2, largeDeltaBytes)
		header, payload := mix.newDelta(1, 0)
		other := cluster.createMix(mix.layout, 0, mix.cohort...)
		otherHeader, otherPayload := other.newDelta(1, 1)
		offerOnNewConnection := func(header *apiv1.DeltaHeader, payload []byte, expectedOffsetBytes int) *rawUpload {
			stream := mix.cohort[0].newRawClient(cluster.nodes[0]).UploadDelta(cluster.ctx)
			t.Cleanup(func() { _ = stream.CloseRequest() })
			require.NoError(t, stream.Send(&apiv1.UploadDeltaRequest{Offer: newOffer(header, payload, 1), CanResume: true}))
			response, err := stream.Receive()
			require.NoError(t, err)
			require.True(t, response.GetIsBodyRequested(), "response: %v", response)
			require.EqualValues(t, expectedOffsetBytes, response.GetOffsetBytes())
			return stream
		}
		unrelated, superseded := offerOnNewConnection(otherHeader, otherPayload, 0), offerOnNewConnection(header, payload, 0)
		require.NoError(t, superseded.Send(&apiv1.UploadDeltaRequest{Chunk: payload[:partBytes]}))
		time.Sleep(settleDelay)

		startTime := time.Now()
		repeated := offerOnNewConnection(header, payload, partBytes)
		_, err := superseded.Receive()
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "error: %v", err)
		require.Less(t, time.Since(startTime), maxWakeDelay)
		sendBody(repeated, payload[partBytes:])
		require.NoError(t, receiveResult(t, repeated))
		sendBody(unrelated, otherPayload)
		require.NoError(t, receiveResult(t, unrelated))
	})
}

func TestClaimOfARunningAgentIsRepeatedIfAnotherClaimOvertakesIt(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 1)
		studio, node := cluster.startStudios(1)[0], cluster.nodes[0]
		var isOvertaken atomic.Bool
		node.rejectProposal.Store(new(func(encoded []byte) (err error) {
			if command, _ := state.DecodeCommand(encoded); command.GetClaimInstance() != nil && !isOvertaken.Swap(true) {
				_, err = node.server.Propose(cluster.ctx, &statepb.Command{
					Studio: studio.id, Instance: 1, Operation: &statepb.Command_ClaimInstance{ClaimInstance: &statepb.ClaimInstance{}},
				})
			}
			return err
		}))
		request := connect.NewRequest(&apiv1.MixReference{Mix: 1})
		request.Header().Set(apiv1.InstanceHeader, "2")
		_, err := studio.newRawClient(node).GetMix(cluster.ctx, request)
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INSTANCE_FENCED, err)
		require.NotZero(t, cluster.getStudioRecord(studio.id).GetInstanceConflictUnixMs())
	})
}
