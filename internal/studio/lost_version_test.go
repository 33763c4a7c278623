package studio

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// createMixAndCopyNode returns a function that restarts the only node with its state from before the mix's first version.
func createMixAndCopyNode(t *testing.T, cluster *coordinatortest.Cluster, requester, partner *testStudio) (rollBackNode func()) {
	startAgents(requester, partner)
	partner.stopAgent()
	requester.createMix("lost", "b")
	requester.stopAgent()
	state, oldState := pki.GetStateDirectory(cluster.GetHome("node-1")), t.TempDir()
	cluster.StopNode("node-1")
	require.NoError(t, os.CopyFS(oldState, os.DirFS(state)))
	cluster.StartNode("node-1")
	return func() {
		cluster.StopNode("node-1")
		require.NoError(t, os.RemoveAll(state))
		require.NoError(t, os.CopyFS(state, os.DirFS(oldState)))
		cluster.StartNode("node-1")
	}
}

func waitForReportedLoss(t *testing.T, cluster *coordinatortest.Cluster) {
	coordinatortest.WaitUntil(t, "the mix has failed at the coordinator with the cause", func() bool {
		mixes, err := cluster.Admin.ListMixes(t.Context(), 0)
		return err == nil && strings.Contains(mixes[0].GetStatus().GetReason(), "the coordinator has lost version")
	})
}

func TestAgentLeavesAMixWhoseVersionTheClusterHasLost(t *testing.T) {
	for index, role := range []string{"requester", "partner"} {
		t.Run(role, func(t *testing.T) {
			cluster, studios := enrollStudios(t, 2)
			rollBackNode := createMixAndCopyNode(t, cluster, studios[0], studios[1])
			blocker := studios[index].blockRounds(1)
			startAgents(studios...)
			blocker.waitUntilReached(t)
			studios[1-index].stopAgent()
			rollBackNode()
			ended := studios[index].requireFinalState("#1", apiv1.MixState_MIX_STATE_FAILED).GetMix().GetStatus()
			require.Contains(t, ended.GetReason(), "the coordinator has lost version 1")
			require.EqualValues(t, 1, ended.GetVersion())
			waitForReportedLoss(t, cluster)
		})
	}
}

func TestAgentLeavesAFinishedMixThatAnOldDiskRevives(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	rollBackNode := createMixAndCopyNode(t, cluster, studios[0], studios[1])
	startAgents(studios...)
	studios[0].requireFinalState("lost", apiv1.MixState_MIX_STATE_COMPLETE)
	studios[1].stopAgent()
	rollBackNode()
	waitForReportedLoss(t, cluster)
	studios[0].requireFinalState("lost", apiv1.MixState_MIX_STATE_COMPLETE)
}
