package styles

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// otherHome is the part of the fixture that differs between a studio's homes.
type otherHome struct {
	home, directory string
	identity        HomeIdentity
}

// copyHome returns a standby with a copy of the present pairs.
func (f *fixture) copyHome() *otherHome {
	other := &otherHome{f.t.TempDir(), filepath.Join(f.t.TempDir(), "pairs"), HomeIdentity{Own: []byte("desk")}}
	require.NoError(f.t, os.CopyFS(other.directory, os.DirFS(f.directory)))
	return other
}

// takeOver starts the library in other, with what the replication copies, and leaves the previous home in other.
func (f *fixture) takeOver(other *otherHome) {
	f.stopLibrary()
	require.NoError(f.t, os.RemoveAll(GetBaseDirectory(other.home)))
	require.NoError(f.t, os.CopyFS(GetBaseDirectory(other.home), os.DirFS(GetBaseDirectory(f.home))))
	f.home, f.directory, f.identity, *other = other.home, other.directory, other.identity, otherHome{f.home, f.directory, f.identity}
	f.takeEvents()
	f.restartLibrary()
	f.advanceToNextScan()
}

func removeFirstPair(t *testing.T, directory string) {
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.Remove(filepath.Join(directory, side, "000001.png")))
	}
}

// requireUnchanged requires that the style still has its base, and that nothing was decided since the log had commitToken.
func (f *fixture) requireUnchanged(expectedBase *Base, commitToken uint64) {
	f.t.Helper()
	require.Equal(f.t, commitToken, f.decisions.GetPolicy().Point.GetToken())
	require.True(f.t, f.decisions.GetPolicy().IsConfirmed())
	require.NotNil(f.t, f.FindBase(smallModel, ""))
	require.Equal(f.t, expectedBase.Version, f.FindBase(smallModel, "").Version)
	require.NoError(f.t, f.CheckSourcesOnDisk(f.t.Context(), "", expectedBase.Sources))
}

func TestDifferentCopyDecidesNothing(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(f *fixture, other *otherHome){
		"missing": func(f *fixture, other *otherHome) { require.NoError(f.t, os.RemoveAll(other.directory)) },
		"partial": func(f *fixture, other *otherHome) { removeFirstPair(f.t, other.directory) },
		"edited": func(f *fixture, other *otherHome) {
			require.NoError(f.t, f.overwriteSketch(filepath.Join(other.directory, "sketches/000001.png")))
		},
		"with a deleted pair":   func(f *fixture, _ *otherHome) { removeFirstPair(f.t, f.directory) },
		"without an added pair": func(f *fixture, _ *otherHome) { f.writePairs(".", pairCount+1) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.restartLibrary()
				other := f.copyHome()
				prepare(f, other)
				f.advanceToNextScan()
				base, token, pairCount := f.FindBase(smallModel, ""), f.decisions.GetPolicy().Point.GetToken(), f.ListStyles()[0].PairCount
				f.takeOver(other)
				f.requireUnchanged(base, token)
				require.Equal(t, pairCount, f.ListStyles()[0].PairCount)
				require.Len(t, f.takeEvents(), 1)
				require.ErrorContains(t, f.DefineStyle(t.Context(), "owner", "new", []string{"photos/000002.png"}), "studio style adopt")
				f.restartLibrary()
				f.requireUnchanged(base, token)
			})
		})
	}
}

func TestEqualCopyCountsUntilTheOtherHomeChangesItsOwn(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		other, base, token := f.copyHome(), f.FindBase(smallModel, ""), f.decisions.GetPolicy().Point.GetToken()
		f.takeOver(other)
		f.requireUnchanged(base, token)
		require.Empty(t, f.takeEvents())
		f.takeOver(other)
		removeFirstPair(t, other.directory)
		f.takeOver(other)
		require.ErrorIs(t, f.checkSources("", base.Sources), ErrInvalidSources)

		base, token = f.FindBase(smallModel, ""), f.decisions.GetPolicy().Point.GetToken()
		f.takeOver(other) // The first home now has the old copy.
		f.requireUnchanged(base, token)
	})
}

func TestStyleServesWhileAnEqualCopyIsImported(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		other, base, token := f.copyHome(), f.FindBase(smallModel, ""), f.decisions.GetPolicy().Point.GetToken()
		removeFirstPair(t, other.directory)
		f.takeOver(other)
		f.setPaused(true)
		f.writePairs(".", pairCount)
		f.advanceToNextScan()
		require.True(t, f.isEvidence.Load())
		f.requireUnchanged(base, token)
	})
}

