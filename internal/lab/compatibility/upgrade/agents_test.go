//go:build unix

package upgrade

import (
	"image"
	"image/png"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

// joinWithPairs joins through the command of binary, so that the home is as that release writes it.
func (c *cluster) joinWithPairs(binary, id string, styleIndex int) {
	data := c.getPath(id + "-pairs")
	require.NoError(c.t, dataset.WritePairs(data, synthetic.NewStudio(1, styleIndex).RenderPairs(dataset.MinPairCount+8, 16)))
	invitation, err := c.admin.InviteAgain(coordinatortest.NewContext(c.t), id, time.Hour)
	require.NoError(c.t, err)
	runCommand(c.t, c.directory, binary, "studio", "join", invitation.Token, "--data", data, "--share-with", "all", "--home", id)
}

func (c *cluster) restartAgent(binary, id string) {
	c.restartProcess(id, binary, "studio", "run", "--listen", "127.0.0.1:0", "--history", c.getPath(id+".jsonl"))
	coordinatortest.WaitUntil(c.t, "the agent of "+id+" answers", func() bool {
		return exec.CommandContext(c.t.Context(), binary, "mix", "list", "--home", c.getPath(id)).Run() == nil
	})
}

// drawSketch draws with the designer's token in the studio paris.
func (c *cluster) drawSketch(binary, mixID, token string) []uint8 {
	outputDirectory := c.t.TempDir()
	runCommand(c.t, c.directory, binary, "draw", mixID, "paris-pairs/photos/000000.png", "--output", outputDirectory,
		"--token", token, "--home", "paris")
	file, err := os.OpenInRoot(outputDirectory, "000000.png")
	require.NoError(c.t, err)
	defer file.Close()
	sketch, err := png.Decode(file)
	require.NoError(c.t, err)
	return sketch.(*image.Gray).Pix
}

// Each step of an order upgrades all nodes or one agent, while a mix in each direction is live.
func TestAgentsUpgradeOneAtATime(t *testing.T) { runForEachRelease(t, upgradeAgents) }

func upgradeAgents(t *testing.T, commit string) {
	released, present := buildCommit(t, commit), buildWorkTree(t)
	for _, order := range []string{"nodes-paris-lagos", "paris-lagos-nodes"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			c := initCluster(t, released, 1)
			c.restartNodes(released, c.nodes...)
			binaries, partners := map[string]string{}, map[string]string{"paris": "lagos", "lagos": "paris"}
			for index, id := range cohortIDs {
				binaries[id] = released
				c.joinWithPairs(released, id, index)
				c.restartAgent(released, id)
			}
			runStudioCommand := func(id string, arguments ...string) string {
				command := exec.CommandContext(coordinatortest.NewContext(t), binaries[id], append(arguments, "--home", c.getPath(id))...)
				command.Stderr = t.Output()
				output, err := command.Output()
				require.NoError(t, err, "%s: %v: %s", id, arguments, output)
				return strings.TrimSpace(string(output))
			}
			token := runStudioCommand("paris", "studio", "account", "add", "maria")
			runStudioCommand("paris", "mix", "create", "--id", "first", "--with", "lagos", "--token", token, "--wait")
			expectedSketch := c.drawSketch(released, "first", token)

			for _, step := range append(strings.Split(order, "-"), "upgraded") {
				expectedModel := "sketch16-v2"
				if step == "upgraded" || commit == latestReleaseCommit {
					expectedModel = "sketch16-v3"
				}
				for id, partner := range partners {
					runStudioCommand(id, "mix", "create", "--id", id+"-"+step, "--with", partner)
				}
				switch step {
				case "nodes":
					c.restartNodes(present, c.nodes...)
					c.waitForHighestLevel()
				case "paris", "lagos":
					binaries[step] = present
					c.restartAgent(present, step)
				}
				for id := range partners {
					require.Regexp(t, expectedModel+`\s+State +complete`, runStudioCommand(id, "mix", "status", id+"-"+step, "--wait"))
				}
				require.Equal(t, expectedSketch, c.drawSketch(binaries["paris"], "first", token))
			}

			c.processes["paris"].Kill()
			c.processes["lagos"].Kill()
			require.NoError(t, history.Merge(c.getPath("history.jsonl"), c.getPath("paris.jsonl"), c.getPath("lagos.jsonl")))
			result, err := checker.CheckFile(t.Context(), c.getPath("history.jsonl"))
			require.NoError(t, err)
			require.Empty(t, result.Violations)
		})
	}
}

func TestPrivateMixWithOnePartnerSurvivesTheUpgrade(t *testing.T) {
	t.Parallel()
	released, present := buildCommit(t, releasedCommit), buildWorkTree(t)
	c := initCluster(t, released, 1)
	c.restartNodes(released, c.nodes...)
	for index, id := range cohortIDs {
		c.joinWithPairs(released, id, index)
	}
	c.restartAgent(released, "paris")
	runCommand(t, c.directory, released, "studio", "share", "none", "--home", "paris")
	runCommand(t, c.directory, released, "mix", "create", "--id", "before", "--with", "lagos", "--yes", "--home", "paris")
	c.restartAgent(present, "paris")
	runCommand(t, c.directory, present, "mix", "create", "--id", "after", "--with", "lagos", "--home", "paris")
	c.restartAgent(released, "lagos")
	for _, id := range []string{"before", "after"} {
		require.Regexp(t, `State +complete`, runCommand(t, c.directory, present, "mix", "status", id, "--wait", "--home", "paris"))
	}
}

func TestPartnerThatOnlyJoinedWithTheReleaseGetsLiveRounds(t *testing.T) {
	t.Parallel()
	released, present := buildCommit(t, releasedCommit), buildWorkTree(t)
	c := initCluster(t, present, 1)
	c.restartNodes(present, c.nodes...)
	c.joinWithPairs(present, "paris", 0)
	c.joinWithPairs(released, "lagos", 1)
	c.restartAgent(present, "paris")
	require.Contains(t, runCommand(t, c.directory, present, "mix", "create", "--id", "m", "--with", "lagos", "--home", "paris"), "sketch16-v2")
	c.restartAgent(released, "lagos")
	require.Regexp(t, `State +complete`, runCommand(t, c.directory, present, "mix", "status", "m", "--wait", "--home", "paris"))
}
