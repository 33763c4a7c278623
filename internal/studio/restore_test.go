package studio

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
)

// backUpCluster returns a function that replaces the cluster's only node by one with the current state.
func backUpCluster(t *testing.T, cluster *coordinatortest.Cluster) (restore func()) {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, cluster.Admin.WriteBackup(coordinatortest.NewContext(t), path))
	return func() {
		cluster.StopNode("node-1")
		restored := cluster.Nodes[0]
		restored.Name = "restored"
		request := admin.RestoreRequest{BackupPath: path, OutputDirectory: cluster.Directory, Nodes: []pki.Node{restored}}
		_, err := cluster.Admin.RestoreCluster(coordinatortest.NewContext(t), request)
		require.NoError(t, err)
		cluster.StartNode(restored.Name)
	}
}

func (s *testStudio) setSharing(sharing *apiv1.Sharing) {
	callAgent(s, s.api.SetSharing, &apiv1.SetLocalSharingRequest{Sharing: sharing})
	coordinatortest.WaitUntil(
		s.t,
		"the coordinator has the consent",
		func() bool { return s.agent.decisions.GetPolicy().IsConfirmed() },
	)
}

func TestRunningAgentLearnsThatARestoreFailedItsMix(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	blocker := requester.blockRounds(2)
	startAgents(requester)
	requester.createMix("coats", "b")
	restore := backUpCluster(t, cluster)
	require.NoError(t, requester.agent.mixes.CopyMixList(requester.ctx)) // Only the session reports a mix below the list cursor.
	startAgents(studios[1])
	blocker.waitUntilReached(t)
	restore()
	mix := requester.requireFinalState("coats", stateFailed)
	require.Contains(t, mix.GetExplanation(), "restored from a backup")
	require.EqualValues(t, 2, mix.GetMix().GetStatus().GetVersion())
}

func TestRestoredCoordinatorGetsTheNarrowerConsent(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	restore := backUpCluster(t, cluster)
	member.setSharing(&apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true})
	restore()
	coordinatortest.WaitUntil(t, "the coordinator requires the approval again", func() bool {
		partners := callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()
		return partners[0].GetRequiresApproval()
	})
}

func TestRestoredAgentTakesTheNarrowerConsentAndNeverWidensIt(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	studio.setSharing(&apiv1.Sharing{Studios: []string{"b", "c"}})
	studio.stopAgent()
	oldHome := copyDirectory(t, studio.config.Home)
	startAgents(studio)
	studio.setSharing(&apiv1.Sharing{Studios: []string{"c", "d"}, RequiresApproval: true})
	studio.stopAgent()

	studio.config.Home = oldHome
	startAgents(studio)
	coordinatortest.WaitUntil(t, "the home has adopted the restriction", func() bool {
		return studio.getStatus().GetSharing().GetRequiresApproval() && studio.agent.decisions.GetPolicy().IsConfirmed()
	})
	require.Equal(t, []string{"c"}, studio.getStatus().GetSharing().GetStudios())
	enforced := callAgent(studio, studio.api.ListPartners, &apiv1.ListPartnersRequest{}).GetSharing()
	require.Equal(t, []string{"c", "d"}, enforced.GetStudios(), "the home's caution is no decision of the owner")
	require.True(t, enforced.GetRequiresApproval())
}

func TestDeletedMixStaysDeletedAfterLostState(t *testing.T) {
	for _, fault := range []string{"wipe", "rollback"} {
		t.Run(fault, func(t *testing.T) {
			_, studios := enrollStudios(t, 2)
			requester, stateDirectory := studios[0], pki.GetStateDirectory(studios[0].config.Home)
			startAgents(studios...)
			number := requester.createMix("deleted", "b").GetMix().GetSpec().GetNumber()
			requester.requireFinalState("deleted", stateComplete)
			requester.stopAgent()
			oldState := copyDirectory(t, stateDirectory)
			startAgents(requester)
			callAgent(requester, requester.api.DeleteMix, &apiv1.MixSelector{Mix: "deleted"})
			requester.createMix("kept", "b")
			requester.requireFinalState("kept", stateComplete)
			requester.stopAgent()

			require.NoError(t, os.RemoveAll(stateDirectory))
			if fault == "rollback" {
				require.NoError(t, os.Rename(oldState, stateDirectory))
			}
			requester.startAgent()
			requester.requireGenerator("kept", "a", "b")
			_, err := requester.api.GetMix(requester.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: "deleted"}))
			require.ErrorContains(t, err, "no mix has")
			generator, err := requester.agent.store.Generators.GetGenerator(number)
			require.NoError(t, err)
			require.Nil(t, generator)
		})
	}
}

