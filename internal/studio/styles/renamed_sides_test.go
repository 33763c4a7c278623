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
	f.declarePhotoSide("A")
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
		f.declarePhotoSide("anna=A")
		f.stopLibrary()
		require.NoError(t, errors.Join(os.Remove(getMembershipPath(f.home)), os.Remove(getRecordCopyPath(f.home, MembershipFile))))
		f.renameFile("styles/anna/trainB", "styles/anna/photos")
		f.renameFile("styles/anna/trainA", "styles/anna/sketches")
		f.restartLibrary()
		require.False(t, consent.IsPrivate(f.getSharing(), "anna"))
	})
}
