package studio

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestAgentAdoptsAPauseFromItsStoppedStandby(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	laptop, desk := startHomes(studios[0])
	desk.stopAgent()
	laptop.waitForAgent("the standby is out of sync", func(status *apiv1.AgentStatus) bool { return !status.GetStandby().GetIsSynchronized() })
	_, err := desk.openHomeService().UpdateLimits(t.Context(), connect.NewRequest(&apiv1.ComputeLimits{IsPaused: new(true)}))
	require.NoError(t, err)
	laptop.waitForAgent("the agent is paused", func(status *apiv1.AgentStatus) bool { return status.GetLimits().GetIsPaused() })
}
