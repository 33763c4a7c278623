package styles

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithSteadyHashing starts the library. Each reading of the directory after startHashing takes maxHashDuration and reaches 20 more files
// than the previous one.
func runWithSteadyHashing(t *testing.T, test func(t *testing.T, f *fixture, startHashing func())) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isSlow atomic.Bool
		var maxCallCount int64
		f.newHashTimer = func() func() bool {
			if !isSlow.Load() {
				return func() bool { return false }
			}
			time.Sleep(maxHashDuration)
			maxCallCount += 20
			var callCount atomic.Int64
			return func() bool { return callCount.Add(1) > maxCallCount }
		}
		f.writeDirectory(".", "client", "marked")
		f.writeDirectory(".", "current", "kept")
		test(t, f, func() {
			f.writePairs("styles/archive", pairCount)
			isSlow.Store(true)
			time.Sleep(scanInterval + maxHashDuration + time.Second)
		})
		isSlow.Store(false)
		time.Sleep(2 * maxHashDuration)
	})
}

func TestStyleCommandDuringAHashingKeepsTheDepositOfRenamedPairs(t *testing.T) {
	t.Parallel()
	runWithSteadyHashing(t, func(t *testing.T, f *fixture, startHashing func()) {
		f.writeDirectory("styles/other", "draft", "draft")
		f.restartLibrary()
		sources := f.FindBase(smallModel, "").Sources
		startHashing()
		f.renameFile("photos/current", "photos/spring")
		f.renameFile("sketches/current", "sketches/spring")
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "draft", []string{"styles/other/photos/draft"}))
		_, isInvalid := f.ClassifySources("", sources)
		require.False(t, isInvalid)
		require.Nil(t, f.state.getView().findStyle("archive").snapshot, "the hashing is still running")
	})
}

func TestStyleWithHeldPhotosDoesNotWaitForOtherFiles(t *testing.T) {
	t.Parallel()
	runWithSteadyHashing(t, func(t *testing.T, f *fixture, startHashing func()) {
		f.writeDefinition("private.txt", "client/marked-0.png", "client/late-0.png")
		f.restartLibrary()
		startHashing()
		f.writeDirectory(".", "client", "late")
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "client", []string{"client"}))
		require.Less(t, len(f.state.getView().presence.hashedPairs["archive"]), pairCount, "the hashing is still running")
		f.removeFiles("styles/archive")
		time.Sleep(3 * maxHashDuration)
		require.Equal(t, 2*smallPairCount-2, f.state.getView().findStyle("client").countProposedPairs(), "both photos of the private list are held")
	})
}

func TestRenamedFilesKeepTheirFingerprints(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.modelSize = 64
		f.removeFiles(".")
		f.writeDrawing("photos/1.png", "sketches/1.png", 1, 0)
		f.restartLibrary()
		f.setPaused(true)
		f.renameFile("photos/1.png", "photos/2.png")
		f.renameFile("sketches/1.png", "sketches/2.png")
		f.advanceToNextScan()
		target := f.state.getView().findStyle("")
		require.Empty(t, target.sampleFiles)
		require.Empty(t, target.otherFiles)
	})
}
