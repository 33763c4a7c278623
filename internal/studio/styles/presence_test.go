package styles

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// padFile gives an image a fixed size and a blank middle, like those of an uncompressed sketch.
func padFile(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 80<<10)) }

// editPaddedSketch changes the pixels of a padded sketch, and neither its size nor its middle.
func (f *fixture) editPaddedSketch(path string) {
	require.NoError(f.t, f.overwriteSketch(path))
	padFile(f.t, path)
}

// isDepositEnded waits for longer than a scan may fail.
func (f *fixture) isDepositEnded(sources []*apiv1.PairSource) bool {
	time.Sleep(maxScanFailureDuration + 2*scanInterval)
	synctest.Wait()
	_, isInvalid := f.ClassifySources(sources[0].GetStyle(), sources)
	return isInvalid
}

// A deposit serves exactly while every one of its pairs can be read with its original bytes, whatever else happens without a slot.
func TestDepositServesOnlyWhileItsPairsCanBeChecked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			sketchPath := filepath.Join(f.directory, "sketches/000003.png")
			padFile(t, sketchPath)
			original, err := os.ReadFile(sketchPath)
			require.NoError(t, err)
			f.restartLibrary()
			sources, random := f.FindBase(smallModel, "").Sources, rand.New(rand.NewPCG(seed, 0))
			f.setPaused(true)
			rename := func(oldPath, newPath string) func() func() {
				return func() func() {
					f.renameFile(oldPath, newPath)
					return func() { f.renameFile(newPath, oldPath) }
				}
			}
			faults := []func() (undo func()){
				rename("sketches", "../sketches"), rename("../pairs", "../deleted"), rename("photos/000001.png", "../photo.png"),
				rename("sketches/000002.png", "sketches/.000002.png.icloud"),
				func() func() {
					f.writeDefinition("draft.txt", "")
					f.renameFile("photos/000001.png", "../photo.png")
					return func() { f.removeFiles("styles"); f.renameFile("../photo.png", "photos/000001.png") }
				},
				func() func() {
					f.editPaddedSketch(sketchPath)
					return func() { require.NoError(t, os.WriteFile(sketchPath, original, 0o600)) }
				},
			}
			for step, index := range random.Perm(len(faults)) {
				undoRename := func() {}
				if step == 0 || random.IntN(2) == 0 {
					undoRename = rename("photos/000003.png", "photos/000003.TIF")()
					require.False(t, f.isDepositEnded(sources), "seed %d, rename before fault %d", seed, index)
				}
				undo := faults[index]()
				if random.IntN(2) == 0 {
					f.restartLibrary()
				}
				require.True(t, f.isDepositEnded(sources), "seed %d, fault %d", seed, index)
				require.Equal(t, []string{""}, f.ListUncheckedStyles())
				undo()
				undoRename()
				require.False(t, f.isDepositEnded(sources), "seed %d, after fault %d", seed, index)
			}
			f.setPaused(false)
			require.False(t, f.isDepositEnded(sources))
			isValid, _ := f.ClassifySources("", sources)
			require.True(t, isValid)
			require.Equal(t, "base 1", f.getBaseText(smallModel, ""))
		})
	}
}

func TestPlaceholderPausesItsStyle(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.renameFile("photos/000002.png", "photos/000002.jpg")
		f.restartLibrary()
		f.renameFile("sketches/000002.png", "sketches/.000002.png.icloud")
		f.advanceToNextScan()
		require.Contains(t, f.ListStyles()[0].Problem, "placeholder")
		f.renameFile("sketches/.000002.png.icloud", "sketches/000002.png")
		time.Sleep(5 * scanInterval)
		synctest.Wait()
		require.Equal(t, "base 1", f.getBaseText(smallModel, ""))
		require.Len(t, f.listTasks(), 1)
	})
}

func TestEditedPrivateCopyWithAnEqualMiddleIsHeld(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		padFile(t, filepath.Join(f.directory, "sketches/000003.png"))
		f.writeDirectory("styles/client", ".", "secret")
		f.restartLibrary()
		f.setPaused(true)
		f.rewriteFile("photos/000003.png", "styles/client/photos/secret-0.png", func(content []byte) []byte { return content })
		f.writeDirectory("..", ".", "edited")
		f.renameFile("../sketches/edited-0.png", "styles/client/sketches/secret-0.png")
		padFile(t, filepath.Join(f.directory, "styles/client/sketches/secret-0.png"))
		f.advanceToNextScan()
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile("styles/client/"+side+"/secret-0.png", side+"/secret-7.png")
		}
		f.advanceToNextScan()
		f.setPaused(false)
		f.requireSeeds("")
		require.Len(t, f.ListStyles()[0].Holds, 1)
	})
}

