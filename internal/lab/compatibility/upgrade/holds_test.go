//go:build unix

package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

// The upgraded home is killed during its first starts, and its first command runs without an agent.
func TestUpgradeKeepsHoldsAndAdmitsNewPairs(t *testing.T) {
	runForEachRelease(t, testUpgradeKeepsHolds)
}

func testUpgradeKeepsHolds(t *testing.T, commit string) {
	released, present := buildCommit(t, commit), buildWorkTree(t)
	for name, nodeBinary := range map[string]string{"released node": released, "present node": present} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := initCluster(t, released, 1)
			c.restartNodes(released, c.nodes...)
			c.joinWithPairs(released, "lagos", 1)
			c.joinWithPairs(released, "paris", 0)
			require.NoError(t, dataset.WritePairs(c.getPath("lagos-pairs/styles/client"), synthetic.NewStudio(1, 2).RenderPairs(3, 16)))
			require.NoError(t, dataset.WritePairs(c.getPath("new"), synthetic.NewStudio(1, 3).RenderPairs(1, 16)))
			movePair := func(sourceDirectory, name string) {
				for _, side := range []string{"photos", "sketches"} {
					require.NoError(t, os.Rename(c.getPath(filepath.Join(sourceDirectory, side, "000000.png")), c.getPath("lagos-pairs/"+side+"/"+name)))
				}
			}
			waitForOutput := func(binary, id, expected string, arguments ...string) {
				coordinatortest.WaitUntil(t, id+" prints "+expected, func() bool {
					output, _ := exec.CommandContext(t.Context(), binary, append(arguments, "--home", c.getPath(id))...).Output()
					return strings.Contains(strings.Join(strings.Fields(string(output)), ""), strings.ReplaceAll(expected, " ", ""))
				})
			}
			formatPairCount := func(count int) string { return fmt.Sprintf(`"pair_count": %d,`, count) }
			c.restartAgent(released, "paris")
			c.restartAgent(released, "lagos")
			runCommand(t, c.directory, released, "mix", "create", "--with", "lagos", "--wait", "--home", "paris")
			waitForOutput(released, "lagos", formatPairCount(3), "studio", "status", "--json")
			movePair("lagos-pairs/styles/client", "secret.png")
			waitForOutput(released, "lagos", "from style client", "studio", "style", "list")
			c.processes["lagos"].Kill()
			if c.restartNodes(nodeBinary, c.nodes...); nodeBinary == present {
				c.waitForHighestLevel()
			}

			for delay := 10 * time.Millisecond; delay < 200*time.Millisecond; delay += delay / 2 {
				command := exec.CommandContext(t.Context(), present, "studio", "share", "paris", "--home", c.getPath("lagos"))
				require.NoError(t, command.Start())
				time.Sleep(delay)
				_, _ = command.Process.Kill(), command.Wait() // It may have ended.
			}
			runCommand(t, c.directory, present, "studio", "share", "paris", "--home", "lagos")
			movePair("new", "new.png")
			c.restartAgent(present, "lagos")
			waitForOutput(present, "lagos", formatPairCount(dataset.MinPairCount+9), "studio", "status", "--json")
			waitForOutput(present, "lagos", "photos/secret.png: 1 pair is from style client", "studio", "style", "list")
			runCommand(t, c.directory, released, "mix", "create", "--with", "lagos", "--wait", "--home", "paris")
		})
	}
}
