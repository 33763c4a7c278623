package styles

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

const renamablePairCount = 8

// writeRenamablePairs replaces the data set. The returned function renames its two directories and restarts the library.
func (f *fixture) writeRenamablePairs() (importAs func(photoDirectory, sketchDirectory string) Status) {
	require.NoError(f.t, os.RemoveAll(f.directory))
	require.NoError(f.t, dataset.WritePairs(f.directory, phototest.DrawPairs(1, renamablePairCount, 64, 1, false)))
	current := [2]string{dataset.PhotosDirectory, dataset.SketchesDirectory}
	return func(photoDirectory, sketchDirectory string) Status {
		f.stopLibrary()
		f.renameFile(current[0], "temporary")
		f.renameFile(current[1], sketchDirectory)
		f.renameFile("temporary", photoDirectory)
		current = [2]string{photoDirectory, sketchDirectory}
		f.restartLibrary()
		statuses := f.ListStyles()
		return statuses[len(statuses)-1]
	}
}

func TestUnnamedSidesDoNotChangeAfterAnImport(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		importAs := f.writeRenamablePairs()
		requireRefused := func(status Status) {
			require.Zero(t, status.PairCount)
			require.NotEmpty(t, status.Problem)
			require.Contains(t, status.FileProblems[0].Reason, "the other way round")
		}
		// The history is that of an agent that has guessed the opposite of the current rules.
		require.Equal(t, renamablePairCount, importAs(dataset.SketchesDirectory, dataset.PhotosDirectory).PairCount)
		requireRefused(importAs("trainA", "trainB"))
		requireRefused(importAs("B", "A"))
		require.NoError(t, os.MkdirAll(filepath.Join(f.directory, "styles", "anna"), 0o700))
		requireRefused(importAs("styles/anna/A", "styles/anna/B"))
	})
}

func TestNamedSidesReplaceThoseOfAnEarlierImport(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		importAs := f.writeRenamablePairs()
		importAs(dataset.SketchesDirectory, dataset.PhotosDirectory)
		require.Zero(t, importAs("A", "B").PairCount)
		require.Equal(t, renamablePairCount, importAs(dataset.PhotosDirectory, dataset.SketchesDirectory).PairCount)
		require.Equal(t, renamablePairCount, importAs("B", "A").PairCount)
	})
}

func TestAmbiguousSidesKeepThoseOfAnEarlierImport(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		importAs := f.writeRenamablePairs()
		// Light garments on a dark backdrop, opposite stripes without an outline, do not decide a first import.
		const size = 64
		pairs := dataset.NewPairs(renamablePairCount, size)
		for index := range renamablePairCount {
			for y := 12; y < 52; y++ {
				for x := 8 + index; x < 52; x++ {
					pairs.GetPhoto(index)[y*size+x], pairs.GetSketch(index)[y*size+x] = 200, uint8(255*(y/2%2))
				}
			}
		}
		f.stopLibrary()
		require.NoError(t, os.RemoveAll(f.directory))
		require.NoError(t, dataset.WritePairs(f.directory, pairs))
		require.Zero(t, importAs("B", "A").PairCount)
		importAs(dataset.PhotosDirectory, dataset.SketchesDirectory)
		namedRevision := f.GetLatestRevision(dataset.DefaultStyle)
		require.NotZero(t, namedRevision)
		for _, names := range [][2]string{{"B", "A"}, {"trainA", "trainB"}} {
			kept := importAs(names[0], names[1])
			require.Equal(t, renamablePairCount, kept.PairCount)
			require.Equal(t, namedRevision, f.GetLatestRevision(dataset.DefaultStyle))
		}
	})
}

func TestCorrectingOneExchangedPairKeepsTheSides(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		importAs := f.writeRenamablePairs()
		photos, err := os.ReadDir(filepath.Join(f.directory, dataset.PhotosDirectory))
		require.NoError(t, err)
		exchangeFiles := func(photoDirectory, sketchDirectory string) {
			f.stopLibrary()
			photoPath, sketchPath := filepath.Join(photoDirectory, photos[0].Name()), filepath.Join(sketchDirectory, photos[0].Name())
			f.renameFile(photoPath, "temporary")
			f.renameFile(sketchPath, photoPath)
			f.renameFile("temporary", sketchPath)
		}
		exchangeFiles(dataset.PhotosDirectory, dataset.SketchesDirectory)
		require.Equal(t, renamablePairCount, importAs("trainA", "trainB").PairCount)
		exchangeFiles("trainA", "trainB")
		require.Equal(t, renamablePairCount, importAs("A", "B").PairCount)
	})
}

