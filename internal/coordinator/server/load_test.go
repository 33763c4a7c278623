package server_test

import (
	"bytes"
	"context"
	"flag"
	"math"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/model"
)

var isFullScale = flag.Bool("full-scale", false, "upload from 600 connections instead of 24")

// connectWorkstations returns connected clients of one studio that do not subscribe.
func (s *testStudio) connectWorkstations(count int) []*client.Client {
	workstations := make([]*client.Client, count)
	for i := range workstations {
		workstations[i] = s.cluster.newClient(client.Config{TLS: s.tls})
		_, err := workstations[i].ListMixes(s.cluster.ctx, math.MaxUint64)
		require.NoError(s.cluster.t, err)
	}
	return workstations
}

func sumSentBytes(clients []*client.Client) (total int) {
	for _, sender := range clients {
		sent, _ := sender.GetByteCounts()
		total += int(sent)
	}
	return total
}

func TestWorkstationsUploadDuplicatesAndConflictsAtOnce(t *testing.T) {
	t.Parallel()
	const deltaBytes, variantCount = 390_000, 3
	studioCount, workstationCount := 4, 6
	if *isFullScale {
		studioCount, workstationCount = 40, 15
	}
	cluster := startCluster(t, 3)
	studios, layout := cluster.startStudios(studioCount), cluster.registerModel(deltaBytes)
	var mixes []*testMix
	for cohort := range slices.Chunk(studios, 4) {
		mixes = append(mixes, cluster.createMix(layout, 0, cohort...))
	}
	workstations, results := make([][]*client.Client, studioCount), make([][]error, studioCount)
	for i, studio := range studios {
		workstations[i], results[i] = studio.connectWorkstations(workstationCount), make([]error, workstationCount)
	}

	var uploads sync.WaitGroup
	start, initialBytes := make(chan struct{}), make([]int, studioCount)
	for i := range studios {
		for variant := range variantCount {
			header, payload := mixes[i/4].newDelta(1, i*variantCount+variant)
			for j := variant; j < workstationCount; j += variantCount {
				uploads.Go(func() {
					<-start
					results[i][j] = workstations[i][j].UploadDelta(cluster.ctx, header, payload)
				})
			}
		}
	}
	for i := range studios {
		initialBytes[i] = sumSentBytes(workstations[i])
	}
	close(start)
	uploads.Wait()

	largestBytes := 0
	for i := range studios {
		largestBytes = max(largestBytes, sumSentBytes(workstations[i])-initialBytes[i])
	}
	t.Logf("largest uplink of a studio: %d bytes", largestBytes)
	require.Less(t, largestBytes, 2*deltaBytes-deltaBytes/10, "each studio sends one body")
	for i := range studios {
		winner := slices.Index(results[i], nil) % variantCount
		require.GreaterOrEqual(t, winner, 0)
		_, payload := mixes[i/4].newDelta(1, i*variantCount+winner)
		require.Equal(t, model.Digest(payload), cluster.listReceipts(mixes[i/4].number)[0].GetContributions()[i%4].GetDigest())
		for j, err := range results[i] {
			if j%variantCount == winner {
				require.NoError(t, err)
			} else {
				requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, err)
			}
		}
	}
	for _, mix := range mixes {
		mix.requireFullRounds(1)
	}
}

func TestFloodOfBodiesIsLimitedToItsStudio(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, func(cluster *testCluster) { cluster.bodyTimeout = testTimeout })
	studios, layout := cluster.startStudios(3), cluster.registerModel(largeDeltaBytes)
	service := studios[0].newRawClient(cluster.nodes[0])
	ctx, cancel := context.WithCancel(cluster.ctx)
	defer cancel()
	var streams []*rawUpload
	for {
		header, _ := cluster.createMix(layout, 0, studios[:2]...).newDelta(1, 0)
		stream := sendOffer(ctx, service, newOffer(header, make([]byte, apiv1.MaxBudgetBytes-1), 1))
		response, err := stream.Receive()
		require.NoError(t, err)
		if refusal := response.GetRefusal(); refusal != nil {
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, refusal)
			require.Positive(t, refusal.GetRetryAfterMs())
			break
		}
		streams = append(streams, stream)
		require.Less(t, len(streams), 20)
	}
	mix := cluster.createMix(layout, 0, studios[1:]...)
	mix.runRounds(1, 1)
	mix.requireFullRounds(1)

	// The client repeats a refused upload by itself, and succeeds once the flood ends.
	result, refusalCount := make(chan error), cluster.sumMetric("sketchmix_refusals_total")
	own := cluster.createMix(layout, 0, studios[:2]...)
	go func() { result <- own.uploadDelta(0, 1) }()
	cluster.waitUntil(func() bool { return cluster.sumMetric("sketchmix_refusals_total") > refusalCount })
	for _, stream := range streams {
		require.NoError(t, stream.CloseRequest())
	}
	require.NoError(t, <-result)
	cluster.waitUntil(func() bool { return cluster.sumMetric("sketchmix_admitted_bytes") == 0 })
}

