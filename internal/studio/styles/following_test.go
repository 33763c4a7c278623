package styles

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// followOnce lets other compare its directory with the present records.
func (f *fixture) followOnce(other *otherHome) {
	ctx, cancel := context.WithCancel(f.t.Context())
	go FollowDirectory(ctx, FollowerConfig{
		Home: other.home, Studio: "own", Records: f.records, Data: DirectorySource(other.directory), Identity: other.identity,
		MaxScanInterval: scanInterval, Logger: slog.New(slog.DiscardHandler),
	})
	synctest.Wait()
	cancel()
	synctest.Wait()
}

func TestPairThatAnEqualCopyHasLostIsDeleted(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		other, base := f.copyHome(), f.FindBase(smallModel, "")
		f.followOnce(other)
		removeFirstPair(t, other.directory)
		f.takeOver(other)
		require.ErrorIs(t, f.checkSources("", base.Sources), ErrInvalidSources)
		require.Equal(t, "base 2", f.getBaseText(smallModel, ""))
	})
}

func TestLaggingCopyEndsADepositOnlyForAPairThatItHad(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		other := f.copyHome()
		f.followOnce(other)
		f.writePairs(".", pairCount+1)
		f.advanceToNextScan()
		base, token := f.FindBase(smallModel, ""), f.decisions.GetPolicy().Point.GetToken()
		f.takeOver(other)
		require.False(t, f.isDepositEnded(base.Sources))
		f.requireUnchanged(base, token)
		removeFirstPair(t, f.directory)
		require.True(t, f.isDepositEnded(base.Sources))
		f.writePairs(".", pairCount)
		require.False(t, f.isDepositEnded(base.Sources))
		require.NoError(t, os.RemoveAll(f.directory))
		require.True(t, f.isDepositEnded(base.Sources))
	})
}

func TestPairThatALaggingCopyHasLostStaysOutOfTheOtherHome(t *testing.T) {
	t.Parallel()
	for _, hasReturned := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.restartLibrary()
			other := f.copyHome()
			f.followOnce(other)
			f.writePairs(".", pairCount+1)
			f.advanceToNextScan()
			base := f.FindBase(smallModel, "")
			f.takeOver(other)
			removeFirstPair(t, f.directory)
			require.True(t, f.isDepositEnded(base.Sources))
			if hasReturned {
				f.writePairs(".", pairCount)
				require.False(t, f.isDepositEnded(base.Sources))
			}
			f.takeOver(other)
			require.Equal(t, !hasReturned, f.isDepositEnded(base.Sources))
			require.Empty(t, f.readLostPairs())
			if !hasReturned {
				require.Len(t, f.decisions.GetPolicy().Membership.ListContentIDsInUse(""), pairCount)
				require.NoError(t, f.AdoptPairs(t.Context()))
			}
			require.Len(t, f.decisions.GetPolicy().Membership.ListContentIDsInUse(""), pairCount+1)
		})
	}
}

func TestCopyThatMissedARevertedChangeIsLagging(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		removeFirstPair(t, f.directory)
		f.restartLibrary()
		other := f.copyHome()
		f.followOnce(other)
		f.writePairs(".", pairCount)
		f.advanceToNextScan()
		require.NoError(t, os.RemoveAll(other.directory))
		require.NoError(t, os.CopyFS(other.directory, os.DirFS(f.directory)))
		removeFirstPair(t, f.directory)
		f.advanceToNextScan()
		base, token := f.FindBase(smallModel, ""), f.decisions.GetPolicy().Point.GetToken()
		f.takeOver(other)
		f.requireUnchanged(base, token)
	})
}

func TestCopyWithAnEqualMiddleDiffers(t *testing.T) {
	t.Parallel()
	for _, isEarlierRelease := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			sketchPath := filepath.Join(f.directory, "sketches/000003.png")
			padFile(t, sketchPath)
			f.restartLibrary()
			other := f.copyHome()
			f.editPaddedSketch(sketchPath)
			f.advanceToNextScan()
			base, token, last := f.FindBase(smallModel, ""), f.decisions.GetPolicy().Point.GetToken(), f.getLastChange()
			if f.stopLibrary(); isEarlierRelease {
				require.NoError(t, f.records.Update(func(batch *records.Batch) error {
					directoryTable.Put(batch, f.identity.formatKey(lastChangeKey), directoryRecord{Home: last.Home, Digest: last.Digest})
					return nil
				}))
			}
			f.takeOver(other)
			f.requireUnchanged(base, token)
			require.False(t, f.isEvidence.Load())
			f.editPaddedSketch(filepath.Join(f.directory, "sketches/000003.png"))
			f.advanceToNextScan()
			require.True(t, f.isEvidence.Load())
		})
	}
}

