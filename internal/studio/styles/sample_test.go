package styles

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const samplePairCount, archivePairCount, additionCount = 66, 200, 40

// runWithArchive provides a default style of which training reads a third. The library is not started.
func runWithArchive(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.samplePairCount = samplePairCount
		f.writePairs(".", archivePairCount)
		test(t, f)
	})
}

// listPhotos returns the paths of the photos below root that the style's revision has, and those of the others.
func (f *fixture) listPhotos(styleName, root string) (readPaths, sparePaths []string) {
	for _, entry := range f.state.getView().findRevision(styleName).index.Entries {
		readPaths = append(readPaths, entry.Path)
	}
	for index := range archivePairCount {
		if photoPath := filepath.Join(root, fmt.Sprintf("photos/%06d.png", index)); !slices.Contains(readPaths, photoPath) {
			sparePaths = append(sparePaths, photoPath)
		}
	}
	return readPaths, sparePaths
}

func getSketchPath(photoPath string) string {
	return strings.Replace(photoPath, "photos/", "sketches/", 1)
}

// resavePair copies a pair with other bytes and equal pixels.
func (f *fixture) resavePair(photoPath, newPhotoPath string) {
	appendByte := func(content []byte) []byte { return append(content, 0) }
	f.rewriteFile(photoPath, newPhotoPath, appendByte)
	f.rewriteFile(getSketchPath(photoPath), getSketchPath(newPhotoPath), appendByte)
}

func TestOnlyTheSampleIsDecoded(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		status := f.ListStyles()[0]
		require.Equal(t, [2]int{archivePairCount, samplePairCount}, [2]int{status.PairCount, status.TrainedPairCount})
		require.NoError(t, f.CheckSourcesOnDisk(t.Context(), "", f.FindBase(smallModel, "").Sources))
		f.advancePastDirectoryDelay()
		require.EqualValues(t, 2*samplePairCount, f.decodedFileCount.Load())
		require.Len(t, f.listTasks(), 1)

		readPaths, _ := f.listPhotos("", ".")
		firstHalfCount, _ := slices.BinarySearch(readPaths, fmt.Sprintf("photos/%06d.png", archivePairCount/2))
		require.InDelta(t, samplePairCount/2, firstHalfCount, 10, "the sample covers the archive evenly")
		listing, err := pairfiles.Scan(t.Context(), f.directory)
		require.NoError(t, err)
		whole, err := listing.Styles[0].Import(t.Context(), pairfiles.LoadOptions{Size: smallSize, ChannelCount: 1})
		require.NoError(t, err)
		require.Equal(t, status.Revision, ComputeRevision(pairfiles.ListIDs(whole.SelectEntries(samplePairCount))), "`dataset check` shows the same sample")
		f.home = t.TempDir()
		f.openHome(records.NewInMemory())
		f.restartLibrary()
		require.Equal(t, status.Revision, f.GetRevision(""), "another home selects the same sample")
	})
}

func TestDeletionTrainsOnlyWhatReadThePair(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		for _, name := range []string{"anna", "bea"} {
			f.writePairs("styles/"+name, archivePairCount)
		}
		f.shareStyles("", "anna", "bea")
		f.restartLibrary()
		require.Len(t, f.listTasks(), 3)
		deletePair := func(photoPath string) (withdrawnStyles []string, trainingCount int) {
			previousCount := len(f.listTasks())
			f.coordinator.TakeWithdrawnStyles()
			f.removeFiles(photoPath)
			f.advanceToNextScan()
			return f.coordinator.TakeWithdrawnStyles(), len(f.listTasks()) - previousCount
		}
		defaultPaths, sparePaths := f.listPhotos("", ".")
		withdrawn, count := deletePair(sparePaths[0])
		require.Empty(t, withdrawn)
		require.Zero(t, count)
		require.Empty(t, f.listRevisions(sparePaths[0], sparePaths[1]))
		annaPaths, _ := f.listPhotos("anna", "styles/anna")
		withdrawn, count = deletePair(annaPaths[0])
		require.Equal(t, []string{"anna"}, withdrawn)
		require.Equal(t, 1, count)
		withdrawn, count = deletePair(defaultPaths[0])
		require.Equal(t, []string{""}, withdrawn)
		require.Equal(t, 3, count, "the other styles started from the default style")
	})
}

func TestDeletingAnAssignedSparePairWithdrawsNothing(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.shareStyles()
		f.restartLibrary()
		f.shareStyles("")
		_, sparePaths := f.listPhotos("", ".")
		f.coordinator.TakeWithdrawnStyles()
		f.removeFiles(sparePaths[0])
		f.advanceToNextScan()
		require.Empty(t, f.coordinator.TakeWithdrawnStyles())
		require.Len(t, f.listTasks(), 1)
	})
}

