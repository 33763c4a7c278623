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
	"github.com/sketchmix/sketchmix/internal/studio/compute"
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

func TestMissingTrainerOfALiveMixIsAProblemAfterAMinute(t *testing.T) {
	requester, member := startExternalMix(t)
	var problems []compute.Problem
	coordinatortest.WaitUntil(t, "the member's mix has a problem", func() bool {
		problems = member.agent.mixes.ListMixProblems(time.Now().Add(time.Minute))
		return len(problems) > 0 && problems[0].Message != ""
	})
	require.Contains(t, problems[0].Message, externalModelName+", to which no trainer is attached")
	require.Equal(t, []compute.Problem{{Source: problems[0].Source}}, member.agent.mixes.ListMixProblems(time.Time{}))
	callAgent(requester, requester.api.CancelMix, &apiv1.MixSelector{Mix: "coats"})
	coordinatortest.WaitUntil(t, "the problem has ended", func() bool { return len(member.agent.mixes.ListMixProblems(time.Now())) == 0 })
}

func TestProblemOfAStyleIsUnknownWhileItsImportIsPending(t *testing.T) {
	studio := startWithUndersizedStyles(t, map[string]int{"draft": 2})
	_, err := studio.agent.compute.SetLimits(&apiv1.ComputeLimits{IsPaused: new(true)})
	require.NoError(t, err)
	studio.stopAgent()
	studio.startAgent()
	coordinatortest.WaitUntil(t, "the first scan has ended", func() bool { return !studio.agent.compute.Styles.IsRestarting() })
	require.Equal(t, []compute.Problem{{Source: "data/draft"}}, studio.agent.compute.ListProblems(nil, nil))
}
