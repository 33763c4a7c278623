package studio

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestHolderIsListedUnderTheStyleThatHasThePairsNow(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member, directory := studios[0], studios[1], t.TempDir()
	require.NoError(t, dataset.WritePairs(directory, simdata.NewDrawnSource(0, 0, dataset.MinPairCount)[""].RenderPairs(testImageSize)))
	member.config.Data = styles.DirectorySource(directory)
	startAgents(studios...)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	callAgent(member, member.api.DefineStyle, &apiv1.DefineStyleRequest{Name: "anna", Subdirectories: []string{"photos"}})
	coordinatortest.WaitUntil(t, "the pairs have moved", func() bool {
		library := member.agent.compute.Styles
		return library.GetRevision("anna") != 0 && library.ListStyles()[0].PairCount == 0
	})
	for _, request := range []*apiv1.ListUsesRequest{{}, {Style: new("anna")}} {
		uses := callAgent(member, member.api.ListUses, request)
		require.Len(t, uses.GetMixes(), 1)
		require.Len(t, uses.GetHolders(), 1)
		require.Equal(t, "anna", uses.GetHolders()[0].GetStyle())
	}
}

// The catalogue has one field for "the pairs have changed" and for "do not select this default style".
func TestUndersizedDefaultStyleBesideANamedOnePublishesItsRevision(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio, directory := studios[0], t.TempDir()
	pairs := simdata.NewDrawnSource(0, 0, dataset.MinPairCount)[""].RenderPairs(testImageSize)
	require.NoError(t, dataset.WritePairs(directory, pairs.SelectPairs([]int{0})))
	require.NoError(t, dataset.WritePairs(filepath.Join(directory, dataset.StylesDirectory, "anna"), pairs))
	studio.config.Data = styles.DirectorySource(directory)
	startAgents(studio)
	coordinatortest.WaitUntil(t, "the default style is imported", func() bool {
		return studio.agent.compute.Styles.GetLatestRevision("") != 0
	})
	var violation error
	if studio.agent.buildProfile().GetStyles()[0].GetRevision() == 0 {
		violation = errors.New("the default style's revision is unknown to partners, so their mixes are not marked outdated")
	}
	knownbug.ExpectFailure(t, "studio/14", violation)
}