func TestHashingOfNewFilesHidesNoDeletion(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isSlow atomic.Bool
		var roundCount atomic.Int64
		resumed := make(chan struct{})
		f.newHashTimer = func() func() bool {
			if isSlow.Load() && roundCount.Add(1) == 2 {
				<-resumed
			}
			var callCount atomic.Int64
			return func() bool { return isSlow.Load() && callCount.Add(1) > 4 }
		}
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		isSlow.Store(true)
		f.writeDirectory(".", "new", "addition")
		removeFirstPair(t, f.directory)
		f.advanceToNextScan()
		_, isInvalid := f.ClassifySources("", sources)
		close(resumed)
		require.True(t, isInvalid)
		synctest.Wait()
		require.Equal(t, []string{"addition"}, f.listSeeds(""))
	})
}

// mountDirectory makes a directory of the data set a file system. unmount leaves an empty mount point, and returns its reversal.
func (f *fixture) mountDirectory(name string) (unmount func() (remount func())) {
	mountPoint, err := filepath.EvalSymlinks(filepath.Join(f.directory, name))
	require.NoError(f.t, err)
	var isUnmounted atomic.Bool
	f.readDevice = func(path string) (string, error) {
		resolved, err := filepath.EvalSymlinks(path)
		return fmt.Sprint(!isUnmounted.Load() && strings.HasPrefix(resolved+"/", mountPoint+"/")), err
	}
	return func() func() {
		elsewhere := filepath.Join(f.t.TempDir(), "disk")
		isUnmounted.Store(true)
		require.NoError(f.t, errors.Join(os.Rename(mountPoint, elsewhere), os.Mkdir(mountPoint, 0o700)))
		return func() {
			require.NoError(f.t, errors.Join(os.RemoveAll(mountPoint), os.Rename(elsewhere, mountPoint)))
			isUnmounted.Store(false)
		}
	}
}

func TestUnmountedFileSystemIsNoDeletion(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"..", ".", "styles", "styles/anna", "styles/anna/sketches"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("styles/anna", pairCount)
			unmount := f.mountDirectory(name)
			f.restartLibrary()
			sources, token := f.FindBase(smallModel, "anna").Sources, f.decisions.GetPolicy().Point.GetToken()
			remount := unmount()
			for range 2 {
				require.False(t, f.isDepositEnded(sources), name)
				require.Empty(t, f.ListUncheckedStyles(), name)
				require.Contains(t, f.ListStyles()[1].Problem, "unmounted", name)
				f.restartLibrary()
			}
			remount()
			require.False(t, f.isDepositEnded(sources), name)
			require.NoError(t, f.checkSources("anna", sources), name)
			require.Equal(t, token, f.decisions.GetPolicy().Point.GetToken(), name)
			require.Len(t, f.listTasks(), 2)

			f.removeFiles("styles/anna/photos")
			require.True(t, f.isDepositEnded(sources), name)
		})
	}
}

func TestUnmountedFileSystemHidesNoOtherDeletionAndExpires(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/anna", pairCount)
		unmount := f.mountDirectory("sketches")
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		unmount()
		removeFirstPair(t, filepath.Join(f.directory, "styles/anna"))
		require.False(t, f.isDepositEnded(sources))
		require.Equal(t, "base 3", f.getBaseText(smallModel, "anna"))
		f.stopLibrary()
		time.Sleep(maxUnmountedDuration)
		f.restartLibrary()
		require.True(t, f.isDepositEnded(sources))
	})
}

func TestVanishedStyleReturnsWithoutTrainingWithinTheRetention(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/anna", pairCount)
		f.restartLibrary()
		sources := f.FindBase(smallModel, "anna").Sources
		f.renameFile("styles/anna", "../anna")
		require.True(t, f.isDepositEnded(sources))
		f.renameFile("../anna", "styles/anna")
		require.False(t, f.isDepositEnded(sources))
		require.NotNil(t, f.FindBase(smallModel, "anna"))
		require.Len(t, f.listTasks(), 2)

		f.removeFiles("styles/anna")
		f.advanceToNextScan()
		emptyTimes := map[string]time.Time{"anna": time.Now().Add(-emptyDataRetention - time.Second)}
		require.True(t, f.state.getView().updateEmptyTimes(emptyTimes))
		require.NoError(t, f.removeDeletedData(emptyTimes))
		require.NoFileExists(t, f.state.config.getBasePath("anna", smallModel, baseExtension))
	})
}

func TestBlockedFileSystemIsReported(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isBlocked atomic.Bool
		resumed := make(chan struct{})
		f.readDevice = func(string) (string, error) {
			if isBlocked.Load() {
				<-resumed
			}
			return "", nil
		}
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		isBlocked.Store(true)
		time.Sleep(scanStallTimeout)
		isEnded, problem := f.isDepositEnded(sources), f.ListStyles()[0].Problem
		close(resumed)
		require.False(t, isEnded)
		require.Contains(t, problem, "does not answer")
		synctest.Wait()
		require.Empty(t, f.ListStyles()[0].Problem)
	})
}
