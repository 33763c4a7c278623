package server_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

// runForBothSizes runs test with deltas that travel in the session, and with deltas that need an offer.
func runForBothSizes(t *testing.T, test func(t *testing.T, deltaBytes int)) {
	t.Parallel()
	for _, deltaBytes := range []int{smallDeltaBytes, largeDeltaBytes} {
		t.Run(fmt.Sprintf("%d bytes", deltaBytes), func(t *testing.T) {
			t.Parallel()
			test(t, deltaBytes)
		})
	}
}

// startMix starts a cluster with one mix of new studios.
func startMix(t *testing.T, nodeCount, cohortSize, deltaBytes int) (*testCluster, *testMix) {
	cluster := startCluster(t, nodeCount)
	return cluster, cluster.createMix(cluster.registerModel(deltaBytes), 0, cluster.startStudios(cohortSize)...)
}

func TestPromise1AcknowledgedDeltaSurvivesLeaderCrash(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 3, 2, deltaBytes)
		leader := cluster.findNode(true)
		mix.cohort[0].moveToNode(leader)
		require.NoError(t, mix.uploadDelta(0, 1))
		leader.stop()
		require.NoError(t, mix.uploadDelta(1, 1))
		mix.requireFullRounds(1)
		cluster.checkHistory()
	})
}

func TestPromise1NoAcknowledgementWithoutMajority(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 3, 2, deltaBytes)
		leader := cluster.findNode(true)
		mix.cohort[0].moveToNode(leader)
		mix.cohort[0].link.preferredAddress.Store(&leader.peer.ClientAddress)
		leader.peerLink.setPartition(true)
		result := make(chan error, 1)
		go func() { result <- mix.uploadDelta(0, 1) }()
		cluster.waitUntil(func() bool { return !leader.server.CanServe() })
		require.Empty(t, result)

		// The isolated node has ended the session, so the client moves as soon as another node is reachable.
		mix.cohort[0].link.preferredAddress.Store(nil)
		require.NoError(t, <-result)
		require.NoError(t, mix.uploadDelta(1, 1))
		mix.requireFullRounds(1)
		cluster.checkHistory()
	})
}

func TestPromise2UnknownOutcomeIsRepeatedAndCountsOnce(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 1, 2, deltaBytes)
		var uploadCount atomic.Int64
		cluster.nodes[0].interceptProposal.Store(new(func(encoded []byte) error {
			command := new(statepb.Command)
			if proto.Unmarshal(encoded, command) == nil && command.GetUpload() != nil && uploadCount.Add(1)%3 != 0 {
				return replica.ErrOutcomeUnknown
			}
			return nil
		}))
		require.NoError(t, mix.uploadDelta(0, 1))
		require.NoError(t, mix.uploadDelta(1, 1))
		require.GreaterOrEqual(t, uploadCount.Load(), int64(6))
		mix.requireFullRounds(1)
		_, payload := mix.newDelta(1, 0)
		require.EqualValues(t, len(payload), cluster.getStudioRecord(mix.cohort[0].id).GetAcceptedDeltaBytes())
	})
}

func TestPromise2RepeatIsAcknowledgedAndOtherBytesConflict(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 1, 2, deltaBytes)
		studio := mix.cohort[0]
		checkAnswers := func() {
			sentBytes := studio.getSentBytes()
			require.NoError(t, mix.uploadDelta(0, 1))
			header, other := mix.newDelta(1, 99)
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, studio.UploadDelta(cluster.ctx, header, other))
			require.Less(t, studio.getSentBytes()-sentBytes, largeDeltaBytes/2, "no large body is sent again")
		}
		require.NoError(t, mix.uploadDelta(0, 1))
		checkAnswers()
		require.NoError(t, mix.uploadDelta(1, 1))
		mix.requireFullRounds(1)
		checkAnswers()
		_, err := studio.CancelMix(cluster.ctx, mix.number)
		require.NoError(t, err)
		checkAnswers()
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, mix.uploadDelta(0, 2))
		cluster.checkHistory()
	})
}

