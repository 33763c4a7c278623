package studio

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestRepeatedRequestIgnoresTheCurrentDataAndPolicy(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	studio, request := studios[0], newCreateRequest("coats", "b")
	directory := studio.useDefaultAndNamedStyle()
	startAgents(studios...)
	request.Style = new("anna")
	number := callAgent(studio, studio.api.CreateMix, request).GetMix().GetSpec().GetNumber()
	studio.requireFinalState("coats", stateComplete)
	callAgent(studio, studio.api.UpdatePolicy, &apiv1.StudioPolicy{ForbidsUnsharedRequests: new(true)})
	studio.stopAgent()
	require.NoError(t, os.RemoveAll(directory))
	studio.startAgent()
	callAgent(studio, studio.api.PlanMix, request)
	require.Equal(t, number, callAgent(studio, studio.api.CreateMix, request).GetMix().GetSpec().GetNumber())
	require.ErrorContains(t, getCallError(studio, studio.api.CreateMix, newCreateRequest("coats", "b")), "another ID")
	require.ErrorContains(t, getCallError(studio, studio.api.CreateMix, newCreateRequest("new", "b")), "cannot train")
}
