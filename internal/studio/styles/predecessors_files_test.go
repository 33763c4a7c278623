package styles

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// editAndMovePairs replaces the files of sides in the directory client, and renames it before the next scan. It returns the
// earlier revision.
func (f *fixture) editAndMovePairs(sides ...string) uint64 {
	f.writeDirectory(".", "client", "secret")
	f.restartLibrary()
	revision := f.GetRevision("")
	f.stopLibrary()
	f.writePairs("edit", smallPairCount)
	for _, side := range sides {
		for index := range smallPairCount {
			f.renameFile(fmt.Sprintf("edit/%s/%06d.png", side, index), fmt.Sprintf("%s/client/secret-%d.png", side, index))
		}
	}
	f.removeFiles("edit")
	f.renamePair("client", "renamed")
	f.writeDirectory(".", "unrelated", "next")
	f.restartLibrary()
	f.advancePastDirectoryDelay()
	require.Contains(f.t, f.listRevisions("client")[""], revision)
	return revision
}

func TestUsesFollowAMovedPairWithOneEditedFile(t *testing.T) {
	t.Parallel()
	for _, side := range []string{"photos", "sketches"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			revision := f.editAndMovePairs(side)
			require.Contains(t, f.listRevisions("renamed")[""], revision)
			require.NotContains(t, f.listRevisions("unrelated")[""], revision)
		})
	}
}

func TestOnlyACommonSketchLinksPairsOfTwoStyles(t *testing.T) {
	t.Parallel()
	const deletedID, otherID, photoDigest, sketchDigest, otherDigest = 1, 2, 10, 11, 12
	for otherDigests, expected := range map[[2]uint64]bool{{photoDigest, otherDigest}: false, {otherDigest, sketchDigest}: true} {
		links := findPredecessors(map[string]*history{
			"":    new(history).addRevision([]pairfiles.Entry{{ID: deletedID, FileDigests: [2]uint64{photoDigest, sketchDigest}}}, nil),
			"ben": new(history).addRevision([]pairfiles.Entry{{ID: otherID, Path: "coat.png", FileDigests: otherDigests}}, nil),
		}, map[uint64][]string{otherID: {"styles/ben/photos/coat.png"}})
		require.Equal(t, expected, links.expandIDs([]uint64{otherID})[deletedID], "digests %v", otherDigests)
	}
}

func TestKnownBugUsesMissAMovedPairWhoseFilesAreBothReplaced(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		revision := f.editAndMovePairs("photos", "sketches")
		var violation error
		if !slices.Contains(f.listRevisions("renamed")[""], revision) {
			violation = fmt.Errorf("revision %d is not listed for the present path", revision)
		}
		knownbug.ExpectFailure(t, "edited-and-moved", violation)
	})
}