func TestAdditionCostsOnlyIfItEntersTheSample(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		first, updateCount := f.FindBase(smallModel, ""), 0
		firstPaths, _ := f.listPhotos("", ".")
		f.writePairs("new", additionCount)
		for index := range additionCount {
			revision, decodedCount, taskCount := f.GetRevision(""), f.decodedFileCount.Load(), len(f.listTasks())
			for _, side := range []string{"photos", "sketches"} {
				f.renameFile(fmt.Sprintf("new/%s/%06d.png", side, index), fmt.Sprintf("%s/new-%d.png", side, index))
			}
			f.advanceToNextScan()
			isSampled := 0
			if f.GetRevision("") != revision {
				isSampled, updateCount = 1, updateCount+1
			}
			require.Equal(t, [2]int{2 * isSampled, isSampled}, [2]int{int(f.decodedFileCount.Load() - decodedCount), len(f.listTasks()) - taskCount})
		}
		require.InDelta(t, 12, updateCount, 8, "about 3 in 10 enter the sample")
		require.Equal(t, archivePairCount+additionCount, f.ListStyles()[0].PairCount)
		require.NoError(t, f.checkSources("", first.Sources), "a pair that has left the sample is not deleted")

		entries := f.state.getView().findRevision("").index.Entries
		displaced := entries[slices.IndexFunc(entries, func(entry pairfiles.Entry) bool { return entry.IsRetained })].Path
		require.Contains(t, firstPaths, displaced)
		f.renameFile(displaced, "photos/renamed.png")
		f.renameFile(getSketchPath(displaced), "sketches/renamed.png")
		f.restartLibrary()
		require.NoError(t, f.checkSources("", first.Sources))
		f.removeFiles("photos/renamed.png")
		f.advanceToNextScan()
		require.ErrorIs(t, f.checkSources("", first.Sources), ErrInvalidSources)
		require.Empty(t, f.listTasks()[len(f.listTasks())-1].GetPreviousBase())
	})
}

func TestUploadWaitsForEveryPrivateSketch(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		f.setPaused(true)
		f.writePairs("styles/client", archivePairCount)
		f.advanceToNextScan()
		require.ErrorIs(t, f.RunWhileValid(t.Context(), "", sources, context.Context.Err), context.Canceled)
		require.Equal(t, StageFingerprint, f.ListStyles()[0].Progress.Stage)

		f.isPausedKind = func(kind string) bool { return kind == apiv1.TaskFingerprint } // No slot is ever idle.
		f.setPaused(false)
		require.NoError(t, f.CheckSourcesOnDisk(t.Context(), "", sources))
		synctest.Wait()
		_, sparePaths := f.listPhotos("client", "styles/client")
		for index, photoPath := range sparePaths[:20] {
			f.resavePair(photoPath, fmt.Sprintf("photos/secret-%d.png", index))
			f.removeFiles(photoPath)
		}
		f.requireSeeds("")
		f.isPausedKind = nil
		f.restartLibrary()
		require.Len(t, f.ListStyles()[0].Holds, 20)
	})
}

func TestSpareCopyOfAPrivateSketchIsHeld(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/client", archivePairCount)
		for index := range 20 {
			f.resavePair(fmt.Sprintf("styles/client/photos/%06d.png", index), fmt.Sprintf("photos/secret-%d.png", index))
		}
		f.restartLibrary()
		status := f.ListStyles()[0]
		require.Equal(t, [3]int{20, archivePairCount, samplePairCount}, [3]int{len(status.Holds), status.PairCount, status.TrainedPairCount})
		require.Len(t, f.listTasks(), 2, "the sample is complete before the training")
		f.shareStyles()
		f.shareStyles("")
		require.NoError(t, f.WaitUntilUsable(t.Context(), ""))
		f.requireSeeds("")
	})
}

func TestDeferredPairsAreNoAdditions(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		require.NoError(t, f.SetHoldsAdditions(t.Context(), "owner", true))
		f.writeDirectory(".", "", "added")
		f.advanceToNextScan()
		require.Len(t, f.ListStyles()[0].Holds, smallPairCount)
		require.Equal(t, archivePairCount, f.readPage(0).TotalCount, "an external trainer reads every pair")
	})
}

func TestDeletedDeferredPairIsHeldElsewhere(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/anna", pairCount)
		f.shareStyles("", "anna")
		f.restartLibrary()
		_, sparePaths := f.listPhotos("", ".")
		f.renameFile(sparePaths[0], "photo")
		f.advanceToNextScan()
		f.renameFile("photo", "styles/anna/photos/a.png")
		f.renameFile(getSketchPath(sparePaths[0]), "styles/anna/sketches/a.png")
		f.advanceToNextScan()
		require.Len(t, f.ListStyles()[1].Holds, 1)
	})
}

