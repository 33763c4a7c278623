package studio

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
)

func TestExternalModelWithSeveralOwnStylesIsRefusedOrFails(t *testing.T) {
	_, studios := enrollStudios(t, 1, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	studio := studios[0]
	var err error
	studio.config.Data, err = simdata.ParseDrawnData("1:0:0:0:anna,ben")
	require.NoError(t, err)
	startAgents(studio)
	callAgent(studio, studio.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	_, err = studio.api.CreateMix(studio.ctx, connect.NewRequest(&apiv1.CreateLocalMixRequest{
		Model: externalModelName, Style: new("anna"), Weights: []*apiv1.StudioWeight{{Studio: "a", Style: "ben"}},
	}))
	require.ErrorContains(t, err, "one style from each studio")

	stored := newOwnStylesRequest() // An earlier release accepted this request.
	stored.Mix.Model = externalModelName
	_, err = studio.agent.mixes.CreateMix(studio.ctx, stored)
	require.NoError(t, err)
	require.Contains(t, studio.requireFinalState("coats", stateFailed).GetExplanation(), "one style from each studio")
}
