package events

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachVerdictOfAPoorStyleIsOneEvent(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	poor := Condition{QualityProblems: map[string]string{"": "", "dots": "It lacks the dots."}}
	require.Equal(t, []string{kindStylePoor}, detectKinds(agent, 0, poor))
	agent.cutPower()
	require.Empty(t, detectKinds(agent, 0, Condition{}), "a starting agent has not loaded its bases yet")
	require.Empty(t, detectKinds(agent, 0, poor))
	require.Empty(t, detectKinds(agent, 0, Condition{QualityProblems: map[string]string{"dots": ""}}))
	require.Equal(t, []string{kindStylePoor}, detectKinds(agent, 0, poor))
}
