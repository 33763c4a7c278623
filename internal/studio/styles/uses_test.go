package styles

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) listRevisions(paths ...string) map[string][]uint64 {
	revisions, err := f.ListRevisionsWithPairs(f.t.Context(), paths)
	require.NoError(f.t, err)
	return revisions
}

func TestUsesFollowAPairToAnotherStyleAlsoBeforeItsImport(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "client", "secret")
		f.writeDirectory("styles/anna", "", "other")
		f.restartLibrary()
		expected := []uint64{f.GetRevision("")}
		f.setPaused(true)
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile(side+"/client", "styles/anna/"+side+"/client")
		}
		for _, isPaused := range []bool{true, false} {
			f.setPaused(isPaused)
			f.advanceToNextScan()
			require.Equal(t, expected, f.listRevisions("styles/anna/photos/client")[""])
		}
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile("styles/anna/"+side+"/client", side+"/held")
		}
		f.advanceToNextScan()
		require.NotEmpty(t, f.ListStyles()[0].Holds)
		require.Equal(t, expected, f.listRevisions("held")[""])
		_, err := f.ListRevisionsWithPairs(t.Context(), []string{"held", "sketches/held"})
		require.ErrorContains(t, err, `no record of a photo at "sketches/held"`)
	})
}

func TestSuccessorsAreTheStylesThatHaveARevisionsPairsNow(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		revision := f.GetRevision("")
		f.writeDirectory(".", "new", "other")
		f.writeDefinition("anna.txt", "photos")
		f.writeDefinition("maria.txt", "new")
		f.advanceToNextScan()
		require.Equal(t, []string{"anna"}, f.FindSuccessors().ListStyles("", revision))
		require.ElementsMatch(t, []string{"", "anna"}, f.FindSuccessors().ListStyles("", 0))
		f.removeFiles("photos/000003.png")
		f.advanceToNextScan()
		require.ElementsMatch(t, []string{"", "anna"}, f.FindSuccessors().ListStyles("", revision))
	})
}

func TestUsesFollowAPairThatWasEditedAndThenMoved(t *testing.T) {
	t.Parallel()
	for _, isDefinedWithEdit := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory(".", "client", "secret")
			f.restartLibrary()
			revision := f.GetRevision("")
			for _, seed := range []string{"first-edit", "second-edit"} {
				f.writePairs(seed, smallPairCount)
				for index := range smallPairCount {
					f.renameFile(fmt.Sprintf("%s/sketches/%06d.png", seed, index), fmt.Sprintf("sketches/client/secret-%d.png", index))
				}
				if f.removeFiles(seed); isDefinedWithEdit {
					f.writeDefinition("anna.txt", "client", "renamed")
				}
				f.advanceToNextScan()
			}
			f.renamePair("client", "renamed")
			f.advanceToNextScan()
			require.Contains(t, f.listRevisions("renamed")[""], revision)
			f.writeDefinition("anna.txt", "renamed")
			f.advanceToNextScan()
			require.Contains(t, f.FindSuccessors().ListStyles("", revision), "anna")
		})
	}
}

func TestPairIsNoEditOfOneThatHasMovedFromItsPath(t *testing.T) {
	t.Parallel()
	moved := &history{changes: []Change{
		{Added: map[uint64][]string{1: {"a"}}}, {Added: map[uint64][]string{1: {"b"}, 2: {"a"}}}, {Removed: []uint64{1}},
	}}
	require.Empty(t, findPredecessors(map[string]*history{"": moved}, map[uint64][]string{2: {"a"}}))
}

func TestRevisionOfAnEditedAndMovedPairIsUncertain(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.removeFiles(".")
		f.writeDirectory(".", "first", "secret")
		f.restartLibrary()
		revisions := f.listRevisions("first")[""]
		require.Len(t, revisions, 1)
		f.renamePair("first", "client")
		f.advanceToNextScan()
		require.Empty(t, f.ListUncertainRevisions()[""])
		f.setPaused(true)
		f.writePairs("edit", smallPairCount)
		for index := range smallPairCount {
			f.renameFile(fmt.Sprintf("edit/sketches/%06d.png", index), fmt.Sprintf("sketches/client/secret-%d.png", index))
		}
		f.removeFiles("edit")
		f.renamePair("client", "renamed")
		for _, isPaused := range []bool{true, false} {
			f.setPaused(isPaused)
			f.advanceToNextScan()
			require.Equal(t, revisions, f.listRevisions("client")[""])
			require.Equal(t, revisions, f.ListUncertainRevisions()[""])
		}
		f.advancePastDirectoryDelay()
		require.Subset(t, f.listRevisions("renamed")[""], revisions)
	})
}

func TestExpectedSuccessorsCoverStylesThatAwaitTheirFirstImport(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "client", "secret")
		f.writeDirectory(".", "moved", "other")
		f.restartLibrary()
		revision := f.GetRevision("")
		listSuccessors := func(hashedStyle *string) []string {
			successors, err := f.FindExpectedSuccessors(t.Context(), hashedStyle)
			require.NoError(t, err)
			return successors.ListStyles("", revision)
		}
		f.setPaused(true)
		f.writeDefinition("anna.txt", "client")
		f.writeDirectory("styles/ben", "", "unused")
		f.writeDirectory("styles/maria", "", "unrelated")
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile(side+"/moved", "styles/ben/"+side+"/moved")
		}
		for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
			observeChange()
			require.ElementsMatch(t, []string{"", "anna"}, listSuccessors(nil))
			require.ElementsMatch(t, []string{"", "anna"}, listSuccessors(new("maria")))
			require.ElementsMatch(t, []string{"", "anna", "ben"}, listSuccessors(new("ben")))
		}
		f.setPaused(false)
		f.advanceToNextScan()
		require.ElementsMatch(t, []string{"", "anna", "ben"}, f.FindSuccessors().ListStyles("", revision))
	})
}

func TestStylesAndSuccessorsSurviveARestartWithoutTheData(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "client", "secret")
		f.writeDirectory(".", "season", "other")
		f.restartLibrary()
		revision := f.GetRevision("")
		f.writeDefinition("anna.txt", "client")
		f.writeDefinition("removed.txt", "season")
		f.advanceToNextScan()
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "removed"))
		f.advanceToNextScan()
		f.removeFiles(".")
		for _, observeChange := range []func(){f.advanceToNextScan, f.restartLibrary} {
			observeChange()
			require.NotEmpty(t, f.GetScanProblem())
			require.Len(t, f.ListStyles(), 2)
			require.ElementsMatch(t, []string{"", "anna"}, f.FindSuccessors().ListStyles("", revision))
		}
	})
}
