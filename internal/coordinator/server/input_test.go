package server_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

type (
	rawSession = connect.BidiStreamForClient[apiv1.SessionRequest, apiv1.SessionResponse]
	rawUpload  = connect.BidiStreamForClient[apiv1.UploadDeltaRequest, apiv1.UploadDeltaResponse]
)

// openRawSession opens a session on the first node. A protocol version of 0 in hello selects the current one.
func openRawSession(t *testing.T, studio *testStudio, hello *apiv1.Hello) *rawSession {
	if hello != nil && hello.ProtocolVersion == 0 {
		hello.ProtocolVersion = apiv1.ProtocolVersion
	}
	stream := studio.newRawClient(studio.cluster.nodes[0]).OpenSession(studio.cluster.ctx)
	require.NoError(t, stream.Send(&apiv1.SessionRequest{Hello: hello}))
	return stream
}

func receiveUntil(t *testing.T, stream *rawSession, isExpected func(*apiv1.SessionResponse) bool) *apiv1.SessionResponse {
	for {
		response, err := stream.Receive()
		require.NoError(t, err)
		if isExpected(response) {
			return response
		}
	}
}

func receiveError(stream *rawSession) error {
	for {
		if _, err := stream.Receive(); err != nil {
			return err
		}
	}
}

func newOffer(header *apiv1.DeltaHeader, payload []byte, token uint64) *apiv1.Offer {
	return &apiv1.Offer{Header: header, SizeBytes: uint64(len(payload)), Digest: model.Digest(payload), ClientToken: token}
}

func sendOffer(ctx context.Context, service apiv1connect.CoordinatorServiceClient, offer *apiv1.Offer) *rawUpload {
	stream := service.UploadDelta(ctx)
	_ = stream.Send(&apiv1.UploadDeltaRequest{Offer: offer})
	return stream
}

func requireBodyRequest(t *testing.T, stream *rawUpload) {
	t.Helper()
	response, err := stream.Receive()
	require.NoError(t, err)
	require.True(t, response.GetIsBodyRequested(), "response: %v", response)
}

func sendBody(stream *rawUpload, body []byte) {
	for chunk := range slices.Chunk(body, 16_000) {
		_ = stream.Send(&apiv1.UploadDeltaRequest{Chunk: chunk})
	}
	_ = stream.CloseRequest()
}

// receiveResult returns nil for the acknowledgement.
func receiveResult(t *testing.T, stream *rawUpload) error {
	t.Helper()
	response, err := stream.Receive()
	require.NoError(t, err)
	require.False(t, response.GetIsBodyRequested())
	if response.GetRefusal() != nil {
		return response.GetRefusal()
	}
	return nil
}

// requireUnchangedRound requires that the first round has no delta of member 0, holds no memory, and still commits.
func requireUnchangedRound(t *testing.T, mix *testMix) {
	t.Helper()
	require.Zero(t, mix.cluster.getStudioRecord(mix.cohort[0].id).GetAcceptedDeltaBytes())
	mix.cluster.waitUntil(func() bool { return mix.cluster.sumMetric("sketchmix_admitted_bytes") == 0 })
	mix.runRounds(1, 1)
	mix.requireFullRounds(1)
}

func TestBadInputInvalidDeltaIsRefused(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 1, 2, deltaBytes)
		header, valid := mix.newDelta(1, 0)
		otherShape := cluster.registerModel(deltaBytes + 8)
		// The same tensors with a higher norm bound yield a well-formed delta that exceeds the mix's bound.
		unbounded := cluster.registerModel(deltaBytes, func(manifest *apiv1.Manifest) {
			manifest.Name, manifest.Tensors[0].MaxDeltaNorm = "unbounded", model.MaxDeltaNorm
		})
		trained := make([]float32, 4*deltaBytes)
		for i := range trained {
			trained[i] = float32(math.Sin(float64(i)))
		}
		hugeNorm, err := unbounded.EncodeDelta(0, make([]float32, len(trained)), trained, apiv1.MaxBudgetBytes)
		require.NoError(t, err)

		for name, payload := range map[string][]byte{
			"empty":          {},
			"truncated":      valid[:len(valid)-20],
			"trailing bytes": append(slices.Clone(valid), 1, 2, 3),
			"wrong shape":    loadmodel.GenerateDelta(otherShape, 0, 1),
			// Zero bytes are the cheapest encoding of blocks, far more of them than the manifest has.
			"decompression bomb": append(slices.Clone(valid[:4]), make([]byte, deltaBytes)...),
		} {
			t.Log(name)
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, mix.cohort[0].UploadDelta(cluster.ctx, header, payload))
		}
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_NORM_EXCEEDED, mix.cohort[0].UploadDelta(cluster.ctx, header, hugeNorm))
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET,
			mix.cohort[0].UploadDelta(cluster.ctx, header, make([]byte, apiv1.MaxBudgetBytes)))
		for _, wrong := range []*apiv1.DeltaHeader{
			{Mix: mix.number, Round: 1, BaseVersion: 3}, {Mix: mix.number, Round: 1, Phase: 9},
		} {
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_WRONG_BASE_VERSION, mix.cohort[0].UploadDelta(cluster.ctx, wrong, valid))
		}
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED, mix.uploadDelta(0, 2))
		requireUnchangedRound(t, mix)
	})
}

