package studio

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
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

func TestRemovedStudioShowsNoWrongFinalState(t *testing.T) {
	cluster, studios := enrollStudios(t, 3)
	requester, removed := studios[0], studios[1]
	blocker := removed.blockRounds(1)
	startAgents(requester, removed)
	selector := getNumberSelector(requester.createMix("coats", "b", "c"))
	blocker.waitUntilReached(t)
	removed.stopAgent()
	_, err := cluster.Admin.RemoveStudio(requester.ctx, "b")
	require.NoError(t, err)
	removed.startAgent()
	removed.requireUnknownOutcome(selector.GetMix())
	removed.stopAgent()
	startAgents(studios[2])
	requester.requireFinalState("coats", statePartial)

	replacement := newTestStudio(t, cluster.EnrollStudio("b").Home, 2, removed.config.Models[0].Definition)
	require.NotEqual(t, removed.config.Home, replacement.config.Home)
	startAgents(replacement)
	require.NoError(t, replacement.agent.mixes.CopyMixList(replacement.ctx))
	replacement.requireFinalState(selector.GetMix(), statePartial)
}

func (s *testStudio) requireUnknownOutcome(selector string) *apiv1.LocalMix {
	mix := s.waitForMix(selector, "has an unknown outcome", func(mix *apiv1.LocalMix) bool {
		return strings.Contains(mix.GetExplanation(), "outcome is unknown")
	})
	require.False(s.t, mix.GetMix().GetStatus().GetState().IsFinal())
	return mix
}

func TestStyleSharedWithoutItsFilesHasItsImageSize(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	directory := studio.useDefaultAndNamedStyle()
	startAgents(studio)
	require.NoError(t, studio.agent.compute.Styles.WaitUntilUsable(studio.ctx, "anna"))
	require.Equal(t, map[string]uint32{"": testImageSize}, studio.listPublishedImageSizes("mounted"))

	studio.stopAgent()
	require.NoError(t, os.Rename(directory, filepath.Join(t.TempDir(), "unmounted")))
	studio.startAgent()
	callAgent(studio, studio.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	coordinatortest.WaitUntil(t, "the coordinator has the consent", func() bool { return studio.agent.decisions.GetPolicy().IsConfirmed() })
	imageSizes := studio.listPublishedImageSizes("missing directory")
	require.Contains(t, imageSizes, "anna")
	require.EqualValues(t, testImageSize, imageSizes["anna"])
}

func TestMixWithAWithdrawnStyleIsOutdated(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	directory := member.useDefaultAndNamedStyle()
	startAgents(studios...)
	setSharing := func(sharing *apiv1.Sharing) {
		callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: sharing})
		require.True(t, member.agent.decisions.WaitForConfirmation(member.ctx))
	}
	setSharing(&apiv1.Sharing{IsSharedWithAll: true})
	request := newCreateRequest("coats", "b")
	request.Weights[0].Style = "anna"
	selector := getNumberSelector(callAgent(requester, requester.api.CreateMix, request))
	requester.requireFinalState("coats", stateComplete)
	member.stopAgent()
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "styles", "anna")))
	startAgents(member)
	requester.waitForMix("coats", "is outdated", (*apiv1.LocalMix).GetIsOutdated)

	setSharing(&apiv1.Sharing{})
	coordinatortest.WaitUntil(t, "the catalogue lacks the style", func() bool {
		catalog, err := requester.agent.client.ListPartners(requester.ctx)
		return err == nil && len(catalog.GetPartners()[0].GetProfile().GetStyles()) == 1
	})
	callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}) // Refreshes the agent's catalogue.
	require.True(t, callAgent(requester, requester.api.GetMix, selector).GetIsOutdated())
}
