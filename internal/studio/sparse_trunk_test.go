package studio

import (
	"math/rand/v2"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

func TestRoundUnderATightBudgetStartsWithTheDelayedChange(t *testing.T) {
	const trunkSize, budgetBytes = 40_000, 2000
	manifest := newTestModel(t, externalModelName, time.Hour).GetManifest()
	manifest.Tensors[0].Shape = []uint32{trunkSize}
	external, err := model.NewModel(manifest, make([]float32, trunkSize), make([]float32, 8))
	require.NoError(t, err)
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), external)
	startAgents(studios...)
	for _, studio := range studios {
		callAgent(studio, studio.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	}
	_, err = studios[0].agent.client.CreateMix(studios[0].ctx, &apiv1.MixRequest{
		Id: "coats", Model: externalModelName, BudgetBytes: budgetBytes,
		Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 500_000}, {Studio: "b", WeightPpm: 500_000}},
	})
	require.NoError(t, err)
	optimum, random := make([]float32, trunkSize), rand.New(rand.NewPCG(1, 2))
	for i := range optimum {
		optimum[i] = float32(random.NormFloat64() / 100)
	}
	for _, studio := range studios {
		studio.trainer.externalTrunk = optimum
	}
	defer attachExternalTrainers(studios[0])()
	executors, granted := studios[1].acquireExternalTask()
	for ; granted.GetTask().GetRound().GetVersion() == 0; _, granted = studios[1].acquireExternalTask() {
		// The report of an aborted task is refused.
		_, _ = executors.CompleteTask(t.Context(), connect.NewRequest(studios[1].buildExternalReport(granted, "")))
	}
	require.EqualValues(t, 1, granted.GetTask().GetRound().GetVersion())
	tensors, err := safetensors.DecodeTensors(granted.GetTensors())
	require.NoError(t, err)
	require.InDeltaSlice(t, optimum, tensors[0].Values, 0.005)
}