func TestStandbyKeepsNoDecodedImages(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		other := f.copyHome()
		f.takeOver(other)
		require.DirExists(t, getImageDirectory(other.home))
		checkpointPath := (&Config{Home: other.home}).getBasePath("", smallModel, checkpointExtension)
		require.NoError(t, os.WriteFile(checkpointPath, nil, 0o600))
		f.followOnce(other)
		require.NoDirExists(t, getImageDirectory(other.home))
		require.NoFileExists(t, checkpointPath)
		require.FileExists(t, (&Config{Home: other.home}).getBasePath("", smallModel, baseExtension))
	})
}

func TestVanishedStyleIsRecordedOnlyUnderAConfirmedLease(t *testing.T) {
	t.Parallel()
	for _, keepsDirectories := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("styles/anna", pairCount)
			f.restartLibrary()
			last, revision := f.getLastChange(), f.GetRevision("anna")
			f.stopLibrary()
			var err error
			f.decisions, err = decisions.Open(decisions.Config{
				Studio: "own", Store: f.records, Coordinator: f.coordinator, Logger: slog.New(slog.DiscardHandler),
				ConfirmLease: func(context.Context) error { return policy.ErrOffline },
			})
			require.NoError(t, err)
			if f.removeFiles("styles/anna"); keepsDirectories {
				f.writePairs("styles/anna", 0)
			}
			removeFirstPair(t, f.directory)
			f.restartLibrary()
			require.Equal(t, last, f.getLastChange())
			require.Equal(t, revision, f.state.getView().findStyle("anna").history.getLatestChange().Revision)
			require.Len(t, f.decisions.GetPolicy().Membership.ListContentIDsInUse("anna"), pairCount)
			require.Len(t, f.decisions.GetPolicy().Membership.ListContentIDsInUse(""), pairCount-1)
			require.Contains(t, f.ListUncheckedStyles(), "anna")

			f.openHome(f.records)
			f.restartLibrary()
			require.Empty(t, f.decisions.GetPolicy().Membership.ListContentIDsInUse("anna"))
		})
	}
}

func TestSuccessorsCopyRevivesNoPairThatACutOffAgentHasWithdrawn(t *testing.T) {
	t.Parallel()
	for name, withdrawPair := range map[string]func(*fixture){
		"deleted": func(f *fixture) { removeFirstPair(f.t, f.directory) },
		"edited": func(f *fixture) {
			require.NoError(f.t, f.overwriteSketch(filepath.Join(f.directory, "sketches/000001.png")))
		},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			hasPair := func() bool { return f.state.getView().findRevision("").index.Entries[1].Path == "photos/000001.png" }
			f.restartLibrary()
			other, cutOff := f.copyHome(), f.records.CopyToMemory()
			f.takeOver(other)
			successor, desk := f.records, otherHome{f.home, f.directory, f.identity}
			f.openHome(cutOff)
			f.setOffline(true)
			f.home, f.directory, f.identity = other.home, other.directory, other.identity
			withdrawPair(f)
			f.restartLibrary()
			f.advanceToNextScan()
			f.isOffline = false
			f.openHome(successor)
			f.home, f.directory, f.identity = desk.home, desk.directory, desk.identity
			f.writePairs(".", pairCount+1)
			f.restartLibrary()
			f.stopLibrary()
			require.NoError(t, successor.Update(func(batch *records.Batch) error {
				batch.Merge(cutOff.ListRecords()...)
				return nil
			}))
			f.openHome(successor)
			for range 2 {
				f.restartLibrary()
				f.advanceToNextScan()
				require.False(t, hasPair(), name)
				require.Contains(t, f.ListStyles()[0].FileProblems[0].Reason, "other home's copy", name)
			}
			removeFirstPair(t, f.directory)
			f.advanceToNextScan()
			f.writePairs(".", pairCount+1)
			f.advanceToNextScan()
			require.True(t, hasPair(), name)
		})
	}
}
