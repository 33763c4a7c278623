package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestLostGeneratorOfARemovedStyleSaysSoUntilThePairsReturn(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	stylePath, movedPath := filepath.Join(studio.useDefaultAndNamedStyle(), "styles", "anna"), filepath.Join(t.TempDir(), "anna")
	startAgents(studio)
	request := newCreateRequest("coats", "a")
	request.Weights[0].Style = "anna"
	callAgent(studio, studio.api.CreateMix, request)
	studio.requireFinalState("coats", stateComplete)
	studio.stopAgent()
	require.NoError(t, os.RemoveAll(store.GetGeneratorDirectory(store.GetDirectory(studio.config.Home))))
	require.NoError(t, os.Rename(stylePath, movedPath))
	studio.startAgent()
	studio.waitForMix("coats", "names the missing style", func(mix *apiv1.LocalMix) bool {
		return strings.Contains(mix.GetExplanation(), "cannot be trained again without the pairs of a/anna")
	})
	require.NoError(t, os.Rename(movedPath, stylePath))
	studio.waitForMix("coats", "has a generator", func(mix *apiv1.LocalMix) bool { return mix.GetGenerator() != nil })
}

func TestMissingTrainerOfALostGeneratorIsAProblemAfterAMinute(t *testing.T) {
	for name, endProblem := range map[string]func(*testStudio){
		"trainer": func(s *testStudio) { s.t.Cleanup(attachExternalTrainers(s)) },
		"delete":  func(s *testStudio) { callAgent(s, s.api.DeleteMix, &apiv1.MixSelector{Mix: "coats"}) },
	} {
		t.Run(name, func(t *testing.T) {
			requester, member := startExternalMix(t)
			runExternalTrainers(requester, member)
			requester.stopAgent()
			require.NoError(t, os.RemoveAll(store.GetGeneratorDirectory(store.GetDirectory(requester.config.Home))))
			requester.startAgent()
			listProblems := requester.agent.mixes.ListMixProblems
			coordinatortest.WaitUntil(t, "the trainer is a problem", func() bool {
				problems := listProblems(time.Now().Add(time.Minute))
				return len(problems) == 1 && strings.Contains(problems[0].Message, "no trainer is attached")
			})
			require.Equal(t, []compute.Problem{{Source: "trainer/" + externalModelName}}, listProblems(time.Time{}))
			endProblem(requester)
			coordinatortest.WaitUntil(t, "the problem has ended", func() bool { return len(listProblems(time.Now())) == 0 })
		})
	}
}
