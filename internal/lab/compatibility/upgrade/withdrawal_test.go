//go:build unix

package upgrade

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

// This samples the property of package decisions on real processes. All copies and backups are from before the withdrawal.
func TestWithdrawalOutlastsCopiesAndRestores(t *testing.T) {
	t.Parallel()
	binary := buildWorkTree(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, ctx := initCluster(t, binary, 1), coordinatortest.NewContext(t)
			c.restartNodes(binary, c.nodes...)
			c.waitForHighestLevel()
			waitUntilReady := func(id string) *apiv1.AgentStatus {
				status := &apiv1.AgentStatus{}
				coordinatortest.WaitUntil(t, id+" has reported", func() bool {
					output, _ := exec.CommandContext(ctx, binary, "studio", "status", "--json", "--home", c.getPath(id)).Output()
					return protojson.Unmarshal(output, status) == nil && status.GetIsReady()
				})
				return status
			}
			for index, id := range cohortIDs {
				c.joinWithPairs(binary, id, index)
				c.restartAgent(binary, id)
				waitUntilReady(id)
			}
			require.NoError(t, c.admin.WriteBackup(ctx, c.getPath("cluster.backup")))
			c.processes["lagos"].Kill()
			runCommand(t, c.directory, "cp", "-Rp", "lagos", "image")

			c.processes[c.nodes[0].Name].Kill()
			c.restartAgent(binary, "lagos")
			unconfirmed, err := exec.CommandContext(ctx, binary, "studio", "share", "none", "--home", c.getPath("lagos")).CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(unconfirmed), "the change is saved and this home enforces it")
			c.processes["lagos"].Kill()
			c.restartNodes(binary, c.nodes...)

			faults := []func(){
				func() {
					runCommand(t, c.directory, "sh", "-c", "rm -r lagos/identity lagos/state && cp -Rp image/identity image/state lagos")
				},
				func() { require.NoError(t, os.RemoveAll(c.getPath("lagos/state"))) },
				func() {
					c.processes[c.nodes[0].Name].Kill()
					c.nodes[0].Name = "restored"
					_, err := c.admin.RestoreCluster(ctx, admin.RestoreRequest{BackupPath: c.getPath("cluster.backup"), OutputDirectory: c.directory, Nodes: c.nodes})
					require.NoError(t, err)
					c.restartNodes(binary, c.nodes...)
					c.restartAgent(binary, "paris")
				},
			}
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
			for _, injectFault := range append([]func(){func() {}}, faults...) {
				c.processes["lagos"].Kill()
				injectFault()
				c.restartAgent(binary, "lagos")
				require.False(t, waitUntilReady("lagos").GetSharing().GetIsSharedWithAll())
				output, err := exec.CommandContext(ctx, binary, "mix", "create", "--with", "lagos", "--home", c.getPath("paris")).CombinedOutput()
				require.Error(t, err)
				require.Contains(t, string(output), "share")
			}

			for range 2 { // The repetition confirms the pairs of the stale home.
				runCommand(t, c.directory, binary, "studio", "share", "all", "--home", "lagos")
			}
			runCommand(t, c.directory, binary, "mix", "create", "--with", "lagos", "--wait", "--home", "paris")
			history := runCommand(t, c.directory, binary, "studio", "history", "--home", "lagos")
			require.Regexp(t, `owner +set the sharing of the default style to all\n`, history)
		})
	}
}
