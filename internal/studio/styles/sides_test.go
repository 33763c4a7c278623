package styles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/phototest"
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
		named := importAs(dataset.PhotosDirectory, dataset.SketchesDirectory)
		for _, names := range [][2]string{{"B", "A"}, {"trainA", "trainB"}} {
			kept := importAs(names[0], names[1])
			require.Equal(t, renamablePairCount, kept.PairCount)
			require.Equal(t, named.Revision, kept.Revision)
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
