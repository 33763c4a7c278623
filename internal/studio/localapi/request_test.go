package localapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestInvalidCohortIsRefused(t *testing.T) {
	for expected, weights := range map[string][]*apiv1.StudioWeight{
		"0 other studios":       {{Studio: "a"}},
		"at least 2 styles":     {},
		"named twice":           {{Studio: "b"}, {Studio: "b"}},
		"one style from each":   {{Studio: "b"}, {Studio: "b-2"}, {Studio: "b", Style: "flats"}},
		"the weight of c is 0":  {{Studio: "b", Weight: 1}, {Studio: "c"}},
		"the weight of b is -1": {{Studio: "b", Weight: -1}},
	} {
		_, err := normalizeWeights(&apiv1.StudioWeight{Studio: "a"}, weights)
		require.ErrorContains(t, err, expected)
	}
}

func TestOwnStylesFormOneShare(t *testing.T) {
	weights, err := normalizeWeights(&apiv1.StudioWeight{Studio: "a", Style: "maria"},
		[]*apiv1.StudioWeight{{Studio: "a", Style: "kenji", Weight: 3}, {Studio: "b", Style: "flats", Weight: 1}})
	require.NoError(t, err)
	request := buildMixRequest(&apiv1.CreateLocalMixRequest{}, &apiv1.MixPlan{Weights: weights}, "maria")
	cohort := request.Mix.GetCohort()
	require.Len(t, cohort, 2)
	require.Equal(t, []any{"a/maria", uint32(833333)}, []any{apiv1.FormatLabel(cohort[0]), cohort[0].GetWeightPpm()})
	require.InDeltaSlice(t, []float64{0.4, 0.6}, []float64{request.OwnStyles[0].GetWeight(), request.OwnStyles[1].GetWeight()}, 1e-9)
}
