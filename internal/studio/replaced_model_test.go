package studio

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/external"
)

// The requester has enabled a model whose registration a recovery has lost.
func TestMixOfAReplacedExternalModelAdvisesEnablingItAgain(t *testing.T) {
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
	require.Contains(t, reason, "studio model disable")
}
