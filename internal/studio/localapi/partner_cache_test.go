package localapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestViewDuringARefreshWaitsForALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var catalog partnerCache
		var remoteRevision, cachedRevision atomic.Uint64
		refresh := func([]string) {
			revision := remoteRevision.Load()
			time.Sleep(viewTimeout / 2)
			cachedRevision.Store(revision)
		}
		remoteRevision.Store(1)
		go catalog.waitForRefresh(t.Context(), nil, refresh)
		synctest.Wait()
		remoteRevision.Store(2)
		catalog.waitForRefresh(t.Context(), nil, refresh)
		require.EqualValues(t, 2, cachedRevision.Load())
	})
}

func TestUnansweredRefreshDelaysViewsOnlyUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var catalog partnerCache
		var refreshCount atomic.Int64
		startTime := time.Now()
		for range 3 {
			catalog.waitForRefresh(t.Context(), nil, func([]string) {
				refreshCount.Add(1)
				<-t.Context().Done()
			})
		}
		require.Equal(t, viewTimeout, time.Since(startTime))
		require.EqualValues(t, 1, refreshCount.Load())
	})
}

func TestWaitingViewsShareOneRefreshOfTheirStudios(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var catalog partnerCache
		var refreshes [][]string
		refresh := func(studios []string) {
			if len(studios) > 0 {
				refreshes = append(refreshes, studios)
				time.Sleep(viewTimeout / 2)
			}
		}
		for _, studio := range []string{"a", "c"} {
			go catalog.waitForRefresh(t.Context(), []string{studio}, refresh)
			synctest.Wait()
		}
		catalog.waitForRefresh(t.Context(), []string{"b"}, refresh)
		require.Equal(t, [][]string{{"a"}, {"b", "c"}}, refreshes)
	})
}

func TestLateResponseDoesNotReplaceANewerEntry(t *testing.T) {
	var catalog partnerCache
	earlier, later := catalog.beginFetch(0), catalog.beginFetch(1)
	catalog.storeEntry("a", partnerEntry{partnerFetch: later})
	catalog.storeEntry("a", partnerEntry{partnerFetch: earlier})
	catalog.storeEntry("b", partnerEntry{partnerFetch: earlier})
	require.Equal(t, later, catalog.getEntry("a").partnerFetch)
	require.Equal(t, earlier, catalog.getEntry("b").partnerFetch)
}
