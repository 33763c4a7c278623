package studio

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

func TestFirstKeyIsNoChangeForAnEarlierUnsealedMix(t *testing.T) {
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	for _, studio := range studios {
		callAgent(studio, studio.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	}
	createUnsealedMix := func(id string) {
		_, err := requester.agent.client.CreateMix(requester.ctx, &apiv1.MixRequest{
			Id: id, Model: externalModelName, Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 500_000}, {Studio: "b", WeightPpm: 500_000}},
		})
		require.NoError(t, err)
	}
	createUnsealedMix("coats")
	requester.createMix("sealed", "b")
	requester.requireFinalState("sealed", stateComplete)
	createUnsealedMix("later")
	member.stopAgent()
	startAgents(member)

	later := getNumberSelector(member.waitForPause("3", 1, mixes.ReasonKeyChanged))
	require.ErrorContains(t, getCallError(member, member.api.ApproveMix, later), "mix 3 has no key of a")
	require.False(t, callAgent(member, member.api.GetMix, &apiv1.MixSelector{Mix: "1"}).GetHasKeyChanged())
	runExternalTrainers(studios...)
}
