package studio

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
	"github.com/sketchmix/sketchmix/internal/model/gan/teacher"
)

func TestStoredGeneratorWithAnAdaptedFinderIsMarkedPoorAtStart(t *testing.T) {
	own, err := teacher.New(128, false)
	require.NoError(t, err)
	encoded, err := record.Encode(
		map[string]any{"model": "sketch128-v2", "members": []map[string]any{{"studio": "a", "weight": 1, "is_teacher": true}}},
		own.ListParameters().AppendValues(finder.New().ListParameters().AppendValues(nil)))
	require.NoError(t, err)
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	requester.trainer.generatorHook = func(_ context.Context, _ *apiv1.GeneratorTask, result *apiv1.GeneratorResult) error {
		result.Generator = encoded
		return nil
	}
	startAgents(studios...)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	requester.stopAgent()
	requester.startAgent()
	mix := requester.waitForMix("coats", "is poor", func(mix *apiv1.LocalMix) bool { return mix.GetQualityProblem() != "" })
	require.Contains(t, mix.GetQualityProblem(), "garment finder")
	require.False(t, mix.GetGenerator().GetIsConverged())
}
