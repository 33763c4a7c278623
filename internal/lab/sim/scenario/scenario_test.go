package scenario

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

const validScenario = `{"seed": 1, "comment": "an unknown field",
"studios": [{"id": "Atelier B", "compute_slots": 2}, {"id": "a"}],
"mixes": [{"at_s": 0.5, "requester": "a", "weights": {"Atelier B": 1, "a": 3}}],
"faults": [{"at_s": 1, "action": "kill", "target": "coordinator:2"}]}`

func TestReadFileAppliesDefaultsAndIgnoresUnknownFields(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.json")
	require.NoError(t, os.WriteFile(path, []byte("\xef\xbb\xbf"+validScenario), 0o600))
	scenario, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 3, scenario.CoordinatorNodes)
	require.Equal(t, Studio{ID: "a", ComputeSlots: 1, ComputeSlowdown: 1}, scenario.Studios[1])
	require.Equal(t, []string{"a", "Atelier B"}, scenario.ListCohort(scenario.Mixes[0]))
	require.Nil(t, scenario.Faults[0].DurationSeconds)
}

func TestReadFileNamesMisspelledFields(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.json")
	misspelled := strings.NewReplacer(`"compute_slots"`, `"uplink_kpbs"`, `"action"`, `"duration": 5, "action"`).Replace(validScenario)
	require.NoError(t, os.WriteFile(path, []byte(misspelled), 0o600))
	scenario, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, []string{"studios[].uplink_kpbs", "faults[].duration"}, scenario.IgnoredFields)
}

func TestScenarioTakesAbsentFieldsFromTheOneItExtends(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"base.json":    {Data: []byte(validScenario)},
		"derived.json": {Data: []byte(`{"extends": "base.json", "compute_slowdown_factor": 3, "faults": [{"action": "pause", "target": "a"}]}`)},
		"cycle.json":   {Data: []byte(`{"extends": "cycle.json"}`)},
	}))
	scenario, err := ReadFile(filepath.Join(directory, "derived.json"))
	require.NoError(t, err)
	require.Len(t, scenario.Mixes, 1)
	require.InDelta(t, 3, scenario.Studios[0].ComputeSlowdown, 0)
	require.Equal(t, []Fault{{Action: ActionPause, Target: "a"}}, scenario.Faults)
	_, err = ReadFile(filepath.Join(directory, "cycle.json"))
	require.ErrorContains(t, err, `extends is "cycle.json"`)
}

func TestErrorsNameTheFieldAndValue(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{`"seed": 1`, `"coordinator_nodes": 4`, "coordinator_nodes is 4"},
		{`{"id": "a"}`, `{"id": "a"},`, "line 2"},
		{`{"id": "a"}`, `{"id": "Atelier B"}`, `studios[1]: id "Atelier B" is a duplicate`},
		{`"compute_slots": 2`, `"compute_slowdown": 0.5`, "studios[0]: compute_slowdown is 0.5"},
		{`"requester": "a"`, `"requester": "c"`, `mixes[0]: weights lacks the requester "c"`},
		{`"Atelier B": 1`, `"c": 1`, `weights names "c"`},
		{`"Atelier B": 1`, `"Atelier B": 0`, `the weight of "Atelier B" is 0`},
		{`"Atelier B": 1, `, ``, "weights has 1 studios"},
		{`"at_s": 0.5`, `"at_s": -1`, "mixes[0]: at_s is -1"},
		{`coordinator:2`, `coordinator:4`, "node index from 0 to 2"},
		{`coordinator:2`, `c`, `faults[0]: target is "c"`},
		{`"kill"`, `"throttle"`, "uplink_kbps is 0"},
		{`"kill"`, `"stall"`, "a stall needs a studio ID"},
		{`"kill"`, `"partition", "direction": "up"`, `direction is "up"`},
		{`"kill"`, `"reboot"`, `action is "reboot"`},
	} {
		_, err := parseScenario([]byte(strings.Replace(validScenario, test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestGeneratedScenarioIsReproducibleAndSkewed(t *testing.T) {
	config := GeneratorConfig{Name: "peak", Seed: 3, NodeCount: 3, StudioCount: 40, MixCount: 300, WindowSeconds: 10}
	scenario, err := GenerateScenario(config)
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, scenario.WriteJSON(&encoded))
	decoded, err := parseScenario(encoded.Bytes())
	require.NoError(t, err)
	repeated, err := GenerateScenario(config)
	require.NoError(t, err)
	require.Equal(t, repeated.Studios, decoded.Studios)
	require.Equal(t, repeated.Mixes, decoded.Mixes)

	cohortCounts := map[string]int{}
	for _, mix := range scenario.Mixes {
		for id := range mix.Weights {
			cohortCounts[id]++
		}
	}
	require.Greater(t, cohortCounts["studio-01"], 4*cohortCounts["studio-40"])
}

func TestCheckedInScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := ReadFile(path)
		require.NoError(t, err)
	}
}
