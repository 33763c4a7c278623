package events

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func newSessionProblems(message string) []compute.Problem {
	return []compute.Problem{{Source: "session", Message: message}}
}

func detectProblemKinds(agent *testAgent, isReady bool, sources ...string) []string {
	condition := Condition{IsReady: isReady}
	for _, source := range sources {
		condition.Problems = append(condition.Problems, compute.Problem{Source: source, Message: source + " fails"})
	}
	return detectKinds(agent, 0, condition)
}

func TestEachProblemSourceHasItsOwnEvents(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	started, resolved := []string{kindProblem}, []string{kindProblemResolved}
	require.Equal(t, started, detectProblemKinds(agent, true, "data/draft"))
	require.Equal(t, started, detectProblemKinds(agent, true, "data/draft", "model/counter"))
	agent.cutPower()
	require.Empty(t, detectProblemKinds(agent, false, "data/draft"))
	require.Equal(t, resolved, detectProblemKinds(agent, true, "data/draft"))
	require.Equal(t, started, detectProblemKinds(agent, true, "data"), "a failed scan resolves no style's problem")
	require.Equal(t, resolved, detectProblemKinds(agent, true, "data/draft"))
	require.Equal(t, []string{kindProblemResolved, kindProblem}, detectProblemKinds(agent, false, "session"))
}

func TestProblemStoredWithoutASourceIsReportedOnce(t *testing.T) {
	for _, sources := range [][]string{nil, {"data/draft"}} {
		agent := openTestAgent(t, "a", t.TempDir())
		require.NoError(t, agent.store.PutReportedCondition(&storepb.ReportedCondition{Problem: "data/draft fails"}))
		require.NoError(t, agent.store.Sync())
		agent.cutPower()
		require.Empty(t, detectProblemKinds(agent, false, sources...))
		require.Equal(t, []string{kindProblemResolved}, detectProblemKinds(agent, true))
	}
}

func TestUnknownSourceKeepsItsProblemAcrossARestart(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	require.Equal(t, []string{kindProblem}, detectProblemKinds(agent, true, "data/draft"))
	agent.cutPower()
	for _, source := range []string{"data", "data/draft"} {
		require.Empty(t, detectKinds(agent, 0, Condition{IsReady: true, Problems: []compute.Problem{{Source: source}}}))
	}
	require.Empty(t, detectProblemKinds(agent, true, "data/draft"))
	require.Equal(t, []string{kindProblemResolved}, detectProblemKinds(agent, true))
}
