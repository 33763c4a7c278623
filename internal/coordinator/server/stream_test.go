package server_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestStreamsServeEveryProtocolAndLogNoUnknownField(t *testing.T) {
	t.Parallel()
	marker := []byte("bytes outside the schema")
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), marker)
	cluster := startCluster(t, 1)
	studios, small, large := cluster.startStudios(2), cluster.registerModel(smallDeltaBytes), cluster.registerModel(largeDeltaBytes)
	var isLogged atomic.Bool
	cluster.nodes[0].interceptProposal.Store(new(func(command []byte) error {
		isLogged.CompareAndSwap(false, bytes.Contains(command, marker))
		return nil
	}))
	for name, option := range map[string]connect.ClientOption{
		"binary": connect.WithClientOptions(), "JSON": connect.WithProtoJSON(), "gRPC": connect.WithGRPC(),
	} {
		t.Log(name)
		service := studios[0].newRawClient(cluster.nodes[0], option)
		header, payload := cluster.createMix(small, 0, studios...).newDelta(1, 0)
		upload, skip := &apiv1.Upload{RequestId: 1, Header: header, Payload: payload}, &apiv1.Skip{
			RequestId: 2, Mix: header.GetMix(), Round: 9,
		}
		upload.ProtoReflect().SetUnknown(unknownField)
		skip.ProtoReflect().SetUnknown(unknownField)
		session := service.OpenSession(cluster.ctx)
		require.NoError(t, session.Send(&apiv1.SessionRequest{
			Hello: &apiv1.Hello{ProtocolVersion: apiv1.ProtocolVersion}, Uploads: []*apiv1.Upload{upload}, Skips: []*apiv1.Skip{skip},
		}))
		isRefused := map[uint64]bool{}
		receiveUntil(t, session, func(response *apiv1.SessionResponse) bool {
			for _, reply := range response.GetReplies() {
				isRefused[reply.GetRequestId()] = reply.GetRefusal() != nil
			}
			return len(isRefused) == 2
		})
		require.Equal(t, map[uint64]bool{1: false, 2: true}, isRefused)

		header, payload = cluster.createMix(large, 0, studios...).newDelta(1, 0)
		offer := newOffer(header, payload, 1)
		offer.ProtoReflect().SetUnknown(unknownField)
		stream := sendOffer(cluster.ctx, service, offer)
		requireBodyRequest(t, stream)
		sendBody(stream, payload)
		require.NoError(t, receiveResult(t, stream))
	}
	require.False(t, isLogged.Load())
}

func TestBadInputUndecodableOrCompressedEnvelopeIsRefused(t *testing.T) {
	t.Parallel()
	studio := startCluster(t, 1).startStudios(1)[0]
	for _, procedure := range []string{
		apiv1connect.CoordinatorServiceOpenSessionProcedure, apiv1connect.CoordinatorServiceUploadDeltaProcedure,
	} {
		for expected, envelope := range map[string][]byte{
			"does not decode": {0, 0, 0, 0, 2, 10, 9}, "expected an uncompressed message": {1, 0, 0, 0, 0},
		} {
			_, body := postOpenEnded(t, studio, procedure, "application/connect+proto", envelope)
			require.Contains(t, body, expected)
		}
	}
}

func TestClientPortServesHTTP1AndRefusesPlainText(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	httpClient := &http.Client{Transport: &http.Transport{
		TLSClientConfig: cluster.startStudios(1)[0].tls.Clone(), DisableKeepAlives: true,
	}}
	for scheme, expectedStatus := range map[string]int{"https://": http.StatusOK, "http://": http.StatusBadRequest} {
		url := scheme + cluster.nodes[0].peer.ClientAddress + apiv1connect.CoordinatorServiceGetSharingProcedure
		request, err := http.NewRequestWithContext(cluster.ctx, http.MethodPost, url, strings.NewReader("{}"))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode)
		require.Equal(t, 1, response.ProtoMajor)
	}
}

func TestBadInputCommandWithInvalidUTF8NeverReachesTheLog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	_, err := cluster.nodes[0].server.Propose(cluster.ctx,
		&statepb.Command{Studio: "\xff", Operation: &statepb.Command_Skip{Skip: new(apiv1.Skip)}})
	require.ErrorContains(t, err, "invalid UTF-8")
	cluster.startStudios(1)
}
