package studio

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// useDefaultAndNamedStyle gives the studio a data directory with a default style and the style "anna", and returns it.
func (s *testStudio) useDefaultAndNamedStyle() string {
	directory := s.t.TempDir()
	for index, path := range []string{directory, filepath.Join(directory, dataset.StylesDirectory, "anna")} {
		pairs := simdata.NewDrawnSource(0, index, dataset.MinPairCount)[""].RenderPairs(testImageSize)
		require.NoError(s.t, dataset.WritePairs(path, pairs))
	}
	s.config.Data = styles.DirectorySource(directory)
	return directory
}

func TestMixOfAnUndersizedDefaultStyleBesideANamedOneIsOutdated(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	directory := member.useDefaultAndNamedStyle()
	startAgents(studios...)
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	requester.createMix("coats", "b")
	require.False(t, requester.requireFinalState("coats", stateComplete).GetIsOutdated())
	photoPaths, err := filepath.Glob(filepath.Join(directory, "photos", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(photoPaths[0]))
	coordinatortest.WaitUntil(t, "only the named style is offered", func() bool {
		offered := callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()[0].GetProfile().GetStyles()
		return len(offered) == 1 && offered[0].GetStyle() == "anna"
	})
	requester.waitForMix("coats", "is outdated", (*apiv1.LocalMix).GetIsOutdated)
}

func TestAbsentDefaultStyleIsAProblemWhileAMixNeedsIt(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	directory := member.useDefaultAndNamedStyle()
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, side)))
	}
	startAgents(requester)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	startAgents(member)
	coordinatortest.WaitUntil(t, "the named style is ready", func() bool { return member.getStatus().GetIsReady() })
	requester.waitForPause("coats", 1, "data set is not usable")
	require.Contains(t, member.getStatus().GetProblem(), "no default style")
	member.waitForEvent("problem")
	callAgent(requester, requester.api.CancelMix, selector)
	coordinatortest.WaitUntil(t, "the problem has ended", func() bool { return member.getStatus().GetProblem() == "" })
}

func TestRefreshOfADefaultStyleThatIsNoLongerOfferedIsRefused(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	directory := member.useDefaultAndNamedStyle()
	startAgents(studios...)
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, side)))
	}
	coordinatortest.WaitUntil(t, "only the named style is offered", func() bool {
		offered := callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()[0].GetProfile().GetStyles()
		return len(offered) == 1 && offered[0].GetStyle() == "anna"
	})
	require.ErrorContains(t, getCallError(requester, requester.api.PlanRepeatedMix, &apiv1.RepeatMixRequest{Mix: "coats", Id: "new"}), "b/anna")
	callAgent(requester, requester.api.PlanRepeatedMix, &apiv1.RepeatMixRequest{Mix: "coats", Id: "coats"}) // It creates no mix.
}

// planRefreshAfterRemoval removes a partner's default style, except remainingPairCount pairs, beside its private named style.
func planRefreshAfterRemoval(t *testing.T, remainingPairCount int) (*apiv1.Partner, error) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	directory := member.useDefaultAndNamedStyle()
	startAgents(studios...)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	var partner *apiv1.Partner
	hasRevision := func() bool {
		partner = callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()[0]
		offered := partner.GetProfile().GetStyles()
		return len(offered) > 0 && offered[0].GetRevision() != 0
	}
	coordinatortest.WaitUntil(t, "the default style has a revision", hasRevision)
	member.stopAgent()
	for _, side := range []string{"photos", "sketches"} {
		paths, err := filepath.Glob(filepath.Join(directory, side, "*"))
		require.NoError(t, err)
		if remainingPairCount == 0 {
			paths = []string{filepath.Join(directory, side)}
		}
		for _, path := range paths[remainingPairCount:] {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	member.startAgent()
	coordinatortest.WaitUntil(t, "the default style has no revision", func() bool { return !hasRevision() })
	_, err := requester.api.PlanRepeatedMix(requester.ctx, connect.NewRequest(&apiv1.RepeatMixRequest{Mix: "coats", Id: "new"}))
	return partner, err
}

func TestRefreshOfAnAbsentDefaultBesidePrivateStylesFails(t *testing.T) {
	partner, err := planRefreshAfterRemoval(t, 0)
	require.ErrorContains(t, err, "its default style has no pairs")
	require.Empty(t, partner.GetProfile().GetStyles())
	require.False(t, partner.GetIsSharedWithCaller())
}

func TestRefreshOfAnUndersizedDefaultStyleIsRefused(t *testing.T) {
	partner, err := planRefreshAfterRemoval(t, 5)
	require.ErrorContains(t, err, "its default style has too few pairs")
	require.False(t, partner.GetIsSharedWithCaller())
}

func TestMixOfAPartnersDeletedNamedStyleIsRefused(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	directory := member.useDefaultAndNamedStyle()
	startAgents(studios...)
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	waitUntilOffered := func(isExpected bool) {
		coordinatortest.WaitUntil(t, fmt.Sprint("the offer of the named style is ", isExpected), func() bool {
			offered := callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()[0].GetProfile().GetStyles()
			hasRevision := slices.ContainsFunc(offered, func(style *apiv1.StyleProfile) bool { return style.GetStyle() == "anna" && style.GetRevision() != 0 })
			return isExpected && hasRevision || !isExpected && len(offered) == 1
		})
	}
	waitUntilOffered(true)
	path, movedPath := filepath.Join(directory, dataset.StylesDirectory, "anna"), filepath.Join(t.TempDir(), "anna")
	require.NoError(t, os.Rename(path, movedPath))
	waitUntilOffered(false)
	request := &apiv1.CreateLocalMixRequest{Weights: []*apiv1.StudioWeight{{Studio: "b", Style: "anna"}}}
	var refusal error
	// A scan that overlaps the move ends the offer, and only the next one finds the style absent.
	coordinatortest.WaitUntil(t, "the request is refused", func() bool {
		refusal = getCallError(requester, requester.api.PlanMix, request)
		return refusal != nil
	})
	require.ErrorContains(t, refusal, "its style anna has no pairs")
	require.NoError(t, os.Rename(movedPath, path))
	waitUntilOffered(true)
	callAgent(requester, requester.api.PlanMix, request)
}
