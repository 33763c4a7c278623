//go:build unix

package upgrade

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
)

// startReleasedAgents starts two agents of the released binary, and returns a function that runs one mix between them.
func (c *cluster) startReleasedAgents(binary string) (runMix func()) {
	definition, err := loadmodel.NewModel(400)
	require.NoError(c.t, err)
	require.NoError(c.t, c.admin.RegisterModel(coordinatortest.NewContext(c.t), definition))
	for _, id := range []string{"old-1", "old-2"} {
		c.enrollStudio(id)
		c.restartProcess(id, binary, "studio", "run", "--synthetic", "--listen", "127.0.0.1:0", "--history", c.getPath(id+".jsonl"))
	}
	coordinatortest.WaitUntil(c.t, "the agents are online", func() bool {
		overview, _ := c.admin.GetOverview(coordinatortest.NewContext(c.t))
		studios := overview.GetStudios()
		return len(studios) == 2 && studios[0].GetIsOnline() && studios[1].GetIsOnline()
	})
	return func() {
		runCommand(c.t, c.directory, binary, "mix", "create", "--model", "synthetic-400", "--with", "old-2", "--wait", "--home",
			"old-1")
	}
}

// startDepositingAgents is startReleasedAgents for a mix of deposits, whose partner stops after the first one.
func (c *cluster) startDepositingAgents(binary string) (runMix func()) {
	for index, id := range []string{"old-1", "old-2"} {
		c.joinWithPairs(binary, id, index)
		c.restartAgent(binary, id)
	}
	return func() {
		output := runCommand(c.t, c.directory, binary, "mix", "create", "--with", "old-2", "--wait", "--json", "--home", "old-1")
		require.Contains(c.t, output, "MIX_STATE_COMPLETE")
		c.processes["old-2"].Kill()
	}
}

func TestRollingUpgradeUnderLoadHasAVerifiedHistory(t *testing.T) {
	runForEachRelease(t, upgradeNodesUnderLoad)
}

func upgradeNodesUnderLoad(t *testing.T, commit string) {
	released, present := buildCommit(t, commit), buildWorkTree(t)
	c := initCluster(t, released, 3)
	c.restartNodes(released, c.nodes...)
	startAgents, releasedVersionCount := c.startReleasedAgents, int64(4*12)
	if commit == latestReleaseCommit {
		startAgents, releasedVersionCount = c.startDepositingAgents, 4
	}
	runReleasedMix := startAgents(released)
	studios, historyPaths := cohort{layout: c.registerModel()}, []string{c.getPath("old-1.jsonl"), c.getPath("old-2.jsonl")}
	for _, id := range cohortIDs {
		historyPaths = append(historyPaths, c.getPath(id+".jsonl"))
		recorder, err := history.OpenRecorder(c.getPath(id+".jsonl"), id)
		require.NoError(t, err)
		defer recorder.Close()
		studios.clients = append(studios.clients, c.startClient(id, recorder))
	}
	_, err := studios.clients[0].GetModel(t.Context(), studios.layout.GetManifest().GetName())
	require.NoError(t, err)

	var completedCount, highestLevelCount atomic.Int64
	var isStopping atomic.Bool
	load, ctx := errgroup.WithContext(t.Context())
	for worker := range 4 {
		load.Go(func() (err error) {
			for index := 0; err == nil && !isStopping.Load(); index++ {
				var spec *apiv1.MixSpec
				if spec, err = studios.createMix(ctx, fmt.Sprint(worker, "-", index), nil); err == nil {
					err = studios.finishMix(ctx, spec)
				}
				if completedCount.Add(1); spec.GetFeatureLevel() == apiv1.MaxFeatureLevel {
					highestLevelCount.Add(1)
				}
			}
			return err
		})
	}
	waitForMixes := func(counter *atomic.Int64) {
		expectedCount := counter.Load() + 5
		coordinatortest.WaitUntil(t, "mixes complete", func() bool { return counter.Load() >= expectedCount || ctx.Err() != nil })
	}
	for _, node := range c.nodes {
		waitForMixes(&completedCount)
		runReleasedMix()
		require.Zero(t, highestLevelCount.Load())
		c.restartNodes(present, node)
	}
	waitForMixes(&highestLevelCount)
	runReleasedMix()
	// Each node replays the entries of both levels.
	c.restartNodes(present, c.nodes...)
	waitForMixes(&highestLevelCount)
	isStopping.Store(true)
	require.NoError(t, load.Wait())
	for _, node := range c.nodes {
		require.NotContains(t, runCommand(t, c.directory, "cat", node.Name+".log"), "differs from")
	}

	require.NoError(t, history.Merge(c.getPath("history.jsonl"), historyPaths...))
	result, err := checker.CheckFile(t.Context(), c.getPath("history.jsonl"))
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	expectedCount := completedCount.Load()*int64(studios.layout.GetRoundCount()) + releasedVersionCount
	require.EqualValues(t, expectedCount, result.RecomputedVersionCount)
	t.Logf("%d mixes, %d at the highest level; %d versions recomputed",
		completedCount.Load(), highestLevelCount.Load(), result.RecomputedVersionCount)
}