func TestBadInputInvalidBodyIsRefused(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, largeDeltaBytes)
	service := mix.cohort[0].newRawClient(cluster.nodes[0])
	header, payload := mix.newDelta(1, 0)
	for expectedMessage, send := range map[string]func(*rawUpload){
		"expected the offer's size_bytes": func(stream *rawUpload) { sendBody(stream, payload[:1000]) },
		"expected the offer's digest":     func(stream *rawUpload) { sendBody(stream, make([]byte, len(payload))) },
		"longer than the offer's size_bytes": func(stream *rawUpload) {
			for err := error(nil); err == nil; {
				err = stream.Send(&apiv1.UploadDeltaRequest{Chunk: payload[:1000]})
			}
		},
	} {
		stream := sendOffer(cluster.ctx, service, newOffer(header, payload, 1))
		requireBodyRequest(t, stream)
		go send(stream)
		require.Contains(t, requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, receiveResult(t, stream)),
			expectedMessage)
		_ = stream.CloseResponse()
	}
	for _, offer := range []*apiv1.Offer{nil, {Header: header, SizeBytes: 5}} {
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, receiveResult(t, sendOffer(cluster.ctx, service, offer)))
	}
	endless := newOffer(header, payload, 1)
	endless.SizeBytes = math.MaxUint64
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET, receiveResult(t, sendOffer(cluster.ctx, service, endless)))
	requireUnchangedRound(t, mix)
}

func TestBadInputSlowRequestIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, func(cluster *testCluster) { cluster.bodyTimeout = 700 * time.Millisecond })
	mix := cluster.createMix(cluster.registerModel(largeDeltaBytes), 0, cluster.startStudios(2)...)
	service := mix.cohort[0].newRawClient(cluster.nodes[0])
	header, payload := mix.newDelta(1, 0)
	for _, send := range []func(*rawUpload){
		func(*rawUpload) {},
		func(stream *rawUpload) { _ = stream.Send(&apiv1.UploadDeltaRequest{Chunk: payload[:60_000]}) },
		func(stream *rawUpload) {
			for stream.Send(&apiv1.UploadDeltaRequest{Chunk: payload[:1]}) == nil {
				time.Sleep(20 * time.Millisecond)
			}
		},
	} {
		stream := sendOffer(cluster.ctx, service, newOffer(header, payload, 1))
		requireBodyRequest(t, stream)
		go send(stream)
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_BODY_TIMEOUT, receiveResult(t, stream))
		_ = stream.CloseResponse()
	}
	withoutOffer, withoutHello := service.UploadDelta(cluster.ctx), service.OpenSession(cluster.ctx)
	require.NoError(t, withoutOffer.Send(nil))
	require.NoError(t, withoutHello.Send(nil))
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_BODY_TIMEOUT, receiveResult(t, withoutOffer))
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_BODY_TIMEOUT, receiveError(withoutHello))
	_, body := postOpenEnded(t, mix.cohort[0], apiv1connect.CoordinatorServiceGetMixProcedure, "application/proto", []byte{8})
	require.Contains(t, body, "timeout")
	requireUnchangedRound(t, mix)
}

// postOpenEnded sends a request whose body starts with prefix and never ends.
func postOpenEnded(t *testing.T, studio *testStudio, procedure, contentType string, prefix []byte) (int, string) {
	reader, writer := io.Pipe()
	defer writer.Close()
	go func() { _, _ = writer.Write(prefix) }()
	request, err := http.NewRequestWithContext(studio.cluster.ctx, http.MethodPost,
		"https://"+studio.cluster.nodes[0].peer.ClientAddress+procedure, reader)
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	response, err := studio.newHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func TestBadInputOversizedOrCompressedMessageIsRefused(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, largeDeltaBytes)
	studio := mix.cohort[0]
	for _, procedure := range []string{
		apiv1connect.CoordinatorServiceOpenSessionProcedure, apiv1connect.CoordinatorServiceUploadDeltaProcedure,
	} {
		_, body := postOpenEnded(t, studio, procedure, "application/connect+proto",
			binary.BigEndian.AppendUint32([]byte{0}, math.MaxUint32))
		require.Contains(t, body, "4294967295 bytes, expected at most 262144")
	}
	status, _ := postOpenEnded(t, studio, apiv1connect.CoordinatorServiceCreateMixProcedure, "application/proto",
		bytes.Repeat([]byte{1}, 2*apiv1.MaxRequestBytes))
	require.Equal(t, http.StatusTooManyRequests, status)

	_, err := studio.newRawClient(cluster.nodes[0], connect.WithSendGzip()).GetMix(cluster.ctx,
		connect.NewRequest(&apiv1.MixReference{Mix: mix.number}))
	require.Equal(t, connect.CodeUnimplemented, connect.CodeOf(err))
	require.ErrorContains(t, err, "gzip")

	header, payload := mix.newDelta(1, 0)
	stream := openRawSession(t, studio, &apiv1.Hello{})
	require.NoError(t, stream.Send(&apiv1.SessionRequest{Uploads: []*apiv1.Upload{{Header: header, Payload: payload}}}))
	response := receiveUntil(t, stream, func(response *apiv1.SessionResponse) bool { return len(response.GetReplies()) > 0 })
	require.Contains(t, response.GetReplies()[0].GetRefusal().GetMessage(), "use UploadDelta")
	requireUnchangedRound(t, mix)
}

func TestBadInputInvalidHelloIsRefused(t *testing.T) {
	t.Parallel()
	studio := startCluster(t, 1).startStudios(1)[0]
	message := requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL,
		receiveError(openRawSession(t, studio, &apiv1.Hello{ProtocolVersion: 7})))
	require.Contains(t, message, "install a sketchmix release with protocol version 2")
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, receiveError(openRawSession(t, studio, nil)))
	tooMany := slices.Repeat([]*apiv1.VersionReference{{Mix: 1}}, 20_000)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST,
		receiveError(openRawSession(t, studio, &apiv1.Hello{KnownMixes: tooMany})))
}
