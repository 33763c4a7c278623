package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// fakeMinoritySurvivor is one of seven members. getPlanTerm returns the term of the plan that it has applied, or 0.
type fakeMinoritySurvivor struct {
	*fakeSurvivor
	getPlanTerm func() uint64
}

func (s fakeMinoritySurvivor) GetNodeStatus(
	context.Context, *connect.Request[apiv1.GetNodeStatusRequest],
) (*connect.Response[apiv1.NodeStatus], error) {
	position := protocol.Position{Term: s.getPlanTerm() + 1, Index: 20}
	membership := protocol.Membership{Position: position}
	for id := uint64(1); id <= 7; id++ {
		member := protocol.Member{Peer: protocol.Peer{Name: fmt.Sprint("node-", id)}, ID: id, IsVoter: true}
		membership.Members = append(membership.Members, member)
	}
	summary, err := json.Marshal(protocol.LogSummary{ID: s.id, Term: position.Term, Last: position, Applied: position, Committed: membership})
	return connect.NewResponse(&apiv1.NodeStatus{CanServe: position.Term > 1, Replica: &apiv1.ReplicaStatus{LogSummary: summary}}), err
}

func TestRecoverySucceedsOnlyOnceEverySurvivorHasAppliedTheReplacement(t *testing.T) {
	t.Parallel()
	for _, isPartitionPermanent := range []bool{false, true} {
		ctx, cancel := context.WithCancel(coordinatortest.NewContext(t))
		t.Cleanup(cancel)
		const partitionedPollCount = 3
		var pollCount atomic.Int64
		source := &fakeSurvivor{id: 3}
		getDelayedPlanTerm := func() uint64 {
			if source.planTerm.Load() == 0 || pollCount.Add(1) <= partitionedPollCount {
				return 0
			}
			if isPartitionPermanent {
				cancel()
				return 0
			}
			return source.planTerm.Load()
		}
		client := startFakeSurvivors(t, []fakeMinoritySurvivor{
			{&fakeSurvivor{id: 1}, getDelayedPlanTerm}, {&fakeSurvivor{id: 2}, source.planTerm.Load}, {source, source.planTerm.Load},
		})
		plan, err := client.PlanRecovery(ctx)
		require.NoError(t, err)
		require.Equal(t, "node-3", plan.Source.Name)
		if err := client.RecoverCluster(ctx, plan); isPartitionPermanent {
			require.ErrorContains(t, err, `the survivors ["node-1"] have not applied it`)
		} else {
			require.NoError(t, err)
		}
		require.Greater(t, pollCount.Load(), int64(partitionedPollCount))
	}
}
