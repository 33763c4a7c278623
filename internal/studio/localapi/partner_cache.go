package localapi

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// viewTimeout is how long a view of mixes waits for the coordinator before it uses what the agent has.
const viewTimeout = time.Second

// partnerEntry is one studio's entry in the catalogue. It is immutable. A studio that the catalogue lacks has no styles.
type partnerEntry struct {
	partnerFetch
	// published holds the styles by name, also those that removeUnusableStyles has removed from offered.
	published     map[string]*apiv1.StyleProfile
	offered       []*apiv1.StyleProfile
	hasOlderAgent bool
	expiry        time.Time
}

// partnerFetch orders a request for entries. Revisions are hashes, so only this tells which of two is newer.
type partnerFetch struct {
	// ordinal counts the requests from 1.
	ordinal uint64
	// successCount is the result of Runner.GetSuccessCount before the request.
	successCount int
}

// partnerCache holds the entries of the studios that this agent has asked for, so its cost does not grow with the consortium.
type partnerCache struct {
	mutex      sync.Mutex // guards the fields below
	entries    map[string]partnerEntry
	fetchCount uint64
	// requested holds the studios of the next refresh.
	requested map[string]bool
	// refreshDone is nil unless a refresh is in progress. It is closed when that ends, or has lasted for viewTimeout.
	refreshDone <-chan struct{}
}

// getEntry returns the zero value for a studio that was never fetched.
func (c *partnerCache) getEntry(studio string) partnerEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[studio]
}

func (c *partnerCache) beginFetch(successCount int) partnerFetch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fetchCount++
	return partnerFetch{ordinal: c.fetchCount, successCount: successCount}
}

// storeEntry ignores an entry that was requested before the stored one.
func (c *partnerCache) storeEntry(studio string, entry partnerEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[string]partnerEntry{}
	}
	if entry.ordinal > c.entries[studio].ordinal {
		c.entries[studio] = entry
	}
}

// startRefresh runs refresh for all requested studios in a goroutine, unless one is in progress. It returns the refreshDone of either.
func (c *partnerCache) startRefresh(studios []string, refresh func(studios []string)) (done <-chan struct{}, isStarted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.requested == nil {
		c.requested = map[string]bool{}
	}
	for _, studio := range studios {
		c.requested[studio] = true
	}
	if c.refreshDone != nil {
		return c.refreshDone, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), viewTimeout)
	studios, c.requested, c.refreshDone = slices.Sorted(maps.Keys(c.requested)), nil, ctx.Done()
	go func() {
		defer cancel()
		refresh(studios)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.refreshDone = nil
	}()
	return ctx.Done(), true
}

// waitForRefresh waits for a refresh of studios that starts after its call, because one in progress may precede what the caller has seen.
// It waits for none that has lasted for viewTimeout, so an unresponsive coordinator does not delay every view.
func (c *partnerCache) waitForRefresh(ctx context.Context, studios []string, refresh func(studios []string)) {
	done, isStarted := c.startRefresh(studios, refresh)
	if lifecycle.WaitForTrigger(ctx, done) == nil && !isStarted {
		done, _ = c.startRefresh(nil, refresh)
		_ = lifecycle.WaitForTrigger(ctx, done)
	}
}
