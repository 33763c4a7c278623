package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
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
