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

var takeoverCommitFlag = flag.String("new-takeover-fixture", "", "write studio/records/testdata/`COMMIT` with that commit's build")

func TestWriteNewTakeoverFixture(t *testing.T) {
	if *takeoverCommitFlag == "" {
		t.Skip("needs -new-takeover-fixture")
	}
	binary := buildCommit(t, *takeoverCommitFlag)
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	for index, id := range cohortIDs {
		c.joinWithPairs(binary, id, index)
		c.restartAgent(binary, id)
	}
	waitForOutput := func(expected string, arguments ...string) {
		coordinatortest.WaitUntil(t, expected, func() bool {
			output, _ := exec.CommandContext(t.Context(), binary, append(arguments, "--home", c.getPath("paris"))...).Output()
			return strings.Contains(string(output), expected)
		})
	}
	c.restartProcess("paris", binary, "studio", "run", "--worker-listen", "127.0.0.1:0")
	waitForOutput("ready", "studio", "status")
	token := strings.TrimSpace(runCommand(t, c.directory, binary, "studio", "standby", "add", "desk", "--home", "paris"))
	runCommand(t, c.directory, binary, "studio", "standby", "join", token, "--data", c.getPath("paris-pairs"), "--home", "desk")
	c.restartAgent(binary, "desk")
	runCommand(t, c.directory, binary, "mix", "create", "--with", "lagos", "--wait", "--home", "paris")
	waitForOutput(" in sync", "studio", "standby", "list")
	c.processes["paris"].Kill()
	runCommand(t, c.directory, binary, "mix", "create", "--with", "lagos", "--wait", "--home", "desk")
	c.processes["desk"].Kill()
	content, err := os.ReadFile(c.getPath("desk/identity/records"))
	require.NoError(t, err)
	directory := filepath.Join("..", "..", "..", "studio", "records", "testdata", *takeoverCommitFlag, "identity")
	require.NoError(t, os.MkdirAll(directory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "records"), []byte(strings.TrimRight(string(content), "\x00")), 0o644))
}
