package server_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestRepeatedLeaveGetsTheSameAnswer(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	mix.runRounds(1, 12)
	departed := mix.cohort[1]
	for _, caller := range []*client.Client{departed.Client, departed.Client, cluster.newClient(client.Config{TLS: departed.tls})} {
		holders, err := caller.Leave(cluster.ctx)
		require.NoError(t, err)
		require.Equal(t, []string{mix.cohort[0].id}, holders)
	}
	_, err := cluster.newClient(client.Config{TLS: cluster.authority.IssueStudio(departed.id).GetClientTLS()}).Leave(cluster.ctx)
	require.ErrorIs(t, err, client.ErrNotAuthorized, "another key")

	cluster.enrollKey(departed.id)
	_, err = departed.Leave(cluster.ctx)
	require.ErrorIs(t, err, client.ErrNotAuthorized, "the studio is a member again")
}

// A node that was paused can propose a command long after its client has repeated it elsewhere and moved on.
func TestDelayedConsentDoesNotUndoAWithdrawal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	studio, node := cluster.startStudios(1)[0], cluster.nodes[0]
	var delayed atomic.Pointer[statepb.Command]
	node.interceptProposal.Store(new(func(encoded []byte) error {
		if command := new(statepb.Command); proto.Unmarshal(encoded, command) == nil && command.GetSetSharing() != nil {
			delayed.CompareAndSwap(nil, command)
		}
		return nil
	}))
	require.NoError(t, studio.SetSharing(cluster.ctx, &apiv1.Sharing{IsSharedWithAll: true}))
	require.NoError(t, studio.SetSharing(cluster.ctx, &apiv1.Sharing{}))
	_, err := node.server.Propose(cluster.ctx, delayed.Load())
	require.NoError(t, err)
	require.False(t, cluster.getStudioRecord(studio.id).GetSharing().GetIsSharedWithAll())
}

func TestDelayedLeaveDoesNotRemoveARejoinedStudio(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	studio, node := cluster.startStudios(1)[0], cluster.nodes[0]
	var delayed atomic.Pointer[statepb.Command]
	node.interceptProposal.Store(new(func(encoded []byte) error {
		if command := new(statepb.Command); proto.Unmarshal(encoded, command) == nil && command.GetRemoveStudio() != nil {
			delayed.CompareAndSwap(nil, command)
		}
		return nil
	}))
	_, err := studio.Leave(cluster.ctx)
	require.NoError(t, err)
	cluster.enrollKey(studio.id)
	_, err = node.server.Propose(cluster.ctx, delayed.Load())
	require.NoError(t, err)
	require.False(t, cluster.getStudioRecord(studio.id).GetIsRemoved())
}

func TestUnaryCallIsRepeatedAfterItsBodyTimesOut(t *testing.T) {
	t.Parallel()
	const bodyTimeout = 500 * time.Millisecond
	cluster := startCluster(t, 1, func(cluster *testCluster) { cluster.bodyTimeout = bodyTimeout })
	studio := cluster.startStudios(1)[0]
	var hasDelayed atomic.Bool
	studio.link.onTransfer.Store(new(func(_ *faultyConn, isWrite bool, sizeBytes int) {
		if isWrite && sizeBytes > 1000 && !hasDelayed.Swap(true) {
			time.Sleep(2 * bodyTimeout)
		}
	}))
	_, err := studio.GetModel(cluster.ctx, string(make([]byte, 100_000)))
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN, err)
}

func TestCancelledUploadIsNotCountedAsMalformed(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, largeDeltaBytes)
	studio := mix.cohort[0]
	header, payload := mix.newDelta(1, 0)
	for range 20 {
		ctx, cancel := context.WithCancel(cluster.ctx)
		studio.link.onTransfer.Store(new(func(_ *faultyConn, isWrite bool, sizeBytes int) {
			if isWrite && sizeBytes > 1000 {
				cancel()
				time.Sleep(time.Millisecond)
			}
		}))
		if err := studio.UploadDelta(ctx, header, payload); err != nil { // The body can outrun the cancellation.
			require.ErrorIs(t, err, context.Canceled)
		}
		cancel()
		cluster.waitUntil(func() bool { return cluster.sumMetric("sketchmix_admitted_bytes") == 0 })
	}
	require.Zero(t, cluster.sumMetric("sketchmix_refusals_total"))
}

// Two requesters' queues can hold more mixes of one member than a Hello may name.
func TestStudioWithMoreMixesThanAHelloHoldsReconnects(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	studio := cluster.startStudios(1)[0]
	studio.mutex.Lock()
	for number := range uint64(20_000) {
		studio.mixes[1<<41+number] = new(mixView)
	}
	studio.mutex.Unlock()
	studio.moveToNode(cluster.nodes[0])
	require.Greater(t, studio.getSynchronizationCount(), 1)
}

func TestCallsBeyondTheStreamLimitWaitForAStream(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	studio := cluster.startStudios(1)[0]
	var calls errgroup.Group
	for range 1000 {
		calls.Go(func() error {
			_, err := studio.GetSharing(cluster.ctx)
			return err
		})
	}
	require.NoError(t, calls.Wait())
}
