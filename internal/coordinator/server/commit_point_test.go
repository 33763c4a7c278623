package server_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestFirstCommitEndsTheCallsOfOlderAgents(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	studio, incompatible := mix.cohort[1], apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL
	olderAgent := studio.newRawClient(cluster.nodes[0])
	session := olderAgent.OpenSession(cluster.ctx)
	require.NoError(t, session.Send(&apiv1.SessionRequest{Hello: &apiv1.Hello{ProtocolVersion: 1, MaxProtocolVersion: 2}}))
	receiveUntil(t, session, (*apiv1.SessionResponse).GetIsSynchronized)

	point, err := studio.GetCommitPoint(cluster.ctx, nil)
	require.NoError(t, err)
	_, err = studio.CommitDecisions(cluster.ctx, point, &apiv1.CommitDecisionsRequest{})
	require.NoError(t, err)
	requireRefusal(t, incompatible, receiveError(session))
	_, err = olderAgent.ApproveMix(cluster.ctx, connect.NewRequest(&apiv1.MixReference{Mix: mix.number}))
	requireRefusal(t, incompatible, err)
}

func TestUploadIsRepeatedAtTheNewCommitPoint(t *testing.T) {
	t.Parallel()
	for _, deltaBytes := range []int{smallDeltaBytes, largeDeltaBytes} {
		cluster, mix := startMix(t, 1, 2, deltaBytes)
		studio := mix.cohort[1]
		earlier, err := studio.GetCommitPoint(cluster.ctx, nil)
		require.NoError(t, err)
		point := earlier
		for batch := range uint64(5) {
			request := new(apiv1.CommitDecisionsRequest)
			for index := range uint64(apiv1.MaxCommitIDCount) {
				request.Ids = append(request.Ids, batch<<32|index)
			}
			point, err = studio.CommitDecisions(cluster.ctx, point, request)
			require.NoError(t, err)
		}
		require.Len(t, point.GetLog().GetIds(), 5*apiv1.MaxCommitIDCount)

		header, payload := mix.newDelta(1, 1)
		header.CommitPoint = earlier.GetToken()
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED, studio.UploadDelta(cluster.ctx, header.CloneVT(), payload))
		header.CommitPoint = point.GetToken()
		require.NoError(t, studio.UploadDelta(cluster.ctx, header, payload))
		require.NoError(t, mix.uploadDelta(0, 1))
		mix.requireFullRounds(1)
		cluster.checkHistory()
	}
}
