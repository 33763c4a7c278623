package styles

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// editAndMovePairs replaces the files of sides in the directory client, and renames it before the next scan. It returns the
// earlier revision, whose history has no digests before a restart, as after an upgrade.
func (f *fixture) editAndMovePairs(sides ...string) uint64 {
	f.writeDirectory(".", "client", "secret")
	f.restartLibrary()
	revision, changes := f.GetRevision(""), f.listHistories()[""].Changes
	f.stopLibrary()
	require.NoError(f.t, writeHistory(f.home, "", &history{FormatVersion: historyFormatVersion, Changes: changes}))
	f.restartLibrary()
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
	require.Contains(f.t, f.listRevisions("client")[""], revision)
	return revision
}

func TestUsesFollowAPairWithOneEditedFileThatIsMovedBetweenTwoImports(t *testing.T) {
	for _, side := range []string{"photos", "sketches"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			revision := f.editAndMovePairs(side)
			require.Contains(t, f.listRevisions("renamed")[""], revision)
			require.NotContains(t, f.listRevisions("unrelated")[""], revision)
		})
	}
}

func TestOnlyACommonSketchLinksPairsOfTwoStyles(t *testing.T) {
	const deletedID, otherID, photoDigest, sketchDigest, otherDigest = 1, 2, 10, 11, 12
	for otherDigests, expected := range map[[2]uint64]bool{{photoDigest, otherDigest}: false, {otherDigest, sketchDigest}: true} {
		links := findPredecessors(map[string]*history{
			"":    {FileDigests: map[uint64][2]uint64{deletedID: {photoDigest, sketchDigest}}},
			"ben": {FileDigests: map[uint64][2]uint64{otherID: otherDigests}},
		}, map[uint64][]string{otherID: {"styles/ben/photos/coat.png"}})
		require.Equal(t, expected, links.expandIDs([]uint64{otherID})[deletedID], "digests %v", otherDigests)
	}
}