func TestPromise2StudioOutsideCohortSeesAndChangesNothing(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 1, 2, deltaBytes)
		nonMember, ctx := cluster.startStudios(1)[0], cluster.ctx
		mix.runRounds(1, 1)
		header, payload := mix.newDelta(2, 7)
		_, getErr := nonMember.GetMix(ctx, mix.number)
		_, cancelErr := nonMember.CancelMix(ctx, mix.number)
		for _, err := range []error{
			getErr, cancelErr, nonMember.UploadDelta(ctx, header, payload), nonMember.Skip(ctx, mix.number, 2),
			nonMember.GetVersions(ctx, client.KnownMix{Mix: mix.number}, func(*apiv1.GetVersionsResponse) error { return nil }),
		} {
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN, err)
		}
		listed, err := nonMember.ListMixes(ctx, 0)
		require.NoError(t, err)
		require.Empty(t, listed)

		stream := openRawSession(t, nonMember,
			&apiv1.Hello{IsSubscribed: true, KnownMixes: []*apiv1.VersionReference{{Mix: mix.number}}})
		response := receiveUntil(t, stream, func(response *apiv1.SessionResponse) bool {
			require.Empty(t, response.GetEvents())
			return response.GetIsSynchronized()
		})
		require.Equal(t, []uint64{mix.number}, response.GetUnknownMixes())
		require.Positive(t, response.GetReceiptRetentionMs())
		mix.requireFullRounds(1)
		require.Nil(t, nonMember.getView(mix).status)
	})
}

func TestPromise3VersionsAscendAcrossFailovers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	studios, layout := cluster.startStudios(3), cluster.registerModel(smallDeltaBytes)
	var mixes []*testMix
	for i := range 8 {
		mixes = append(mixes, cluster.createMix(layout, 0, studios[i%3], studios[(i+1)%3]))
	}
	var rounds sync.WaitGroup
	for _, mix := range mixes {
		rounds.Go(func() { mix.runRounds(1, 12) })
	}
	for version := uint32(1); version < 10; version++ {
		studios[0].waitForVersion(mixes[0], version)
		if studios[version%3].link.cutConnections(); version == 4 {
			cluster.findNode(true).stop()
		}
	}
	rounds.Wait()
	for _, mix := range mixes {
		mix.requireFullRounds(12)
	}
	require.Equal(t, 8*12, cluster.checkHistory().RecomputedVersionCount)
}

func TestPromise3StaleNodeNeitherRefusesNorServesOldState(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster := startCluster(t, 3)
		studios, layout, stale := cluster.startStudios(2), cluster.registerModel(deltaBytes), cluster.findNode(false)
		for _, studio := range studios {
			studio.moveToNode(cluster.findNode(true))
		}
		link := new(faultyLink)
		link.preferredAddress.Store(&stale.peer.ClientAddress)
		known := cluster.newClient(client.Config{TLS: studios[0].tls, Dial: link.dialAddress})
		_, err := known.ListPartners(cluster.ctx)
		require.NoError(t, err)

		stale.applyGate.Lock()
		timer := time.AfterFunc(testTimeout, stale.applyGate.Unlock)
		mix := cluster.createMix(layout, 0, studios...)
		enrolled := cluster.newClient(client.Config{TLS: cluster.enrollKey("enrolled-late"), Dial: link.dialAddress})
		timer.Reset(300 * time.Millisecond)

		results := make(chan error)
		header, payload := mix.newDelta(1, 0)
		go func() { results <- known.UploadDelta(cluster.ctx, header, payload) }()
		go func() { _, err := known.GetMix(cluster.ctx, mix.number); results <- err }()
		go func() { _, err := enrolled.ListPartners(cluster.ctx); results <- err }()
		for range 3 {
			require.NoError(t, <-results)
		}
	})
}

func TestPromise3LateSubscriberReceivesCheckpoint(t *testing.T) {
	t.Parallel()
	const roundCount = 40
	cluster := startCluster(t, 1)
	layout := cluster.registerModel(smallDeltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = roundCount })
	mix := cluster.createMix(layout, 0, cluster.startStudios(2)...)
	mix.runRounds(1, roundCount)
	late := &testStudio{cluster: cluster, id: mix.cohort[1].id, mixes: map[uint64]*mixView{}}
	go func() { _ = cluster.newClient(client.Config{TLS: mix.cohort[1].tls}).RunSession(cluster.ctx, late) }()
	late.waitForVersion(mix, roundCount)
	require.Equal(t, 1, late.getView(mix).checkpointCount)
}