func TestAgentUploadsNothingBeforeItHasComparedItsConsent(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	member.useDefaultAndNamedStyle()
	startAgents(studios...)
	member.stopAgent()
	requester.createMix("coats", "b")
	cluster.StopNode("node-1")
	comparison := newBarrier()
	member.interceptComparisons(comparison.waitUntilOpen)
	member.startAgent()
	coordinatortest.WaitUntil(t, "both styles are ready", member.agent.compute.IsReady)
	cluster.StartNode("node-1")
	coordinatortest.WaitUntil(t, "the session has begun", func() bool { return member.agent.mixes.GetSessionStatus().IsConnected })
	// The only slot trains this mix after any round that was scheduled before it.
	callAgent(member, member.api.CreateMix, &apiv1.CreateLocalMixRequest{Id: "local", Weights: []*apiv1.StudioWeight{{Studio: "b", Style: "anna"}}})
	member.requireFinalState("local", stateComplete)
	roundTasks, _ := member.trainer.getTasks()
	require.Empty(t, roundTasks)
	close(comparison.opened)
	requester.requireFinalState("coats", stateComplete)
}

func TestReconnectedAgentComparesItsConsentBeforeUploading(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	member.useDefaultAndNamedStyle()
	training, isFailing := member.blockRounds(0), &atomic.Bool{}
	member.interceptComparisons(func(context.Context) error {
		if isFailing.Load() {
			return errors.New("injected failure")
		}
		return nil
	})
	startAgents(studios...)
	requester.createMix("coats", "b")
	training.waitUntilReached(t)
	require.True(t, member.agent.decisions.WaitForConfirmation(t.Context()))
	cluster.StopNode("node-1")
	coordinatortest.WaitUntil(t, "the session has ended", func() bool { return !member.agent.mixes.GetSessionStatus().IsConnected })
	isFailing.Store(true)
	close(training.opened)
	cluster.StartNode("node-1")
	coordinatortest.WaitUntil(t, "the status has the comparison's error", func() bool {
		return strings.Contains(member.agent.mixes.GetSessionStatus().Problem, "cannot compare its consent")
	})
	// The only slot trains this mix after the blocked round.
	callAgent(member, member.api.CreateMix, &apiv1.CreateLocalMixRequest{Id: "local", Weights: []*apiv1.StudioWeight{{Studio: "b", Style: "anna"}}})
	member.requireFinalState("local", stateComplete)
	deltas, _ := member.readLedger()
	require.Empty(t, deltas)
	isFailing.Store(false)
	requester.requireFinalState("coats", stateComplete)
	require.Empty(t, member.agent.mixes.GetSessionStatus().Problem)
}

type interceptedCoordinator struct {
	decisions.Coordinator
	beforeRead func(context.Context) error
}

func (c interceptedCoordinator) GetCommitPoint(ctx context.Context, known *apiv1.CommitPoint) (*apiv1.CommitPoint, error) {
	if err := c.beforeRead(ctx); err != nil {
		return nil, err
	}
	return c.Coordinator.GetCommitPoint(ctx, known)
}

// interceptComparisons makes the next agent call beforeRead before each read of the commit point.
func (s *testStudio) interceptComparisons(beforeRead func(context.Context) error) {
	s.config.newCoordinator = func(cluster *client.Client) decisions.Coordinator {
		return interceptedCoordinator{decisions.NewCoordinator(cluster), beforeRead}
	}
}
