package studio

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// useGrowingData gives the studio a data directory, to which addPair adds one pair.
func (s *testStudio) useGrowingData() (addPair func()) {
	directory, heldPath := s.t.TempDir(), filepath.Join(s.t.TempDir(), "photo")
	pairs := simdata.NewDrawnSource(0, 0, dataset.MinPairCount+1)[""].RenderPairs(testImageSize)
	require.NoError(s.t, dataset.WritePairs(directory, pairs))
	photoPaths, err := filepath.Glob(filepath.Join(directory, "photos", "*"))
	require.NoError(s.t, err)
	require.NoError(s.t, os.Rename(photoPaths[0], heldPath))
	s.config.Data = styles.DirectorySource(directory)
	return func() { require.NoError(s.t, os.Rename(heldPath, photoPaths[0])) }
}

// cachePartnerRevision returns once the studio's catalogue has a revision of its only partner.
func (s *testStudio) cachePartnerRevision() {
	coordinatortest.WaitUntil(s.t, "the catalogue has the partner's revision", func() bool {
		profiles := callAgent(s, s.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()[0].GetProfile().GetStyles()
		return len(profiles) > 0 && profiles[0].GetRevision() != 0
	})
}

// watchUntilComplete returns the last view of WatchMixes.
func (s *testStudio) watchUntilComplete(selector string) (mix *apiv1.LocalMix) {
	stream, err := s.api.WatchMixes(s.ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: selector}))
	require.NoError(s.t, err)
	defer stream.Close()
	for stream.Receive() {
		mix = stream.Msg()
	}
	require.NoError(s.t, stream.Err())
	require.Equal(s.t, stateComplete, mix.GetMix().GetStatus().GetState())
	return mix
}

func TestCatalogueFromBeforeTheEndOfAMixDoesNotMarkItOutdated(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, partner := studios[0], studios[1]
	addPair := partner.useGrowingData()
	startAgents(studios...)
	requester.createMix("coats", "b")
	original := requester.watchUntilComplete("coats")
	requester.cachePartnerRevision()
	partner.stopAgent()
	refreshed := callAgent(requester, requester.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "coats", Id: "refreshed"})
	addPair()
	partner.startAgent()
	// A view of the complete mix would fetch the catalogue.
	coordinatortest.WaitUntil(t, "the refresh is complete", func() bool {
		record, err := requester.agent.store.GetMix(refreshed.GetMix().GetSpec().GetNumber())
		return err == nil && record.GetMix().GetStatus().GetState() == stateComplete
	})
	cluster.StopNode("node-1")
	refreshed = requester.watchUntilComplete("refreshed")
	require.NotEqual(t, original.GetStyles()[1].GetRevision(), refreshed.GetStyles()[1].GetRevision())
	require.False(t, refreshed.GetIsOutdated())
}

func TestWatchMarksAMixWhosePartnerHasAddedPairsOutdated(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, partner := studios[0], studios[1]
	addPair, generator := partner.useGrowingData(), requester.blockGenerators()
	startAgents(studios...)
	requester.cachePartnerRevision()
	requester.createMix("coats", "b")
	generator.waitUntilReached(t)
	addPair()
	close(generator.opened)
	coordinatortest.WaitUntil(t, "a watch marks the mix outdated", func() bool { return requester.watchUntilComplete("coats").GetIsOutdated() })
}

func TestMixIsOutdatedOnceItsStyleHasNoPairs(t *testing.T) {
	for name, pattern := range map[string]string{"empty": "styles/anna/*/*", "absent": "styles/anna"} {
		t.Run(name, func(t *testing.T) {
			_, studios := enrollStudios(t, 2)
			requester, member := studios[0], studios[1]
			directory := member.useDefaultAndNamedStyle()
			startAgents(studios...)
			callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
			require.True(t, member.agent.decisions.WaitForConfirmation(member.ctx))
			request := newCreateRequest("coats", "b")
			request.Weights[0].Style = "anna"
			selector := getNumberSelector(callAgent(requester, requester.api.CreateMix, request)).GetMix()
			for _, studio := range studios {
				require.False(t, studio.requireFinalState(selector, stateComplete).GetIsOutdated())
			}
			member.stopAgent()
			paths, err := filepath.Glob(filepath.Join(directory, pattern))
			require.NoError(t, err)
			for _, path := range paths {
				require.NoError(t, os.RemoveAll(path))
			}
			member.startAgent()
			for _, studio := range studios {
				studio.waitForMix(selector, "is outdated", (*apiv1.LocalMix).GetIsOutdated)
			}
			offered := callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()[0].GetProfile().GetStyles()
			require.Len(t, offered, 1)
			require.Empty(t, offered[0].GetStyle())
		})
	}
}

func TestMixIsOutdatedWhileAnAddedPairAwaitsItsImport(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, partner := studios[0], studios[1]
	addPair := partner.useGrowingData()
	startAgents(studios...)
	selector := getNumberSelector(requester.createMix("coats", "b")).GetMix()
	for _, studio := range studios {
		require.False(t, studio.requireFinalState(selector, stateComplete).GetIsOutdated())
	}
	revision := partner.agent.compute.Styles.GetLatestRevision("")
	hours := time.Now().Add(6*time.Hour).Format("15:04") + "-" + time.Now().Add(7*time.Hour).Format("15:04")
	callAgent(partner, partner.api.UpdateLimits, &apiv1.ComputeLimits{ActiveHours: &hours})
	addPair()
	for _, studio := range studios {
		studio.waitForMix(selector, "is outdated", (*apiv1.LocalMix).GetIsOutdated)
	}
	require.Equal(t, revision, partner.agent.compute.Styles.GetLatestRevision(""))

	callAgent(partner, partner.api.UpdateLimits, &apiv1.ComputeLimits{ActiveHours: new("")})
	callAgent(requester, requester.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "coats", Id: "refreshed"})
	requester.waitForMix("refreshed", "is complete and current", func(mix *apiv1.LocalMix) bool {
		return mix.GetMix().GetStatus().GetState() == stateComplete && !mix.GetIsOutdated()
	})
}
