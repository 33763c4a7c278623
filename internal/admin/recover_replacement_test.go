package admin_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/knownbug"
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

// fakeUpdatedSurvivor passes the status of a fakeMinoritySurvivor through updateStatus, and answers reads.
type fakeUpdatedSurvivor struct {
	fakeMinoritySurvivor
	updateStatus func(*apiv1.NodeStatus, *protocol.LogSummary) error
}

func (s fakeUpdatedSurvivor) GetNodeStatus(
	ctx context.Context, request *connect.Request[apiv1.GetNodeStatusRequest],
) (*connect.Response[apiv1.NodeStatus], error) {
	var summary protocol.LogSummary
	response, err := s.fakeMinoritySurvivor.GetNodeStatus(ctx, request)
	err = errors.Join(err, json.Unmarshal(response.Msg.GetReplica().GetLogSummary(), &summary), s.updateStatus(response.Msg, &summary))
	if err == nil {
		response.Msg.Replica.LogSummary, err = json.Marshal(summary)
	}
	return response, err
}

func (fakeUpdatedSurvivor) GetOverview(
	context.Context, *connect.Request[apiv1.GetOverviewRequest],
) (*connect.Response[apiv1.Overview], error) {
	return connect.NewResponse(&apiv1.Overview{}), nil
}

func TestRecoverySucceedsIfASurvivorLearnsOfTheReplacementAndCannotApplyIt(t *testing.T) {
	t.Parallel()
	source, ctx := &fakeSurvivor{id: 3}, coordinatortest.NewContext(t)
	updateStatus := func(status *apiv1.NodeStatus, summary *protocol.LogSummary) error {
		if summary.ID == 1 {
			status.CanServe, summary.Last.Term, summary.Applied.Term = false, 1, 1
		}
		return nil
	}
	client := startFakeSurvivors(t, []fakeUpdatedSurvivor{
		{fakeMinoritySurvivor{&fakeSurvivor{id: 1}, source.planTerm.Load}, updateStatus},
		{fakeMinoritySurvivor{&fakeSurvivor{id: 2}, source.planTerm.Load}, updateStatus},
		{fakeMinoritySurvivor{source, source.planTerm.Load}, updateStatus},
	})
	plan, err := client.PlanRecovery(ctx)
	require.NoError(t, err)
	require.Equal(t, "node-3", plan.Source.Name)
	require.NoError(t, client.RecoverCluster(ctx, plan))
}

// planRepeatedRecovery returns the error of PlanRecovery after a Replacement that two nodes have applied, and node-1 has only accepted.
// updateSummary changes the summary of node-1, which answers with its error.
func planRepeatedRecovery(t *testing.T, updateSummary func(*protocol.LogSummary) error) error {
	const planTerm = 7 << 20
	updateStatus := func(status *apiv1.NodeStatus, summary *protocol.LogSummary) error {
		if summary.ID != 1 {
			status.Replica.Leader = "node-2"
			return nil
		}
		summary.AcceptedReplacements = []protocol.AcceptedReplacement{{Term: planTerm}}
		return updateSummary(summary)
	}
	client := startFakeSurvivors(t, []fakeUpdatedSurvivor{
		{fakeMinoritySurvivor{&fakeSurvivor{id: 1}, func() uint64 { return 0 }}, updateStatus},
		{fakeMinoritySurvivor{&fakeSurvivor{id: 2}, func() uint64 { return planTerm }}, updateStatus},
		{fakeMinoritySurvivor{&fakeSurvivor{id: 3}, func() uint64 { return planTerm }}, updateStatus},
	})
	_, err := client.PlanRecovery(coordinatortest.NewContext(t))
	return err
}

func TestRepeatedRecoveryFailsOnlyWhileARetainedSurvivorIsUnaware(t *testing.T) {
	t.Parallel()
	err := planRepeatedRecovery(t, func(*protocol.LogSummary) error { return nil })
	require.ErrorContains(t, err, `the survivors ["node-1"] have not applied it`)
	require.NotErrorIs(t, err, admin.ErrRecoveryNotNeeded)
	for name, update := range map[string]func(*protocol.LogSummary){
		"retired":         func(summary *protocol.LogSummary) { summary.ID = 8 },
		"empty":           func(summary *protocol.LogSummary) { summary.Last = protocol.Position{} },
		"another cluster": func(summary *protocol.LogSummary) { summary.ClusterID = "another" },
		"no acceptance":   func(summary *protocol.LogSummary) { summary.AcceptedReplacements = nil },
		"unstarted plan":  func(summary *protocol.LogSummary) { summary.AcceptedReplacements[0].Term *= 2 },
		"aware": func(summary *protocol.LogSummary) {
			summary.Committed.Position.Term = summary.AcceptedReplacements[0].Term
		},
	} {
		err := planRepeatedRecovery(t, func(summary *protocol.LogSummary) error {
			update(summary)
			return nil
		})
		require.ErrorIs(t, err, admin.ErrRecoveryNotNeeded, name)
	}
}

func TestRepeatedRecoveryFailsWhileAnUnawareSurvivorIsDown(t *testing.T) {
	t.Parallel()
	var violation error
	err := planRepeatedRecovery(t, func(*protocol.LogSummary) error { return errors.New("node-1 is down") })
	if errors.Is(err, admin.ErrRecoveryNotNeeded) {
		violation = err
	}
	knownbug.ExpectFailure(t, "review11-core/02", violation)
}
