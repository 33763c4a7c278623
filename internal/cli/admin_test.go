package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

func TestAdministratorAndOwnerCommands(t *testing.T) {
	adminHome, studioHome := coordinatortest.StartCluster(t, 1).GetHome(admin.AdminHomeName), t.TempDir()
	runAsAdmin := func(arguments ...string) string {
		output, _, err := executeInHome(coordinatortest.NewContext(t), adminHome, "", arguments...)
		require.NoError(t, err, "%v", arguments)
		return output
	}
	token := runAsAdmin("admin", "invite", "studio-a")
	for input, expected := range map[string]string{
		"": "sharing has no default", "\n": "sharing has no default", "all, studio-b\n": "combines", "Studio_B\n": "is invalid",
	} {
		_, _, err := executeInHome(coordinatortest.NewContext(t), studioHome, input, "studio", "join", token)
		require.ErrorContains(t, err, expected)
	}
	require.Regexp(t, `studio-a +invited`, runAsAdmin("admin", "studio", "list"))
	data := t.TempDir()
	require.NoError(t, dataset.WritePairs(data, synthetic.NewStudio(1, 0).RenderPairs(1, 16)))
	_, prompt, err := executeInHome(coordinatortest.NewContext(t), studioHome, "Studio-C, studio-b\r\n",
		"studio", "join", token, "--data", data)
	require.NoError(t, err)
	require.Contains(t, prompt, "can draw new sketches in your style")
	require.Regexp(t, `node-1 .* healthy +leader(?s:.*)studio-a .* studio-b,studio-c`, runAsAdmin("cluster", "status"))
	_, _, err = executeInHome(coordinatortest.NewContext(t), studioHome, "", "admin", "invite", "studio-b")
	require.ErrorContains(t, err, `belongs to studio "studio-a"`)

	runAsAdmin("admin", "settings", "--weight-retention", "30d", "--max-concurrent-mixes", "7")
	require.Regexp(t, `absence-timeout +3d(?s:.*)weight-retention +30d(?s:.*)max-concurrent-mixes +7 `,
		runAsAdmin("admin", "settings"))
	_, _, err = executeInHome(coordinatortest.NewContext(t), adminHome, "", "admin", "settings", "--max-queued-mixes", "0")
	require.ErrorContains(t, err, "expected at least 1")

	manifestPath, weightsPath := filepath.Join(t.TempDir(), "manifest.json"), filepath.Join(t.TempDir(), "weights.safetensors")
	weights, err := safetensors.EncodeTensors([]model.NamedTensor{
		{Name: "weight", Shape: []int{2}, Values: []float32{1, 2}},
	}, nil)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(weightsPath, weights, 0o600))
	require.NoError(t,
		os.WriteFile(manifestPath, []byte(`{"name": "custom", "phases": [{"rounds": 6, "tensors": ["*"]}]}`), 0o600))
	runAsAdmin("admin", "model", "register", manifestPath, weightsPath)
	require.Regexp(t, `custom +1 +1 +6 +5m`, runAsAdmin("admin", "model", "list"))

	require.Contains(t, runAsAdmin("admin", "audit", "--format", "csv"), "mix,id,requester")
	auditPath, backupPath := filepath.Join(t.TempDir(), "audit"), filepath.Join(t.TempDir(), "backup")
	for _, format := range []string{"csv", "jsonl", "csv"} {
		runAsAdmin("admin", "audit", "--format", format, "--output", auditPath)
		runAsAdmin("admin", "audit", "--events", "--format", format, "--output", auditPath)
		runAsAdmin("cluster", "backup", backupPath)
	}
	testHome{t, adminHome}.requireFailure("is not a cluster backup", "cluster", "backup", auditPath)
	testHome{t, adminHome}.requireFailure("is not an audit export", "admin", "audit", "--output", backupPath)
	require.JSONEq(t, `{"style_holders": []}`, runAsAdmin("admin", "studio", "remove", "studio-a", "--json"))
	require.Regexp(t,
		`(?s)Z,invite,studio-a,,admin\n.*Z,update_settings,,max_concurrent_mix_count=7 .*Z,register_model,custom,.*`+
			`Z,remove,studio-a,,admin\n$`, runAsAdmin("admin", "audit", "--events", "--format", "csv"))
}