func TestSampleGrowsIfMostSketchesRepeat(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		for index := pairCount; index < archivePairCount; index++ {
			require.NoError(t, f.overwriteSketch(filepath.Join(f.directory, fmt.Sprintf("sketches/%06d.png", index))))
		}
		f.restartLibrary()
		require.Equal(t, StateReady, f.ListStyles()[0].State)
		require.NotNil(t, f.FindBase(smallModel, ""))
	})
}

func TestRevisionOfAnEarlierReleaseIsNotDecodedAgain(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.samplePairCount = archivePairCount
		f.restartLibrary()
		base := f.FindBase(smallModel, "")
		f.stopLibrary()
		require.NoError(t, f.records.Update(func(batch *records.Batch) error {
			changes, err := changeTable.List(batch)
			for key := range maps.Keys(changes) {
				change := changes[key]
				change.ContentIDs = nil
				changeTable.Put(batch, key, change)
			}
			return err
		}))
		require.NoError(t, os.Remove(getFingerprintPath(f.home)))
		require.NoError(t, os.RemoveAll(getImageDirectory(f.home)))
		f.samplePairCount = samplePairCount
		f.decodedFileCount.Store(0)
		decodingStarts := make(chan struct{})
		f.beforeDecoding = func() { <-decodingStarts }
		f.restartLibrary()
		require.NoError(t, f.CheckSourcesOnDisk(t.Context(), "", f.FindBase(smallModel, "").Sources), "the stored base needs no decoding")
		require.Empty(t, f.ListStyles()[0].Progress)
		close(decodingStarts)
		synctest.Wait()
		require.EqualValues(t, 2*samplePairCount, f.decodedFileCount.Load())
		require.Equal(t, base.Version, f.FindBase(smallModel, "").Version)
		for _, side := range []string{"photos", "sketches"} {
			f.renameFile(side, "moved")
			require.NoError(t, os.Mkdir(filepath.Join(f.directory, side), 0o700))
			f.renameFile("moved", side+"/archive")
		}
		f.restartLibrary()
		require.Equal(t, base.Version, f.FindBase(smallModel, "").Version)
	})
}

func TestHomeWithoutCachesNoticesAnEdit(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		readPaths, _ := f.listPhotos("", ".")
		f.stopLibrary()
		require.NoError(t, os.Remove(getFingerprintPath(f.home)))
		f.resavePair(readPaths[0], readPaths[0])
		decodingStarts := make(chan struct{})
		defer close(decodingStarts)
		f.beforeDecoding = func() { <-decodingStarts }
		f.restartLibrary()
		require.Nil(t, f.FindBase(smallModel, ""))
	})
}

func TestWaitingStyleShowsTheTimeLeftForAll(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/anna", pairCount)
		f.shareStyles("", "anna")
		defer f.blockPretraining()()
		f.restartLibrary()
		time.Sleep(time.Minute)
		require.Equal(t, Progress{Stage: StageTraining, Remaining: time.Minute}, f.ListStyles()[1].Progress,
			"two imports and half of the first training are half of the work")
	})
}

func TestTrainingRestartsFromAParentThatIsSharedLater(t *testing.T) {
	t.Parallel()
	runWithArchive(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/anna", archivePairCount)
		f.shareStyles()
		unblocked := make(chan struct{})
		f.setPretrainHook(func(ctx context.Context, _ func(*apiv1.PretrainProgress)) error {
			select {
			case <-unblocked:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		f.restartLibrary()
		f.shareStyles("", "anna")
		close(unblocked)
		synctest.Wait()
		require.Len(t, f.FindBase(smallModel, "").Sources, 1)
		require.Len(t, f.FindBase(smallModel, "anna").Sources, 2)
	})
}

// Both styles are shared with all. If no slot is idle, the pair is deleted before its fingerprint.
func TestDeletedSparePairIsHeldElsewhereUnderAnotherName(t *testing.T) {
	t.Parallel()
	for expected, hasIdleSlot := range map[string]bool{"is from style (default)": true, "before it was fingerprinted": false} {
		t.Run(expected, func(t *testing.T) {
			runWithArchive(t, func(t *testing.T, f *fixture) {
				f.writePairs("styles/anna", pairCount)
				f.shareStyles("", "anna")
				f.isPausedKind = func(kind string) bool { return kind == apiv1.TaskFingerprint && !hasIdleSlot }
				f.restartLibrary()
				_, sparePaths := f.listPhotos("", ".")
				f.renameFile(sparePaths[0], "photo")
				f.advanceToNextScan()
				f.rewriteFile("photo", "styles/anna/photos/a.png", func(content []byte) []byte { return append(content, 0) })
				f.renameFile(getSketchPath(sparePaths[0]), "styles/anna/sketches/a.png")
				f.advanceToNextScan()
				require.Len(t, f.ListStyles()[1].Holds, 1)
				require.Contains(t, f.ListStyles()[1].Holds[0].Reason, expected)
			})
		})
	}
}
