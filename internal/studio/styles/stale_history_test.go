package styles

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

func TestUpgradeGivesNoRenamedPairToAStyleWhoseHistoryPredatesADefinition(t *testing.T) {
	for line, staleStyle := range map[string]string{
		"trainA/main": dataset.DefaultStyle, "trainB/main": dataset.DefaultStyle, "trainA/season/season-0.png": "season",
	} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.startWithUnnamedSides()
				f.stopLibrary()
				f.writeDefinition("late.txt", line)
				f.writeDefinition("season.txt", "photos/season")
				f.nameSides(true, false)
				getPairCount := func(styleName string) (count int) {
					for _, status := range f.ListStyles() {
						if status.Name == styleName {
							count = status.PairCount
						}
					}
					return count
				}
				expectedCount := map[string]int{dataset.DefaultStyle: 0, "season": 3}[staleStyle]
				require.Equal(t, expectedCount, getPairCount(staleStyle))
				f.writeDefinition("late.txt", dataset.PhotosDirectory+line[len("trainA"):])
				f.writeDefinition("client.txt", "photos/season/client")
				f.requireSeeds("client", "client")
				require.Equal(t, []int{expectedCount, 4 - expectedCount}, []int{getPairCount(staleStyle), getPairCount("late")})
				require.False(t, consent.IsPrivate(f.getSharing(), staleStyle))
			})
		})
	}
}

func TestUpgradeHoldsAPairThatLeftADefinitionBeforeItsImport(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "client/moved", "secret")
		f.writeDirectory(".", "client/kept", "kept")
		f.restartLibrary()
		f.stopLibrary()
		f.writeDefinition("client.txt", "photos/client")
		f.renamePair("client/moved", "moved")
		f.restartLibrary()
		f.requireSeeds(dataset.DefaultStyle)
		f.requireSeeds("client", "kept")
	})
}

func TestUpgradeKeepsThePairsOfACorrectedLineInsideAnUnmatchedOne(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprint("isShared=", isShared), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.startWithUnnamedSides()
				if isShared {
					f.shareStyles(dataset.DefaultStyle, "season", "client")
				}
				f.stopLibrary()
				f.writeDefinition("client.txt", "photos/season/client")
				f.nameSides(true, false)
				f.requireSeeds("client", "client")
				f.requireSeeds(dataset.DefaultStyle, dataset.DefaultStyle)
			})
		})
	}
}
