package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStandbyRemoveSucceedsInTheRemovedHome(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	cluster, _ := startIdleCluster(t)
	laptop, desk, dataDirectory := testHome{t, cluster.EnrollStudio("a").Home}, testHome{t, filepath.Join(t.TempDir(), "desk")}, t.TempDir()
	laptop.startAgent("--data", dataDirectory, "--worker-listen", "127.0.0.1:0")
	laptop.waitForOutput(`"is_connected": true`, "studio", "status", "--json")
	token := strings.TrimSpace(laptop.requireSuccess("studio", "standby", "add", "desk"))
	desk.requireSuccess("studio", "standby", "join", token, "--data", dataDirectory)
	desk.startAgent("--worker-listen", "127.0.0.1:0")
	desk.waitForOutput("in sync", "studio", "standby", "list")

	desk.requireFailure("no standby is named", "studio", "standby", "remove", "other")
	desk.requireSuccess("studio", "standby", "remove", "desk")
	require.NotContains(t, laptop.requireSuccess("studio", "standby", "list"), "desk")
}
