package cli

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func parseCohortWeights(text string) (map[string]float64, error) {
	list, err := parseWeights("--with", []string{text})
	if err != nil {
		return nil, err
	}
	cohort, err := list.buildCohort(&apiv1.StudioWeight{Studio: "own"})
	weights := map[string]float64{}
	for _, entry := range cohort {
		weights[apiv1.FormatLabel(entry)] = entry.GetWeight()
	}
	return weights, err
}

func TestCohortWeightsFollowTheDocumentedRules(t *testing.T) {
	for text, expected := range map[string]map[string]float64{
		"a,b":                 {"a": 0, "b": 0},
		"own=2,a=1,b=1":       {"own": 2, "a": 1, "b": 1},
		"own=70,a=30":         {"own": 70, "a": 30},
		"A = 30 %, b=20%":     {"own": 0.5, "a": 0.3, "b": 0.2},
		"a=0.25":              {"own": 0.75, "a": 0.25},
		"own=33%,a=33%,b=33%": {"own": 0.33, "a": 0.33, "b": 0.33},
		"A/Flats=30%,b":       {"own": 0.35, "a/Flats": 0.3, "b": 0.35},
		"own/maria=20%,b=30%": {"own": 0.5, "own/maria": 0.2, "b": 0.3},
		"a=3,b=1":             {"a": 3, "b": 1},
	} {
		weights, err := parseCohortWeights(text)
		require.NoError(t, err, text)
		require.InDeltaMapValues(t, expected, weights, 1e-12, text)
	}
}

func TestAmbiguousWeightsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"a=1,b":         "with and without a weight",
		"a=0,5":         "write decimals with a point",
		"a=NaN":         "is not a number",
		"a=-1":          "is not a number",
		"a=1 b=2":       "is not a number",
		"a=0":           "the weight 0",
		"a=0.5,b=0.5":   "leave nothing for your own studio",
		"a=60%,b=60%":   "sum to 120%",
		"own=30%,a=30%": "sum to 60%, expected 100%",
		"a=100%,b":      "leave nothing for b",
		"a=12,5%":       "write decimals with a point",
		"a=2":           "do not determine your own studio's share",
		"a=30,b=20":     "write percentages such as a=30%",
	} {
		_, err := parseCohortWeights(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestMixStartsFromTheAccountsStyleWhateverTheWeights(t *testing.T) {
	status := &apiv1.AgentStatus{
		Studio: "own", Account: &apiv1.Account{DefaultStyle: "maria"}, Styles: []*apiv1.LocalStyle{{Name: "flats"}, {Name: "maria"}},
	}
	for flats := 1; flats < 100; flats += 7 {
		for partner := 1; flats+partner < 100; partner += 7 {
			remainder := 100 - flats - partner
			for _, text := range []string{
				fmt.Sprintf("own/flats=%d%%,b=%d%%", flats, partner), fmt.Sprintf("own/flats=0.%02d,b=0.%02d", flats, partner),
				fmt.Sprintf("own/flats=%d%%,own/maria=%d%%,b=%d%%", flats, remainder, partner),
			} {
				list, err := parseWeights("--with", []string{text})
				require.NoError(t, err)
				own := list.selectOwnStyle(status, nil)
				require.Equal(t, "maria", own.GetStyle(), text)
				cohort, err := list.buildCohort(own)
				require.NoError(t, err, text)
				index := slices.IndexFunc(cohort, func(entry *apiv1.StudioWeight) bool { return entry.GetStyle() == "maria" })
				require.InDelta(t, float64(remainder)/100, cohort[index].GetWeight(), 1e-9, text)
			}
		}
	}
	list, err := parseWeights("--with", []string{"own/flats=3,b=1"})
	require.NoError(t, err)
	require.Equal(t, "maria", list.selectOwnStyle(status, nil).GetStyle())
}
