package studio

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/store"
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

// refreshDuringUpdate refreshes a mix while the one-time training of the member with updatedIndex is updated for an added pair. It
// returns both mixes once they are complete.
func refreshDuringUpdate(t *testing.T, updatedIndex int) (refreshed, original *apiv1.LocalMix) {
	_, studios := enrollStudios(t, 2)
	requester, studio, directory, update := studios[0], studios[updatedIndex], t.TempDir(), newBarrier()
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
	selector := getNumberSelector(requester.createMix("coats", "b"))
	original = requester.requireFinalState("coats", stateComplete)
	require.NoError(t, os.Rename(heldPath, photoPaths[0]))
	update.waitUntilReached(t)
	callAgent(requester, requester.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: selector.GetMix(), Id: "refreshed"})
	requester.waitForMix("refreshed", "has ended or waits", func(mix *apiv1.LocalMix) bool {
		status := mix.GetMix().GetStatus()
		return status.GetState().IsFinal() || status.GetMembers()[updatedIndex].GetPauseReason() != ""
	})
	close(update.opened)
	return requester.requireFinalState("refreshed", stateComplete), original
}

func TestRefreshWaitsForTheTrainingOnTheStudiosNewPairs(t *testing.T) {
	refreshed, original := refreshDuringUpdate(t, 0)
	require.NotEqual(t, original.GetStyles()[0].GetRevision(), refreshed.GetStyles()[0].GetRevision())
	require.False(t, refreshed.GetIsOutdated())
}

func TestKnownBugRefreshDoesNotWaitForTheTrainingOnAPartnersNewPairs(t *testing.T) {
	var violation error
	if refreshed, original := refreshDuringUpdate(t, 1); refreshed.GetStyles()[1].GetRevision() == original.GetStyles()[1].GetRevision() {
		violation = errors.New("the refreshed mix has the partner's previous revision")
	}
	knownbug.ExpectFailure(t, "refresh-before-update", violation)
}

func TestKnownBugNewAuthorityAdoptsTheStoreOfAnUnrelatedConsortium(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	studio.stopAgent()
	unrelated, err := pki.OpenCredentials(coordinatortest.StartCluster(t, 1).EnrollStudio("a").Home)
	require.NoError(t, err)
	var violation error
	if backup.AdoptStoredConsortiumID(studio.config.Home, unrelated) == nil && store.FormatOwner(unrelated) == studio.agent.store.GetOwner() {
		violation = errors.New("the credentials of an unrelated consortium open the store")
	}
	knownbug.ExpectFailure(t, "unrelated-authority", violation)
}

func TestKnownBugAccountThatIsReplacedBeforeItsMixReturnsPassesItOn(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, account := studios[0], &apiv1.Account{Name: "maria"}
	startAgents(studios...)
	token := callAgent(requester, requester.api.AddAccount, account).GetToken()
	callAgent(requester, agentclient.New(requester.agent.GetURL(), token).CreateMix, newCreateRequest("coats", "b"))
	requester.requireFinalState("coats", stateComplete)
	requester.removeState()
	cluster.StopNode("node-1")
	requester.startAgent()
	callAgent(requester, requester.api.RemoveAccount, account)
	token = callAgent(requester, requester.api.AddAccount, account).GetToken()
	cluster.StartNode("node-1")
	requester.requireFinalState("coats", stateComplete)
	var violation error
	statusCode, body := requester.postWithToken(requester.ctx, apiv1connect.AgentServiceDeleteMixProcedure, token,
		strings.NewReader(`{"mix": "coats"}`))
	if statusCode == http.StatusOK {
		violation = errors.New("the new account has deleted its predecessor's mix")
	} else {
		require.Contains(t, string(body), "another account")
	}
	knownbug.ExpectFailure(t, "account-replaced-offline", violation)
}
