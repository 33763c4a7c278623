package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/safetensors"
)

// executeInHome runs a command with the given standard input, and returns its standard output and standard error.
func executeInHome(t *testing.T, home, input string, arguments ...string) (string, string, error) {
	var output, errorOutput bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append(arguments, "--home", home))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	err := root.ExecuteContext(coordinatortest.NewContext(t))
	return output.String(), errorOutput.String(), err
}

func TestAdministratorAndOwnerCommands(t *testing.T) {
	adminHome, studioHome := coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName), t.TempDir()
	runAsAdmin := func(arguments ...string) string {
		output, _, err := executeInHome(t, adminHome, "", arguments...)
		require.NoError(t, err, "%v", arguments)
		return output
	}
	token := runAsAdmin("admin", "invite", "studio-a")
	for input, expected := range map[string]string{"": "sharing has no default", "\n": "sharing has no default", "all, studio-b\n": "combines", "Studio_B\n": "is invalid"} {
		_, _, err := executeInHome(t, studioHome, input, "studio", "join", token)
		require.ErrorContains(t, err, expected)
	}
	require.Regexp(t, `studio-a +invited`, runAsAdmin("admin", "studio", "list"))
	data := t.TempDir()
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(1, 16)))
	_, prompt, err := executeInHome(t, studioHome, "Studio-C, studio-b\r\n", "studio", "join", token, "--data", data)
	require.NoError(t, err)
	require.Contains(t, prompt, "can draw new sketches in your style")
	require.Regexp(t, `node-1 .* healthy +leader(?s:.*)studio-a .* studio-b,studio-c`, runAsAdmin("cluster", "status"))
	_, _, err = executeInHome(t, studioHome, "", "admin", "invite", "studio-b")
	require.ErrorContains(t, err, `belongs to studio "studio-a"`)

	runAsAdmin("admin", "settings", "--weight-retention", "30d", "--max-concurrent-mixes", "7")
	require.Regexp(t, `absence-timeout +3d(?s:.*)weight-retention +30d(?s:.*)max-concurrent-mixes +7 `, runAsAdmin("admin", "settings"))
	_, _, err = executeInHome(t, adminHome, "", "admin", "settings", "--max-queued-mixes", "0")
	require.ErrorContains(t, err, "expected at least 1")

	manifestPath, weightsPath := filepath.Join(t.TempDir(), "manifest.json"), filepath.Join(t.TempDir(), "weights.safetensors")
	weights, err := safetensors.EncodeTensors([]model.NamedTensor{{Name: "weight", Shape: []int{2}, Values: []float32{1, 2}}}, nil)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(weightsPath, weights, 0o600))
	require.NoError(t, os.WriteFile(manifestPath, []byte(`{"name": "custom", "phases": [{"rounds": 6, "tensors": ["*"]}]}`), 0o600))
	runAsAdmin("admin", "model", "register", manifestPath, weightsPath)
	require.Regexp(t, `custom +1 +1 +6 +5m`, runAsAdmin("admin", "model", "list"))

	require.Contains(t, runAsAdmin("admin", "audit", "--format", "csv"), "mix,id,requester")
	require.JSONEq(t, `{"style_holders": []}`, runAsAdmin("admin", "studio", "remove", "studio-a", "--json"))
	require.Regexp(t, `(?s)Z,invite,studio-a,\n.*Z,update_settings,,max_concurrent_mix_count=7 .*Z,register_model,custom,.*Z,remove,studio-a,\n$`, runAsAdmin("admin", "audit", "--events", "--format", "csv"))
}
