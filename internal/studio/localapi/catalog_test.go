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
		var catalog partnerCatalog
		var remoteRevision, cachedRevision atomic.Uint64
		refresh := func() {
			revision := remoteRevision.Load()
			time.Sleep(viewTimeout / 2)
			cachedRevision.Store(revision)
		}
		remoteRevision.Store(1)
		go catalog.waitForRefresh(t.Context(), refresh)
		synctest.Wait()
		remoteRevision.Store(2)
		catalog.waitForRefresh(t.Context(), refresh)
		require.EqualValues(t, 2, cachedRevision.Load())
	})
}

func TestUnansweredRefreshDelaysViewsOnlyUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var catalog partnerCatalog
		var refreshCount atomic.Int64
		startTime := time.Now()
		for range 3 {
			catalog.waitForRefresh(t.Context(), func() {
				refreshCount.Add(1)
				<-t.Context().Done()
			})
		}
		require.Equal(t, viewTimeout, time.Since(startTime))
		require.EqualValues(t, 1, refreshCount.Load())
	})
}

func TestLateResponseDoesNotReplaceANewerCatalog(t *testing.T) {
	var catalog partnerCatalog
	expected := &partnerRevisions{}
	catalog.storeFetch(2, nil, expected)
	catalog.storeFetch(1, nil, &partnerRevisions{})
	require.Same(t, expected, catalog.getRevisions())
}
