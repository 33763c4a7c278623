package studio

import (
	"os"
	"path/filepath"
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

// editAndMoveUsedPair replaces the files of editedSides in one pair that a mix has used, and renames that pair to moved.png.
func editAndMoveUsedPair(t *testing.T, editedSides ...string) (*testStudio, uint64) {
	_, studios := enrollStudios(t, 2)
	requester, member, directory, editDirectory := studios[0], studios[1], t.TempDir(), t.TempDir()
	writeStyle(t, directory, 1, dataset.MinPairCount)
	writeStyle(t, editDirectory, 2, 1)
	member.config.Data = styles.DirectorySource(directory)
	startAgents(studios...)
	requester.createMix("coats", "b")
	number := requester.requireFinalState("coats", stateComplete).GetMix().GetSpec().GetNumber()
	member.stopAgent()
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.Rename(filepath.Join(directory, side, "000000.png"), filepath.Join(directory, side, "moved.png")))
	}
	for _, side := range editedSides {
		require.NoError(t, os.Rename(filepath.Join(editDirectory, side, "000000.png"), filepath.Join(directory, side, "moved.png")))
	}
	startAgents(member)
	coordinatortest.WaitUntil(t, "the pairs are imported", func() bool { return member.agent.compute.Styles.GetRevision("") != 0 })
	return member, number
}

func TestUsesListAMovedAndEditedPairUnderBothPaths(t *testing.T) {
	member, _ := editAndMoveUsedPair(t, "sketches")
	for _, path := range []string{"photos/moved.png", "photos/000000.png"} {
		uses := callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Paths: []string{path}})
		require.Len(t, uses.GetMixes(), 1, path)
		require.Empty(t, uses.GetUncertainMixNumbers(), path)
	}
}

func TestUsesNameTheMixOfAPairThatWasEditedAndMovedAsUncertain(t *testing.T) {
	member, number := editAndMoveUsedPair(t, "photos", "sketches")
	uses := callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Paths: []string{"photos/moved.png"}})
	require.Equal(t, []uint64{number}, uses.GetUncertainMixNumbers())
	uses = callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Paths: []string{"photos/000000.png"}})
	require.Len(t, uses.GetMixes(), 1)
	require.Empty(t, uses.GetUncertainMixNumbers())
}
