package studio

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// startWithUndersizedStyles returns once each style of pairCounts has been imported and found too small.
func startWithUndersizedStyles(t *testing.T, pairCounts map[string]int) *testStudio {
	_, studios := enrollStudios(t, 1)
	studio, source := studios[0], styles.RenderedSource{}
	for name, pairCount := range pairCounts {
		source[name] = simdata.NewDrawnSource(0, pairCount, pairCount)[""]
	}
	studio.config.Data = source
	startAgents(studio)
	for name := range pairCounts {
		coordinatortest.WaitUntil(t, "the style has a problem", func() bool {
			problem, _ := studio.agent.compute.Styles.ExplainDelay("", name)
			return problem != ""
		})
	}
	return studio
}

func TestStatusAndEventsReportEveryProblem(t *testing.T) {
	studio := startWithUndersizedStyles(t, map[string]int{"anna": 1, "draft": 2})
	require.Regexp(t, "^style anna: .*; style draft: ", studio.getStatus().GetProblem())
	coordinatortest.WaitUntil(t, "both styles have an event", func() bool {
		events := callAgent(studio, studio.api.ListEvents, &apiv1.ListEventsRequest{}).String()
		return strings.Contains(events, "has a problem: style anna") && strings.Contains(events, "has a problem: style draft")
	})
}

func TestEmptyDefaultStyleIsNoProblemWhileANamedStyleIsNotReady(t *testing.T) {
	studio := startWithUndersizedStyles(t, map[string]int{"": 0, "draft": 2})
	require.Regexp(t, "^style draft: ", studio.getStatus().GetProblem())
	require.NotContains(t, studio.getStatus().GetProblem(), "has 0 distinct")
}

func TestOverlappingSessionProblemsEachHaveAnEvent(t *testing.T) {
	cluster, studios := enrollStudios(t, 1)
	original := studios[0]
	original.config.conflictCheckInterval = 500 * time.Millisecond
	startAgents(original)
	clone := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
	clone.startAgent()
	waitForProblemEvent := func(studio *testStudio, text string) {
		coordinatortest.WaitUntil(t, "a problem event contains "+text, func() bool {
			return slices.ContainsFunc(callAgent(studio, studio.api.ListEvents, &apiv1.ListEventsRequest{}).GetEvents(),
				func(event *apiv1.StudioEvent) bool {
					return event.GetKind() == "problem" && strings.Contains(event.GetMessage(), text)
				})
		})
	}
	waitForProblemEvent(clone, apiv1.NewFencedRefusal("a").GetMessage())
	waitForProblemEvent(original, "another agent tries")
	_, err := cluster.Admin.RemoveStudio(original.ctx, "a")
	require.NoError(t, err)
	waitForProblemEvent(clone, "removed")
	waitForProblemEvent(original, "removed")
}
