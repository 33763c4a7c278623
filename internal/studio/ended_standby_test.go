package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestBothHomesServeAfterTheStudioHasLeft(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	startAgents(studios[1])
	laptop, desk := startHomes(studios[0])
	laptop.createMix("coats", "b")
	laptop.requireFinalState("coats", stateComplete)
	restored := laptop.restoreNewHome(laptop.writeStudioArchive())
	_, err := cluster.Admin.RemoveStudio(laptop.ctx, "a")
	require.NoError(t, err)
	laptop.stopAgent()

	home, summary := desk.inspectLease()
	require.True(t, summary.CanDetach())
	require.NoError(t, home.Detach())
	restored.startRoles()
	for _, serving := range []*testHome{desk, restored} {
		serving.waitForAgent("the home serves", func(*apiv1.AgentStatus) bool { return true })
		require.NotNil(t, callAgent(serving.testStudio, serving.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetGenerator())
	}
}
