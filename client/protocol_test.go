package client

import (
	"context"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

// upgradedNodes refuses the first refusalCount sessions as incompatible, and acknowledges the skips of later ones.
type upgradedNodes struct {
	apiv1connect.UnimplementedCoordinatorServiceHandler
	refusalCount atomic.Int64
}

func (n *upgradedNodes) OpenSession(
	_ context.Context, stream *connect.BidiStream[apiv1.SessionRequest, apiv1.SessionResponse],
) error {
	if n.refusalCount.Add(-1) >= 0 {
		return rpc.EncodeRefusal(apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL, "install protocol version 2"))
	}
	for {
		request, err := stream.Receive()
		response := new(apiv1.SessionResponse)
		for _, skip := range request.GetSkips() {
			response.Replies = append(response.Replies, &apiv1.Reply{RequestId: skip.GetRequestId()})
		}
		if err != nil || stream.Send(response) != nil {
			return err
		}
	}
}

// skipWithRefusals returns the result of a call to three nodes whose first refusalCount sessions are refused.
func skipWithRefusals(t *testing.T, refusalCount int64) error {
	nodes := new(upgradedNodes)
	nodes.refusalCount.Store(refusalCount)
	client, _ := connectToHandler(t, nodes)
	return client.Skip(t.Context(), 1, 1)
}

func TestIncompatibleProtocolIsReportedUnlessAnotherNodeAccepts(t *testing.T) {
	require.NoError(t, skipWithRefusals(t, 2))
	err := skipWithRefusals(t, 1<<40)
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL, apiv1.FindRefusal(err).GetCode())
	require.ErrorContains(t, err, "install protocol version 2")
}
