package studio

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/external"
)

// The requester has enabled a model whose registration a recovery has lost.
func TestEnablingAReplacedExternalModelAgainResumesItsMix(t *testing.T) {
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	requester := studios[0]
	require.NoError(t, external.WriteModel(requester.config.Home, newTestModel(t, externalModelName, time.Minute)))
	startAgents(studios...)
	callAgent(studios[1], studios[1].api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	request := newCreateRequest("coats", "b")
	request.Model = externalModelName
	callAgent(requester, requester.api.CreateMix, request)
	var reason string
	coordinatortest.WaitUntil(t, "the requester pauses the mix for its model", func() bool {
		reason = callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetMix().GetStatus().GetMembers()[0].GetPauseReason()
		return strings.Contains(reason, "model")
	})
	require.Contains(t, reason, "`sketchmix studio model enable`")
	require.NotContains(t, reason, "disable")

	enabled := callAgent(requester, requester.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	require.EqualValues(t, time.Hour.Milliseconds(), enabled.GetManifest().GetRoundTimeoutMs())
	defer attachExternalTrainers(studios...)()
	requester.requireFinalState("coats", stateComplete)
	stored, err := external.ReadModels(requester.config.Home)
	require.NoError(t, err)
	require.EqualValues(t, time.Hour.Milliseconds(), stored[0].GetManifest().GetRoundTimeoutMs())
}

func TestReplacingAModelLeavesTheMixesThatHaveItsEarlierWeights(t *testing.T) {
	requester, member := startExternalMix(t)
	defer attachExternalTrainers(requester)()
	member.completeExternalTask("")
	// A second mix has a new registration of the model, which the owner enables.
	_, err := member.agent.compute.FindMixLayout(&apiv1.MixSpec{Request: &apiv1.MixRequest{Model: externalModelName}})
	require.ErrorIs(t, err, compute.ErrExternalModelDiffers)
	_, err = member.agent.compute.EnableModel(externalModelName, func() (*apiv1.Model, error) {
		return newTestModel(t, externalModelName, time.Minute), nil
	})
	require.NoError(t, err)
	status := requester.requireFinalState("coats", stateFailed).GetMix().GetStatus()
	require.Contains(t, status.GetMembers()[1].GetDropReason(), "new registration")
}

func TestEnablingAnEnabledModelNeedsNoCoordinator(t *testing.T) {
	cluster, studios := enrollStudios(t, 1, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	startAgents(studios...)
	callAgent(studios[0], studios[0].api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	cluster.StopNode("node-1")
	callAgent(studios[0], studios[0].api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
}

func TestModelDownloadDoesNotBlockDisablingAModel(t *testing.T) {
	requester, member := startExternalMix(t)
	member.waitForMix(getNumberSelector(callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"})).GetMix(), "is recorded",
		func(*apiv1.LocalMix) bool { return true })
	_, err := member.agent.compute.EnableModel("large", func() (*apiv1.Model, error) {
		return newTestModel(t, "large", time.Hour), getCallError(member, member.api.DisableModel, &apiv1.ModelSelector{Name: externalModelName})
	})
	require.NoError(t, err)
	requester.requireFinalState("coats", stateFailed)
}
