package studio

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestKnownBugOldCopyOfAHomeShowsAnOlderVersionUntilItConnects(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	requester.stopAgent()
	oldHome := copyDirectory(t, requester.config.Home)
	startAgents(studios...)
	shownVersion := requester.requireFinalState("coats", stateComplete).GetMix().GetStatus().GetVersion()
	requester.stopAgent()
	cluster.StopNode("node-1")
	requester.config.Home = oldHome
	requester.startAgent()
	var violation error
	if mix := callAgent(requester, requester.api.GetMix, selector); mix.GetMix().GetStatus().GetVersion() < shownVersion {
		require.Contains(t, mix.GetExplanation(), "may be out of date")
		violation = fmt.Errorf("version %d is shown after version %d", mix.GetMix().GetStatus().GetVersion(), shownVersion)
	}
	knownbug.ExpectFailure(t, "K11", violation)
}

func TestKnownBugAgentIsNoSuccessorOnAnotherDeviceNumber(t *testing.T) {
	home := t.TempDir()
	_, err := mixes.RegisterInstance(home)
	require.NoError(t, err)
	path := filepath.Join(home, "instances.json")
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	remounted := regexp.MustCompile(`"location":\s*"`).ReplaceAll(stored, []byte("${0}1"))
	require.NotEqual(t, stored, remounted)
	require.NoError(t, os.WriteFile(path, remounted, 0o600))
	instances, err := mixes.RegisterInstance(home)
	require.NoError(t, err)
	var violation error
	if len(instances) == 1 {
		violation = errors.New("the agent names no predecessor, so it is fenced while the coordinator counts that one as online")
	}
	knownbug.ExpectFailure(t, "false-second-agent", violation)
}

func TestKnownBugRefreshDoesNotWaitForTheTrainingOnNewPairs(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	studio, directory, update := studios[0], t.TempDir(), newBarrier()
	pairs := simdata.NewDrawnSource(0, 0, dataset.MinPairCount+1)[""].RenderPairs(testImageSize)
	require.NoError(t, dataset.WritePairs(directory, pairs))
	photoPaths, err := filepath.Glob(filepath.Join(directory, "photos", "*"))
	require.NoError(t, err)
	heldPath := filepath.Join(t.TempDir(), "photo")
	require.NoError(t, os.Rename(photoPaths[0], heldPath))
	studio.config.Data, studio.config.SlotCount = styles.DirectorySource(directory), 2
	studio.config.Models[0].Pretrain = func(
		ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
	) (*apiv1.PretrainResult, error) {
		if len(task.GetPreviousBase()) > 0 {
			if err := update.waitUntilOpen(ctx); err != nil {
				return nil, err
			}
		}
		return studio.trainer.Pretrain(ctx, pairs, task, reportProgress)
	}
	startAgents(studios...)
	selector := getNumberSelector(studio.createMix("coats", "b"))
	studio.requireFinalState("coats", stateComplete)
	require.NoError(t, os.Rename(heldPath, photoPaths[0]))
	update.waitUntilReached(t)
	callAgent(studio, studio.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: selector.GetMix(), Id: "refreshed"})
	var mix *apiv1.LocalMix
	coordinatortest.WaitUntil(t, "the refresh has ended or waits", func() bool {
		mix = callAgent(studio, studio.api.GetMix, &apiv1.MixSelector{Mix: "refreshed"})
		return mix.GetMix().GetStatus().GetState().IsFinal() || strings.Contains(mix.GetExplanation(), string(styles.StageTraining))
	})
	var violation error
	if mix.GetIsOutdated() {
		violation = errors.New("the refreshed mix is outdated at its completion")
	}
	knownbug.ExpectFailure(t, "refresh-before-update", violation)
}