func TestSuccessorUsesNoBaseOfAWithdrawnPair(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		other, base := f.copyHome(), f.FindBase(smallModel, "")
		f.setPaused(true) // The log gets the deletion, and the history does not.
		removeFirstPair(t, f.directory)
		f.advanceToNextScan()
		f.stopLibrary()
		f.setPaused(false)
		f.takeOver(other)
		require.Nil(t, f.FindBase(smallModel, ""))
		require.Error(t, f.checkSources("", base.Sources))
		require.Contains(t, f.ListStyles()[0].Problem, "has lost a pair")
	})
}

func TestOwnerCanAdoptADifferentCopy(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		other, base := f.copyHome(), f.FindBase(smallModel, "")
		require.NoError(t, os.RemoveAll(other.directory))
		f.takeOver(other)
		require.ErrorContains(t, f.AdoptPairs(t.Context()), "not adopted")
		f.writePairs(".", pairCount)
		removeFirstPair(t, f.directory)
		require.NoError(t, f.AdoptPairs(t.Context()))
		synctest.Wait()
		require.ErrorIs(t, f.checkSources("", base.Sources), ErrInvalidSources)
		require.Equal(t, "base 2", f.getBaseText(smallModel, ""))
	})
}

func TestMergedDeletionOfACutOffAgentStays(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		other, base, cutOff := f.copyHome(), f.FindBase(smallModel, ""), f.records.CopyToMemory()
		f.takeOver(other)
		successor, desk := f.records, otherHome{f.home, f.directory, f.identity}
		f.openHome(cutOff)
		f.home, f.directory, f.identity = other.home, other.directory, other.identity
		removeFirstPair(t, f.directory)
		f.restartLibrary()
		f.stopLibrary()
		require.NoError(t, successor.Update(func(batch *records.Batch) error {
			batch.Merge(cutOff.ListRecords()...)
			return nil
		}))
		f.openHome(successor)
		token := f.decisions.GetPolicy().Point.GetToken()
		f.home, f.directory, f.identity = desk.home, desk.directory, desk.identity
		f.restartLibrary()
		f.advanceToNextScan()
		require.Equal(t, token, f.decisions.GetPolicy().Point.GetToken())
		require.Error(t, f.checkSources("", base.Sources))
	})
}

func TestRestoredCopyRecordsNoDeletionUntilItsDirectoryHasHadAPair(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		original, recordCount := f.directory, len(f.decisions.GetPolicy().Records)
		f.stopLibrary()
		f.home, f.directory, f.identity.IsRestoredCopy = t.TempDir(), t.TempDir(), true
		clearDirectory := func() {
			for _, side := range []string{"photos", "sketches"} {
				require.NoError(t, os.RemoveAll(filepath.Join(f.directory, side)))
				require.NoError(t, os.Mkdir(filepath.Join(f.directory, side), 0o700))
			}
		}
		clearDirectory()
		f.restartLibrary()
		f.advanceToNextScan()
		require.Len(t, f.decisions.GetPolicy().Records, recordCount)

		require.NoError(t, os.CopyFS(f.directory, os.DirFS(original)))
		f.advanceToNextScan()
		require.Len(t, f.decisions.GetPolicy().Membership.ListContentIDsInUse(""), pairCount)
		clearDirectory()
		f.advanceToNextScan()
		require.Empty(t, f.decisions.GetPolicy().Membership.ListContentIDsInUse(""))
	})
}

func TestStyleOfAHomeThatLacksRecordsRepeatsNoGeneration(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		backup := f.records.CopyToMemory()
		addStyle := func() (generation uint32) {
			require.NoError(t, f.DefineStyle(t.Context(), "owner", "capsule", []string{"photos/000001.png"}))
			f.advanceToNextScan()
			return f.decisions.GetPolicy().Membership.CountStyles("capsule")
		}
		require.Equal(t, uint32(1), addStyle())
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "capsule"))
		f.advanceToNextScan()
		f.stopLibrary()
		var err error
		f.records = backup
		f.decisions, err = decisions.Open(decisions.Config{Studio: "own", Store: backup, Coordinator: f.coordinator, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		f.decisions.BeginSession()
		require.NoError(t, f.decisions.Synchronize(t.Context()))
		f.restartLibrary()
		require.Greater(t, addStyle(), uint32(1))
	})
}
