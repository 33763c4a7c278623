package styles

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithLongHashing starts the library. After startHashing, each reading of the directory takes maxHashDuration, and hashes few of the
// files of a new private style.
func runWithLongHashing(t *testing.T, test func(t *testing.T, f *fixture, startHashing func())) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var isSlow atomic.Bool
		maxCallCount := int64(1)
		f.newHashTimer = func() func() bool {
			if !isSlow.Load() {
				return func() bool { return false }
			}
			time.Sleep(maxHashDuration)
			maxCallCount *= 2 // It exceeds the number of the files that earlier readings have reached.
			var callCount atomic.Int64
			return func() bool { return callCount.Add(1) > maxCallCount }
		}
		f.writeDirectory(".", "client", "marked")
		f.restartLibrary()
		test(t, f, func() {
			f.writePairs("styles/archive", pairCount)
			isSlow.Store(true)
			f.advanceToNextScan()
		})
		isSlow.Store(false)
		time.Sleep(2 * maxHashDuration)
		synctest.Wait()
		require.Equal(t, pairCount, f.countPairs("archive"))
	})
}

func TestLongHashingDelaysNoRestrictingCommand(t *testing.T) {
	t.Parallel()
	runWithLongHashing(t, func(t *testing.T, f *fixture, startHashing func()) {
		sources := f.FindBase(smallModel, "").Sources
		startHashing()
		startTime, scanCount := time.Now(), f.state.getView().finishedScanCount
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "client", []string{"client"}))
		require.LessOrEqual(t, time.Since(startTime), maxHashDuration)
		require.Contains(t, f.listDefinitions(), "client")
		require.Equal(t, errHashingIncomplete.Error(), f.ListStyles()[1].Problem)
		_, isInvalid := f.ClassifySources("", sources)
		require.True(t, isInvalid)
		require.NoError(t, f.SetHoldsAdditions(t.Context(), "owner", true))
		require.ErrorContains(t, f.ReleasePairs(t.Context(), "owner", []string{"photos"}), errHashingIncomplete.Error())
		require.Equal(t, scanCount, f.state.getView().finishedScanCount, "the hashing is still running")
	})
}

func TestDeletionEndsAnUploadThatAwaitsALongHashing(t *testing.T) {
	t.Parallel()
	for _, isStarted := range []bool{true, false} {
		runWithLongHashing(t, func(t *testing.T, f *fixture, startHashing func()) {
			deletePair := func() {
				startHashing()
				removeFirstPair(t, f.directory)
			}
			sources, startTime := f.FindBase(smallModel, "").Sources, time.Now()
			if !isStarted {
				deletePair()
			}
			require.ErrorIs(t, f.RunWhileValid(t.Context(), "", sources, func(ctx context.Context) error {
				require.True(t, isStarted)
				deletePair()
				<-ctx.Done()
				return ctx.Err()
			}), context.Canceled)
			require.LessOrEqual(t, time.Since(startTime), 2*maxHashDuration+scanInterval)
		})
	}
}