func TestPromise3ClientRejectsBrokenChain(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	mix.runRounds(1, 2)
	known := client.KnownMix{Mix: mix.number, Version: 1, Hash: model.Digest([]byte("another history"))}
	err := mix.cohort[0].GetVersions(cluster.ctx, known, func(*apiv1.GetVersionsResponse) error { return context.Canceled })
	require.ErrorIs(t, err, client.ErrBrokenChain)
}

func TestPromise4DeadlineAloneRefusesRoundAfterFailover(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	layout := cluster.registerModel(smallDeltaBytes, func(manifest *apiv1.Manifest) { manifest.RoundTimeoutMs = 2000 })
	mix := cluster.createMix(layout, 0, cluster.startStudios(2)...)
	require.NoError(t, mix.uploadDelta(0, 1))
	cluster.findNode(true).stop()
	cluster.waitUntil(func() bool { return mix.cohort[0].getView(mix).status.GetRefusedRoundCount() > 0 })
	require.Zero(t, mix.cohort[0].getView(mix).status.GetVersion())
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED, mix.uploadDelta(1, 1))
}

func TestPromise4DeltaOfExactlyTheBudgetIsRefused(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster := startCluster(t, 1)
		layout, studios := cluster.registerModel(deltaBytes), cluster.startStudios(2)
		payload := loadmodel.GenerateDelta(layout, 0, 1)
		uploadWithBudget := func(budgetBytes int) error {
			header, _ := cluster.createMix(layout, budgetBytes, studios...).newDelta(1, 0)
			return studios[0].UploadDelta(cluster.ctx, header, payload)
		}
		message := requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET, uploadWithBudget(len(payload)))
		require.Contains(t, message, fmt.Sprint(len(payload)))
		require.Less(t, studios[0].getSentBytes(), largeDeltaBytes/2, "no large body is sent")
		require.NoError(t, uploadWithBudget(len(payload)+1))
	})
}

func TestPromise5RowsReachOnlyTheirOwnerAndTheRequester(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster := startCluster(t, 1)
		layout := cluster.registerModel(deltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = 1 })
		mix := cluster.createMix(layout, 0, cluster.startStudios(3)...)
		mix.runRounds(1, 2)
		mix.requireFullRounds(2)
		for memberIndex, expected := range [][]uint32{{0, 1, 2}, {1}, {2}} {
			require.Equal(t, expected, mix.cohort[memberIndex].getView(mix).rowOwners)
		}
		completed, err := mix.cohort[0].CompleteMix(cluster.ctx,
			&apiv1.CompleteMixRequest{Mix: mix.number, Version: 2, MemberCount: 3})
		require.NoError(t, err)
		require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, completed.GetStatus().GetState())
		cluster.checkHistory()
	})
}

func TestPromise5UnknownFieldsNeverEnterTheLog(t *testing.T) {
	runForBothSizes(t, func(t *testing.T, deltaBytes int) {
		cluster, mix := startMix(t, 1, 2, deltaBytes)
		marker := []byte("bytes outside the schema")
		unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), marker)
		var isLogged atomic.Bool
		cluster.nodes[0].interceptProposal.Store(new(func(command []byte) error {
			isLogged.CompareAndSwap(false, bytes.Contains(command, marker))
			return nil
		}))
		header, payload := mix.newDelta(1, 0)
		header.ProtoReflect().SetUnknown(unknownField)
		require.NoError(t, mix.cohort[0].UploadDelta(cluster.ctx, header, payload))
		reference := &apiv1.MixReference{Mix: mix.number}
		reference.ProtoReflect().SetUnknown(unknownField)
		_, err := mix.cohort[0].newRawClient(cluster.nodes[0]).CancelMix(cluster.ctx, connect.NewRequest(reference))
		require.NoError(t, err)
		require.False(t, isLogged.Load())
	})
}
