package styles

import (
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func (f *fixture) rewriteFile(source, target string, change func([]byte) []byte) (original []byte) {
	original, err := os.ReadFile(filepath.Join(f.directory, source))
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, target), change(original), 0o600))
	return original
}

func TestPrivatePairWithOtherMetadataIsHeld(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		for _, side := range []string{"photos", "sketches"} {
			f.rewriteFile(side+"/client/secret-0.png", side+"/main/secret-9.png", func(content []byte) []byte { return append(content, 0) })
		}
		f.requireSeeds("", "public")
		require.Contains(t, strings.Join(f.takeEvents(), "\n"), "pairs_held photos/main: 1 pair is from style client")
	})
}

func TestOlderHomeAdmitsNoPair(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "main", "public")
		f.restartLibrary()
		olderHome := f.records.CopyToMemory()
		f.writeDirectory("styles/client", "", "secret")
		f.advanceToNextScan()
		f.openHome(olderHome)
		f.removeFiles("styles")
		f.writeDirectory(".", "main", "secret")
		f.restartLibrary()
		f.requireSeeds("", "public")
		require.Contains(t, f.ListStyles()[0].Holds[0].Reason, "sketchmix studio share")
	})
}

func TestOfflineFirstImportTrainsButUploadsNothing(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setOffline(true)
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		require.ErrorIs(t, f.RunWhileValid(t.Context(), "", sources, context.Context.Err), context.Canceled)
		f.setOffline(false)
		synctest.Wait()
		require.NoError(t, f.RunWhileValid(t.Context(), "", sources, context.Context.Err))
	})
}

func TestHalfWrittenFileIsNotDeleted(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sketches/000003.png", "photos/000003.png"} {
		for _, writtenPercent := range []int{0, 50, 90} {
			t.Run(fmt.Sprint(path.Dir(name), writtenPercent), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					f.restartLibrary()
					base := f.FindBase(smallModel, "")
					original := f.rewriteFile(name, name, func(content []byte) []byte { return content[:len(content)*writtenPercent/100] })
					for _, observeState := range []func(){f.advanceToNextScan, f.restartLibrary} {
						observeState()
						require.Contains(t, f.ListStyles()[0].Problem, name)
						require.Equal(t, StateUnreadable, f.ListStyles()[0].State)
						require.Equal(t, base.GetRevision(), f.GetLatestRevision(""))
						require.ErrorIs(t, f.checkSources("", base.Sources), context.DeadlineExceeded)
					}
					f.rewriteFile(name, name, func([]byte) []byte { return original })
					f.advanceToNextScan()
					require.Equal(t, base.Version, f.FindBase(smallModel, "").Version)
					for _, record := range f.decisions.GetPolicy().Records {
						require.Empty(t, record.GetWithdrawnStyles(), "the style's deposits stay")
					}
				})
			})
		}
	}
}

func TestFailedImportOfEarlierFilesDelaysNoImport(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const name = "sketches/000003.png"
		f.restartLibrary()
		original := f.rewriteFile(name, name, func(content []byte) []byte { return content[:len(content)/2] })
		f.advanceToNextScan()
		f.restartLibrary()
		isReleased := make(chan struct{})
		f.beforeWork.Store(new(func() { <-isReleased }))
		f.advanceToNextScan() // The repeated import has the damaged file's snapshot.
		f.rewriteFile(name, name, func([]byte) []byte { return original })
		f.advanceToNextScan()
		close(isReleased)
		synctest.Wait()
		require.NotNil(t, f.FindBase(smallModel, ""))
	})
}

func TestHalfWrittenNewPairIsNamedAndUsedOnceComplete(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sketches/new-0.png", "photos/new-0.png"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.restartLibrary()
			f.writeDirectory(".", "", "new")
			original := f.rewriteFile(name, name, func(content []byte) []byte { return content[:len(content)/2] })
			f.advanceToNextScan()
			require.Equal(t, pairCount+smallPairCount-1, f.ListStyles()[0].PairCount)
			require.Equal(t, name, f.ListStyles()[0].FileProblems[0].Path)
			require.NoError(t, f.checkSources("", f.FindBase(smallModel, "").Sources))
			f.rewriteFile(name, name, func([]byte) []byte { return original })
			f.advanceToNextScan()
			require.Equal(t, pairCount+smallPairCount, f.ListStyles()[0].PairCount)
		})
	}
}

func TestHalfWrittenHeldPairStaysHeld(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sketches/main/secret-0.png", "photos/main/secret-0.png"} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.startWithClient()
			f.renamePair("client/secret-0.png", "main/secret-0.png")
			f.advanceToNextScan()
			original := f.rewriteFile(name, name, func(content []byte) []byte { return content[:len(content)/2] })
			f.requireSeeds("", "public")
			f.rewriteFile(name, name, func([]byte) []byte { return append(original, 0) })
			f.requireSeeds("", "public")
		})
	}
}

func TestOnlyTheImportsThatAMixNeedsAreAwaited(t *testing.T) {
	t.Parallel()
	for awaitedName, expected := range map[string][]bool{"anna": {false, true, false}, "": {true, true, true}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("styles/anna", smallPairCount)
			f.writePairs("styles/ben", smallPairCount)
			f.setPaused(true)
			f.restartLibrary()
			go func(library *Library) { _, _ = library.WaitForBase(t.Context(), smallModel, awaitedName) }(f.Library)
			synctest.Wait()
			for index, target := range f.state.getView().listStyles() {
				require.Equal(t, expected[index], target.importing.isAwaited.Load(), target.name)
			}
		})
	}
}

func TestAdditionDuringTheFirstImportGivesNoEmptyRevision(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.beforeWork.Store(new(func() { f.writeDirectory(".", "", "late") }))
		f.restartLibrary()
		require.Equal(t, pairCount+smallPairCount, f.ListStyles()[0].PairCount)
		f.stopLibrary()
		require.NotContains(t, f.logOutput.String(), "0 distinct sketches")
	})
}
