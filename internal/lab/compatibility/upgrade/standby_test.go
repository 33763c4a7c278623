//go:build unix

package upgrade

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

var standbyCommitFlag = flag.String("new-standby-fixture", "",
	"write testdata/standby/`COMMIT`.zip and studio/standby/testdata/COMMIT with that commit's build")

func (c *cluster) waitForOutput(binary, expected string, arguments ...string) {
	coordinatortest.WaitUntil(c.t, "the output has "+expected, func() bool {
		command := exec.CommandContext(c.t.Context(), binary, arguments...)
		command.Dir = c.directory
		output, _ := command.Output()
		return strings.Contains(string(output), expected)
	})
}

func TestWriteNewStandbyFixture(t *testing.T) {
	if *standbyCommitFlag == "" {
		t.Skip("needs -new-standby-fixture")
	}
	binary := buildCommit(t, *standbyCommitFlag)
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	for index, id := range cohortIDs {
		c.joinWithPairs(binary, id, index)
		c.restartProcess(id, binary, "studio", "run", "--worker-listen", "127.0.0.1:0")
		c.waitForOutput(binary, `"is_ready": true`, "studio", "status", "--json", "--home", id)
	}
	token := runCommand(t, c.directory, binary, "studio", "standby", "add", "desk", "--home", "paris")
	runCommand(t, c.directory, binary, "studio", "standby", "join", token, "--data", "paris-pairs", "--home", "desk")
	c.restartProcess("desk", binary, "studio", "run")
	c.waitForOutput(binary, "desk, in sync", "studio", "status", "--home", "paris")
	c.processes["paris"].Kill()
	c.waitForOutput(binary, "the agent runs on desk", "studio", "status", "--home", "desk")
	runCommand(t, c.directory, binary, "mix", "create", "--with", "lagos", "--wait", "--home", "desk")
	c.restartProcess("paris", binary, "studio", "run")
	c.waitForOutput(binary, ", in sync", "studio", "status", "--home", "desk")
	for _, name := range []string{"node-1", "paris", "desk"} {
		c.processes[name].Kill()
	}
	homesDirectory := filepath.Join("..", "..", "..", "studio", "standby", "testdata", *standbyCommitFlag)
	for _, directory := range []string{homesDirectory, filepath.Join("testdata", "standby")} {
		require.NoError(t, os.MkdirAll(directory, 0o755))
	}
	c.archiveState(filepath.Join("testdata", "standby", *standbyCommitFlag+".zip"))
	for name, home := range map[string]string{"agent.json": "desk", "standby.json": "paris"} {
		contents, err := os.ReadFile(c.getPath(home + "/identity/lease.json"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(homesDirectory, name), contents, 0o644))
	}
}

// The standby has requested the mix after its takeover, so the version exists only if the replay grants it the lease again.
func TestKilledNodeKeepsATakeover(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/standby/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.Len(t, startFromArchive(t, buildWorkTree(t), path).listVersionHashes(), 1)
	}
}