// startWithUnnamedSides starts the library on trainA and trainB, with a private style "client" inside a style "season". That and
// the default style are shared. The returned function requires each style to have its own pairs and sharing.
func (f *fixture) startWithUnnamedSides() (requireComplete func()) {
	f.removeFiles(".")
	directories := map[string]string{dataset.DefaultStyle: "main", "season": "season", "client": "season/client"}
	for name, subdirectory := range directories {
		require.NoError(f.t, dataset.WritePairs(filepath.Join(f.directory, "new"), phototest.DrawPairs(uint64(len(subdirectory)), 4, 64, 1, false)))
		for source, target := range map[string]string{dataset.PhotosDirectory: "trainA", dataset.SketchesDirectory: "trainB"} {
			require.NoError(f.t, os.MkdirAll(filepath.Join(f.directory, target, subdirectory), 0o700))
			for index := range 4 {
				f.renameFile(fmt.Sprintf("new/%s/%06d.png", source, index), fmt.Sprintf("%s/%s/%s-%d.png", target, subdirectory, name, index))
			}
		}
	}
	f.shareStyles(dataset.DefaultStyle, "season")
	f.writeDefinition("season.txt", "trainA/season")
	f.writeDefinition("client.txt", "trainA/season/client")
	f.restartLibrary()
	requireComplete = func() {
		for name := range directories {
			f.requireSeeds(name, name)
			require.Equal(f.t, name == "client", consent.IsPrivate(f.getSharing(), name), name)
		}
	}
	requireComplete()
	return requireComplete
}

// nameSides renames the directories of startWithUnnamedSides while the library is stopped. If isEdited, every pair gets a new content.
func (f *fixture) nameSides(isUpgrade, isEdited bool) {
	f.stopLibrary()
	f.renameFile("trainA", dataset.PhotosDirectory)
	f.renameFile("trainB", dataset.SketchesDirectory)
	if isUpgrade {
		require.NoError(f.t, os.Remove(getMembershipPath(f.home)))
		require.NoError(f.t, os.Remove(getRecordCopyPath(f.home, MembershipFile)))
	}
	require.NoError(f.t, filepath.WalkDir(filepath.Join(f.directory, dataset.PhotosDirectory), func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !isEdited {
			return err
		}
		content, err := os.ReadFile(name)
		return errors.Join(err, os.WriteFile(name, append(content, 0), 0o600))
	}))
	f.restartLibrary()
}

func TestNamingTheSidesAndCorrectingTheLinesKeepsEveryStyle(t *testing.T) {
	for _, isUpgrade := range []bool{false, true} {
		for _, isEdited := range []bool{false, true} {
			t.Run(fmt.Sprintf("isUpgrade=%t,isEdited=%t", isUpgrade, isEdited), func(t *testing.T) {
				t.Parallel()
				runWithFixture(t, func(t *testing.T, f *fixture) {
					requireComplete := f.startWithUnnamedSides()
					f.nameSides(isUpgrade, isEdited)
					require.Subset(t, []string{dataset.DefaultStyle}, f.listSeeds(dataset.DefaultStyle))
					f.writeDefinition("season.txt", "photos/season")
					f.advanceToNextScan()
					require.NotContains(t, f.listSeeds("season"), "client")
					f.writeDefinition("client.txt", "photos/season/client")
					f.advanceToNextScan()
					if isEdited { // Nothing shows to which style a pair belonged.
						require.NoError(t, f.ReleasePairs(t.Context(), []string{"photos"}))
					}
					requireComplete()
				})
			})
		}
	}
}

func TestNamingSwappedSidesBeforeAnUpgradeKeepsTheSharing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, dataset.WritePairs(filepath.Join(f.directory, "styles", "anna"), phototest.DrawPairs(1, 4, 64, 1, false)))
		f.renameFile("styles/anna/photos", "styles/anna/trainA")
		f.renameFile("styles/anna/sketches", "styles/anna/trainB")
		f.shareStyles("anna")
		f.restartLibrary()
		f.stopLibrary()
		require.NoError(t, errors.Join(os.Remove(getMembershipPath(f.home)), os.Remove(getRecordCopyPath(f.home, MembershipFile))))
		f.renameFile("styles/anna/trainB", "styles/anna/photos")
		f.renameFile("styles/anna/trainA", "styles/anna/sketches")
		f.restartLibrary()
		require.False(t, consent.IsPrivate(f.getSharing(), "anna"))
	})
}

func TestCorrectingAllPairsOfASmallDefinitionKeepsItsSides(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		importAs := f.writeRenamablePairs()
		exchangeFiles := func(photoDirectory, sketchDirectory string) {
			f.stopLibrary()
			f.renameFile(photoDirectory+"/000000.png", "temporary")
			f.renameFile(sketchDirectory+"/000000.png", photoDirectory+"/000000.png")
			f.renameFile("temporary", sketchDirectory+"/000000.png")
		}
		// The history is that of an agent that took the definition's sketch as its photo.
		exchangeFiles(dataset.PhotosDirectory, dataset.SketchesDirectory)
		f.writeDefinition("small.txt", "photos/000000.png")
		f.restartLibrary()
		swappedRevision := f.GetLatestRevision("small")
		require.NotZero(t, swappedRevision)
		exchangeFiles(dataset.PhotosDirectory, dataset.SketchesDirectory)
		f.writeDefinition("small.txt", "B/000000.png")
		require.Equal(t, 1, importAs("B", "A").PairCount)
		require.NotEqual(t, swappedRevision, f.GetLatestRevision("small"))
	})
}
