package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func parseWeights(weights, otherFields string) (*Scenario, error) {
	return parseScenario([]byte(`{"studios": [{"id": "a"}, {"id": "b/c"}, {"id": "d"}], ` + otherFields +
		`"mixes": [{"requester": "d", "weights": ` + weights + `}]}`))
}

func TestWeightsNameStyles(t *testing.T) {
	scenario, err := parseWeights(`{"a/flats": 1, "b/c": 2, "d/ana": 3, "d/ben": 4}`, "")
	require.NoError(t, err)
	expected := []Share{{"d", "ana", 3}, {"d", "ben", 4}, {"a", "flats", 1}, {"b/c", "", 2}}
	require.Equal(t, expected, scenario.ListShares(scenario.Mixes[0]))
	require.Equal(t, []string{"d", "a", "b/c"}, scenario.ListCohort(scenario.Mixes[0]))
	require.Equal(t, map[string][]Style{"a": {{"flats", true}}, "d": {{"ana", false}, {"ben", false}}}, scenario.ListNamedStyles())

	_, err = parseWeights(`{"d": 1, "d/ana": 1}`, "")
	require.NoError(t, err)
	_, err = parseWeights(`{"d": 1, "a": 1, "a/flats": 1}`, "")
	require.ErrorContains(t, err, `several styles of the partner "a"`)
	_, err = parseWeights(`{"d": 1, "a/two words": 1}`, "")
	require.ErrorContains(t, err, "two words")
}

func TestStylesPerStudioSpreadsTheMixesOverStyles(t *testing.T) {
	scenario, err := parseWeights(`{"a": 1, "b/c": 2, "d": 3}`, `"styles_per_studio": 15, `)
	require.NoError(t, err)
	require.Len(t, scenario.ListNamedStyles()["a"], 14)
	require.Equal(t, []string{"d", "a", "b/c"}, scenario.ListCohort(scenario.Mixes[0]))
	require.NotEqual(t, map[string]float64{"a": 1, "b/c": 2, "d": 3}, scenario.Mixes[0].Weights)
}
