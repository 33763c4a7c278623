package partners

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestRestartedRunsShareOneDownload(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		task := f.addMix("b", 1)
		for range 10 { // Each replacement of another member's deposit restarts the mix's work.
			ctx, cancel := context.WithTimeout(t.Context(), roundTrip/3)
			_, err := f.LearnPartners(ctx, task)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		f.learnStyle(t, task)
		require.Equal(t, 1, f.downloadCount)
		time.Sleep(downloadLifetime)
		f.downloads.mutex.Lock()
		defer f.downloads.mutex.Unlock()
		require.Empty(t, f.downloads.downloads)
	})
}

func TestRunsWithAReplacedDepositDownloadNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.servedDigest = []byte("replacement")
		var group sync.WaitGroup
		start := time.Now()
		for index := range 20 {
			task := f.addMix("b", 1)
			task.Mix.Status.Members[1].AncestryDigest = uint32(index) // No run waits for another's training.
			group.Go(func() {
				_, err := f.LearnPartners(t.Context(), task)
				assert.ErrorIs(t, err, ErrDepositChanging)
			})
		}
		group.Wait()
		require.Zero(t, f.downloadCount)
		require.Equal(t, 2*roundTrip, time.Since(start))
	})
}

func TestMixesWithAReplacementAskForNoGeneratorOfEachOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var group sync.WaitGroup
		for range 3 {
			task := f.addMix("b", 1)
			task.Mix.Status.Members[1].ReplacedDeposits = []*apiv1.ReplacedDeposit{{}}
			group.Go(func() { _, _ = f.LearnPartners(t.Context(), task) })
		}
		group.Wait()
		require.Equal(t, []int{1, 3}, []int{f.downloadCount, f.trainingCount})
		require.Equal(t, map[uint64]int{1: 1, 2: 1, 3: 1}, f.deliveryCounts)
	})
}
