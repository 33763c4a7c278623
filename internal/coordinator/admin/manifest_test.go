package admin

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/model"
)

const exampleManifest = `{
  "name": "example",
  "momentum": 0.5,
  "phases": [{"rounds": 3, "tensors": ["trunk.*"]}, {"rounds": 1, "tensors": ["head"], "per_member": true}],
  "frozen": ["projection"],
  "options": {"trunk.*": {"max_delta_norm": 2, "quantizer_step": 0.5}, "trunk.bias": {"max_delta_norm": 1000}}
}`

var exampleTensors = []model.NamedTensor{
	{Name: "trunk.weight", Shape: []int{2, 2}, Values: []float32{1, 2, 3, 4}},
	{Name: "head", Shape: []int{1}, Values: []float32{0.5}},
	{Name: "trunk.bias", Shape: []int{2}, Values: []float32{-1, -2}},
	{Name: "projection", Shape: []int{1}, Values: []float32{7}},
}

func TestBuildModelResolvesPatternsAndDefaults(t *testing.T) {
	built, err := BuildModel([]byte(exampleManifest), exampleTensors)
	require.NoError(t, err)
	manifest := built.GetManifest()
	require.Equal(t, []string{"trunk.bias", "trunk.weight"}, manifest.GetPhases()[0].GetTensors())
	require.EqualValues(t, 300_000, manifest.GetRoundTimeoutMs())
	require.EqualValues(t, 500, manifest.GetMomentumPermille())
	encodings := map[string][3]uint64{}
	for _, tensor := range manifest.GetTensors() {
		encodings[tensor.GetName()] = [3]uint64{
			uint64(tensor.GetFractionBits()), tensor.GetMaxDeltaNorm(), uint64(tensor.GetQuantizerStepPermille()),
		}
	}
	require.Equal(t, map[string][3]uint64{
		"head": {20, 4 << 20, 100}, "projection": {20, 104857, 2000}, "trunk.bias": {17, 1000 << 17, 500},
		"trunk.weight": {20, 2 << 20, 500},
	}, encodings)
	expected, err := model.NewModel(manifest, []float32{7, -1, -2, 1, 2, 3, 4}, []float32{0.5})
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, built))

	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(exampleManifest)
	require.NoError(t, err)
	for _, variant := range []string{"\ufeff" + strings.ReplaceAll(exampleManifest, "\n", "\r\n"), utf16} {
		rebuilt, err := BuildModel([]byte(variant), exampleTensors)
		require.NoError(t, err)
		require.True(t, proto.Equal(built, rebuilt))
	}
}

func TestBuildModelNamesTheCauseOfAnError(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`"frozen": ["projection"],`, ``, `tensor "projection" is in no phase`},
		{`["trunk.*"]`, `["trunc.*"]`, `pattern "trunc.*" matches no tensor`},
		{`["trunk.*"]`, `["*"]`, `tensor "head" is in both`},
		{`["projection"]`, `["projection", "head"]`, `both frozen and in a phase`},
		{`"momentum": 0.5`, `"momentum": 9`, `momentum is 9`},
		{`"rounds": 3`, `"round": 3`, `unknown field "round"`},
		{`["projection"]`, `["projection",]`, `line 5`},
		{`"max_delta_norm": 2`, `"max_delta_norm": -2`, `max_delta_norm is -2`},
		{`"name": "example",`, `"name": "example", "round_timeout": "5",`, `round_timeout is "5"`},
	} {
		_, err := BuildModel([]byte(strings.Replace(exampleManifest, test.original, test.replacement, 1)), exampleTensors)
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzBuildModel(f *testing.F) {
	f.Add([]byte(exampleManifest))
	f.Fuzz(func(t *testing.T, manifestJSON []byte) {
		if built, err := BuildModel(manifestJSON, exampleTensors); err == nil {
			_, err = model.NewLayout(built)
			require.NoError(t, err)
			require.Len(t, built.GetManifest().GetTensors(), len(exampleTensors))
		}
	})
}