func TestFloodOfSmallUploadsIsLimitedToItsStudio(t *testing.T) {
	t.Parallel()
	const deltaBytes, limitBytes = 16_000, 2 << 20
	cluster, flooded := startMix(t, 1, 2, deltaBytes)
	other := cluster.createMix(flooded.layout, 0, cluster.startStudios(2)...)
	header, payload := flooded.newDelta(1, 0)
	// The node repeats these uploads without end, so they hold the studio's share while the other mix runs.
	cluster.nodes[0].interceptProposal.Store(new(func(command []byte) error {
		if bytes.Contains(command, payload) {
			return replica.ErrOutcomeUnknown
		}
		return nil
	}))
	stream := openRawSession(t, flooded.cohort[0], &apiv1.Hello{})
	for range 15 {
		require.NoError(t,
			stream.Send(&apiv1.SessionRequest{Uploads: slices.Repeat([]*apiv1.Upload{{Header: header, Payload: payload}}, 10)}))
	}
	response := receiveUntil(t, stream, func(response *apiv1.SessionResponse) bool { return len(response.GetReplies()) > 0 })
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, response.GetReplies()[0].GetRefusal())
	require.InDelta(t, limitBytes, cluster.sumMetric("sketchmix_admitted_bytes"), 2*deltaBytes)
	other.runRounds(1, 1)
	other.requireFullRounds(1)
	require.NoError(t, stream.CloseRequest())
	cluster.waitUntil(func() bool { return cluster.sumMetric("sketchmix_admitted_bytes") == 0 })
}

func TestFloodOfCallsAndConnectionsIsLimitedToItsStudio(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	studios, node := cluster.startStudios(4), cluster.nodes[0]
	floodUntilRefused := func(getService func() apiv1connect.CoordinatorServiceClient) string {
		for range 1000 {
			stream := getService().OpenSession(cluster.ctx)
			_ = stream.Send(&apiv1.SessionRequest{Hello: &apiv1.Hello{ProtocolVersion: apiv1.ProtocolVersion}})
			if _, err := stream.Receive(); err != nil {
				return requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, err)
			}
		}
		return ""
	}
	shared := studios[0].newRawClient(node)
	require.Contains(t, floodUntilRefused(func() apiv1connect.CoordinatorServiceClient { return shared }), "512 calls")
	require.Contains(t, floodUntilRefused(func() apiv1connect.CoordinatorServiceClient {
		return studios[1].newRawClient(node)
	}), "128 connections")

	studios[2].moveToNode(node)
	mix := cluster.createMix(cluster.registerModel(smallDeltaBytes), 0, studios[2:]...)
	mix.runRounds(1, 1)
	mix.requireFullRounds(1)
}

func TestClientThatDoesNotReadDelaysNoMix(t *testing.T) {
	t.Parallel()
	const roundCount, deltaBytes = 40, 16_000
	cluster := startCluster(t, 1)
	layout := cluster.registerModel(deltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = roundCount })
	mix := cluster.createMix(layout, 0, cluster.startStudios(2)...)
	httpClient := mix.cohort[0].newHTTPClient()
	httpClient.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1024}
	stream := apiv1connect.NewCoordinatorServiceClient(httpClient,
		"https://"+cluster.nodes[0].peer.ClientAddress).OpenSession(cluster.ctx)
	require.NoError(t,
		stream.Send(&apiv1.SessionRequest{Hello: &apiv1.Hello{ProtocolVersion: apiv1.ProtocolVersion, IsSubscribed: true}}))
	receiveUntil(t, stream, (*apiv1.SessionResponse).GetIsSynchronized)

	mix.runRounds(1, roundCount)
	mix.requireFullRounds(roundCount)
	eventCount, receivedBytes := 0, 0
	receiveUntil(t, stream, func(response *apiv1.SessionResponse) bool {
		eventCount, receivedBytes = eventCount+len(response.GetEvents()), receivedBytes+proto.Size(response)
		return len(response.GetEvents()) > 0 && response.GetEvents()[0].GetStatus().GetVersion() == roundCount
	})
	require.LessOrEqual(t, eventCount, 3, "the latest status replaces the unsent ones")
	require.Less(t, receivedBytes, roundCount*deltaBytes/2)
}

func TestUplinkBytesAreMostlyPayload(t *testing.T) {
	t.Parallel()
	const mixCount = 6
	cluster := startCluster(t, 1)
	studios, layout := cluster.startStudios(2), cluster.registerModel(largeDeltaBytes)
	var mixes []*testMix
	for range mixCount {
		mixes = append(mixes, cluster.createMix(layout, 0, studios...))
	}
	const limitBytesPerSecond = 400_000
	capped := cluster.newClient(client.Config{TLS: studios[0].tls, MaxUplinkBytesPerSecond: limitBytesPerSecond})
	var uploads sync.WaitGroup
	startTime := time.Now()
	for _, mix := range mixes {
		header, payload := mix.newDelta(1, 0)
		uploads.Go(func() { assert.NoError(t, capped.UploadDelta(cluster.ctx, header, payload)) })
	}
	uploads.Wait()
	sent, _ := capped.GetByteCounts()
	require.Greater(t, float64(cluster.getStudioRecord(studios[0].id).GetAcceptedDeltaBytes()), 0.95*float64(sent))
	require.Less(t, float64(sent)/time.Since(startTime).Seconds(), 1.05*limitBytesPerSecond, "the cap holds")
}

func TestMoreCallsThanStreamsShareOneConnection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	shared := cluster.newClient(client.Config{TLS: cluster.enrollKey("busy")})
	var calls sync.WaitGroup
	for range 300 {
		calls.Go(func() {
			_, err := shared.ListPartners(cluster.ctx)
			assert.NoError(t, err)
		})
	}
	calls.Wait()
}
