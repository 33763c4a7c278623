package server_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestTentativeAgentRaisesNoConflictAndReplacesADeadOne(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	original := mix.cohort[0]
	original.startClient(client.Config{Instances: []uint64{1}})
	mix.runRounds(1, 1)
	rebooted := &testStudio{cluster: cluster, id: original.id, tls: original.tls, mixes: map[uint64]*mixView{}}
	rebooted.startClient(client.Config{Instances: []uint64{2}, IsInstanceTentative: func() bool { return true }})
	cluster.waitUntil(rebooted.wasFenced)
	original.Close()
	cluster.waitUntil(func() bool { return rebooted.getSynchronizationCount() > 0 })
	require.Zero(t, cluster.getStudioRecord(original.id).GetInstanceConflictUnixMs())
}

func TestTentativeAgentLearnsLastHeardAndReplacesItsPredecessor(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	original := mix.cohort[0]
	original.startClient(client.Config{Instances: []uint64{1}})
	mix.runRounds(1, 1)
	rawClient := original.newRawClient(cluster.findNode(true))
	callTentatively := func(instances string) error {
		request := connect.NewRequest(&apiv1.GetSharingRequest{})
		request.Header().Set(apiv1.InstanceHeader, instances)
		request.Header().Set(apiv1.TentativeInstanceHeader, instances)
		_, err := rawClient.GetSharing(cluster.ctx, request)
		return err
	}
	getLastHeardMs := func() uint64 { return rpc.FindDetail[*apiv1.Refusal](callTentatively("3,2")).GetLastHeardMs() }
	firstHeardMs := getLastHeardMs()
	cluster.waitUntil(func() bool { return getLastHeardMs() > firstHeardMs })
	require.NoError(t, callTentatively("4,1"))
	require.Zero(t, cluster.getStudioRecord(original.id).GetInstanceConflictUnixMs())
}

func TestTentativeAgentIsNotFencedByAStaleState(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		cluster := startCluster(t, 3)
		studio, leader, lagging := cluster.startStudios(1)[0], cluster.findNode(true), cluster.findNode(false)
		claimInstance := func(instance uint64) {
			_, err := leader.server.Propose(cluster.ctx, &statepb.Command{Studio: studio.id, Instance: instance,
				Operation: &statepb.Command_ClaimInstance{ClaimInstance: &statepb.ClaimInstance{Predecessors: []uint64{1}}}})
			require.NoError(t, err)
		}
		claimInstance(1)
		time.Sleep(settleDelay)
		lagging.applyDelay.Store(int64(settleDelay))
		defer lagging.applyDelay.Store(0)
		claimInstance(2)
		request := connect.NewRequest(&apiv1.GetSharingRequest{})
		request.Header().Set(apiv1.InstanceHeader, "2")
		request.Header().Set(apiv1.TentativeInstanceHeader, "2")
		_, err := studio.newRawClient(lagging).GetSharing(cluster.ctx, request)
		require.NoError(t, err)
	})
}
