package server_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestNodeThatAveragesDifferentlyStopsServing(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 3, 2, smallDeltaBytes)
	faulty := cluster.findNode(false)
	for _, studio := range mix.cohort {
		studio.moveToNode(cluster.findNode(true))
	}
	_, otherPayload := mix.newDelta(1, 9)
	faulty.rewriteCommand.Store(new(func(encoded []byte) []byte {
		if command, _ := state.DecodeCommand(encoded); command.GetUpload() != nil {
			command.GetUpload().Payload = otherPayload
			encoded, _ = command.MarshalVT()
		}
		return encoded
	}))
	mix.runRounds(1, 1)
	cluster.waitUntil(func() bool { return faulty.server.GetDivergence() != "" && !faulty.server.CanServe() })
	_, err := mix.cohort[0].newRawClient(faulty).GetMix(cluster.ctx, connect.NewRequest(&apiv1.MixReference{Mix: mix.number}))
	require.ErrorContains(t, err, "differs from that of")
	mix.runRounds(2, 3)
	mix.requireFullRounds(3)
	for _, node := range cluster.nodes {
		require.Equal(t, node == faulty, node.server.GetDivergence() != "")
	}
	cluster.checkHistory()
}

// The mix has momentum, a requested round count, clipped deltas, previews of both upload paths and a checkpoint.
func TestSealedMixHasAVerifiedHistory(t *testing.T) {
	t.Parallel()
	const roundCount = 36
	cluster := startCluster(t, 1)
	studios := cluster.startStudios(2)
	layout := cluster.registerModel(smallDeltaBytes, func(manifest *apiv1.Manifest) {
		manifest.MomentumPermille, manifest.Phases[0].RoundCount = 700, 100
	})
	created, err := studios[0].CreateMix(cluster.ctx, &apiv1.MixRequest{
		Id: "sealed", Model: layout.GetManifest().GetName(), HeadKey: []byte("key"), RoundCount: roundCount,
		Cohort: []*apiv1.Share{{Studio: studios[0].id, WeightPpm: 1, Style: "own"}, {Studio: studios[1].id, WeightPpm: 1}},
	})
	require.NoError(t, err)
	_, err = studios[0].GetModel(cluster.ctx, layout.GetManifest().GetName())
	require.NoError(t, err)
	mix := &testMix{
		cluster: cluster, number: created.GetSpec().GetNumber(), layout: layout.ResolvePlan(created.GetSpec()), cohort: studios,
	}
	uploadHead := func(index int, header *apiv1.DeltaHeader) []byte {
		head := model.FrameHead(bytes.Repeat([]byte{7}, []int{smallDeltaBytes, largeDeltaBytes}[index]), !header.IsPreview())
		require.NoError(t, studios[index].UploadDelta(cluster.ctx, header, head))
		return head
	}
	readHeads := func(reader *testStudio) [][]byte {
		weights := layout.NewWeights(created.GetSpec())
		require.NoError(t, reader.GetVersions(cluster.ctx, client.KnownMix{Mix: mix.number}, func(
			response *apiv1.GetVersionsResponse,
		) error {
			if response.GetCheckpoint() != nil {
				return weights.LoadCheckpoint(response.GetCheckpoint())
			}
			return weights.ApplyVersion(response.GetVersion())
		}))
		return [][]byte{weights.GetHead(0), weights.GetHead(1)}
	}

	header := &apiv1.DeltaHeader{Mix: mix.number}
	previews := [][]byte{uploadHead(0, header), uploadHead(1, header)}
	base := layout.NewWeights(created.GetSpec()).GetShared()
	large, err := layout.EncodeDelta(0, base, append([]float32{10}, base[1:]...), apiv1.MaxBudgetBytes)
	require.NoError(t, err)
	require.NoError(t, mix.uploadDelta(0, 1))
	require.NoError(t, studios[1].UploadDelta(cluster.ctx, &apiv1.DeltaHeader{Mix: mix.number, Round: 1}, large))
	mix.runRounds(2, roundCount)
	require.Equal(t, previews, readHeads(studios[0]))

	header, plainRow := mix.newDelta(roundCount+1, 0)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, studios[0].UploadDelta(cluster.ctx, header, plainRow))
	finalHeads := [][]byte{uploadHead(0, header), uploadHead(1, header)}
	require.Equal(t, finalHeads, readHeads(studios[0]))
	require.Equal(t, [][]byte{nil, nil}, readHeads(studios[1]))
	studios[1].waitForVersion(mix, roundCount+1)
	require.Empty(t, studios[1].getView(mix).rowOwners)
	require.EqualValues(t, 1, studios[1].getView(mix).status.GetMembers()[1].GetClippedCount())
	require.Equal(t, roundCount+1, cluster.checkHistory().RecomputedVersionCount)
}

func TestOnlyOneAgentActsAsAStudio(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 3, 2, smallDeltaBytes)
	original := mix.cohort[0]
	startCopy := func(instances ...uint64) *testStudio {
		copied := &testStudio{cluster: cluster, id: original.id, tls: original.tls, mixes: map[uint64]*mixView{}}
		copied.startClient(client.Config{Instances: instances})
		return copied
	}
	original.startClient(client.Config{Instances: []uint64{2, 1}})
	mix.runRounds(1, 1)

	restored := startCopy(3, 1)
	cluster.waitUntil(restored.wasFenced)
	restored.Close()
	require.Zero(t, restored.getSynchronizationCount())
	require.NotZero(t, cluster.getStudioRecord(original.id).GetInstanceConflictUnixMs())
	mix.runRounds(2, 2)
	require.False(t, original.wasFenced())

	mix.cohort = []*testStudio{startCopy(4, 2, 1), mix.cohort[1]}
	cluster.waitUntil(original.wasFenced)
	mix.runRounds(3, 3)
	mix.requireFullRounds(3)
	require.Less(t, original.getView(mix).version, uint32(3))
}

func TestHalfClosedSessionReceivesItsReplies(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	header, payload := mix.newDelta(1, 0)
	session := mix.cohort[0].newRawClient(cluster.nodes[0], connect.WithGRPC()).OpenSession(cluster.ctx)
	require.NoError(t, session.Send(&apiv1.SessionRequest{
		Hello: &apiv1.Hello{ProtocolVersion: 2}, Uploads: []*apiv1.Upload{{RequestId: 1, Header: header, Payload: payload}},
	}))
	require.NoError(t, session.CloseRequest())
	response := receiveUntil(t, session, func(response *apiv1.SessionResponse) bool { return len(response.GetReplies()) > 0 })
	require.Nil(t, response.GetReplies()[0].GetRefusal())
	require.ErrorIs(t, receiveError(session), io.EOF)
}

func TestSilentTLSConnectionIsClosed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	conn, err := (&tls.Dialer{Config: cluster.enrollKey("silent")}).DialContext(cluster.ctx, "tcp",
		cluster.nodes[0].peer.ClientAddress)
	require.NoError(t, err)
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.ReadAll(conn)
	require.NoError(t, errors.Join(err, conn.Close()))
}
