package styles

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

const (
	// changeCheckIntervalFactor keeps the checks of the directories below 2% of the time.
	changeCheckIntervalFactor = 50
	// maxUnwatchedOutage is how long an upload waits for the coordinator while all files are checked again and again.
	maxUnwatchedOutage = 2 * time.Second
	// uploadCheckInterval is the time between two checks during an upload, which the client repeats throughout an outage.
	uploadCheckInterval = 100 * time.Millisecond
)

// uploadGuard decides whether what was learned may still be uploaded.
type uploadGuard struct {
	*state
	// fullCheckMutex is held during checkUnwatchedFiles.
	fullCheckMutex        sync.Mutex
	startedFullCheckCount atomic.Uint64
	fullCheckEndTime      atomic.Pointer[time.Time]
	// changeCheckMutex makes concurrent uploads share one check for changes, and guards nextDirectoryCheckTime.
	changeCheckMutex       sync.Mutex
	nextDirectoryCheckTime time.Time
}

// CheckSourcesOnDisk is CheckSources, but it also sees the changes since the latest periodic scan. If some files are not
// watched, it first waits for the coordinator.
func (g *uploadGuard) CheckSourcesOnDisk(ctx context.Context, styleName string, sources []*apiv1.PairSource) error {
	for g.isUnwatchedAndOffline() {
		if err := clock.Sleep(ctx, uploadCheckInterval); err != nil {
			return err
		}
	}
	g.checkUnwatchedFiles()
	if err := g.waitForCurrentScan(ctx); err != nil {
		return err
	}
	return g.waitForValidity(ctx, styleName, sources, (*view).validateUpload)
}

// RunWhileValid calls upload if sources are valid, and cancels it as soon as they are no longer known to be. It does not wait
// for the import that decides whether they are invalid, so the error is then context.Canceled. If some files are not watched,
// it also cancels upload in an outage, so that the check of all files precedes the next attempt.
func (g *uploadGuard) RunWhileValid(
	ctx context.Context, styleName string, sources []*apiv1.PairSource, upload func(context.Context) error,
) error {
	// The caller's CheckSourcesOnDisk is still current unless the upload had to wait for the uplink.
	if endTime := g.fullCheckEndTime.Load(); endTime == nil || time.Since(*endTime) > uploadCheckInterval {
		g.checkUnwatchedFiles()
	}
	mustAbort := func(current *view) bool { return current.validateStartedUpload(styleName, sources) != sourcesValid }
	// A scan that hashes new files shows a deletion long before its end.
	waitForValidScan := func(ctx context.Context) bool {
		scanNumber := g.requireCurrentScan()
		current, err := g.waitUntil(ctx, func(current *view) bool { return current.finishedScanCount >= scanNumber || mustAbort(current) })
		return err == nil && !mustAbort(current)
	}
	if !waitForValidScan(ctx) || g.getView().validateUpload(styleName, sources) != sourcesValid {
		return cmp.Or(ctx.Err(), context.Canceled)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.config.Group.StartGoroutine(func() {
		defer cancel()
		for onlineTime := time.Now(); time.Since(onlineTime) < maxUnwatchedOutage; {
			intervalCtx, cancelInterval := context.WithTimeout(ctx, uploadCheckInterval)
			_, err := g.waitUntil(intervalCtx, mustAbort)
			cancelInterval()
			if err == nil || ctx.Err() != nil {
				return
			}
			g.checkUnwatchedFiles()
			if !waitForValidScan(ctx) {
				return
			}
			if !g.isUnwatchedAndOffline() {
				onlineTime = time.Now()
			}
		}
	})
	return upload(ctx)
}

func (g *uploadGuard) isUnwatchedAndOffline() bool {
	listing := g.getView().getListing()
	return listing != nil && !listing.IsWatched && !g.config.Decisions.GetPolicy().IsSynchronized
}

// checkUnwatchedFiles returns after a check of all files that began during the call. Concurrent calls share one.
func (g *uploadGuard) checkUnwatchedFiles() {
	earlierCount := g.startedFullCheckCount.Load()
	g.fullCheckMutex.Lock()
	defer g.fullCheckMutex.Unlock()
	listing := g.getView().getListing()
	if listing == nil || listing.IsWatched || !g.startedFullCheckCount.CompareAndSwap(earlierCount, earlierCount+1) {
		return
	}
	hasChangedFile, needsScan := map[string]bool{}, false
	for _, listed := range listing.Styles {
		// Other uploads rely on this check, so it ends only with the agent.
		change := listed.FindFileChange(g.config.Group.GetContext(), g.fingerprints)
		if needsScan = needsScan || change != pairfiles.FilesUnchanged; change == pairfiles.FilesChanged {
			hasChangedFile[listed.Name] = true
		}
	}
	if needsScan || listing.HasChangedDirectory() {
		g.updateView(func(next *view) {
			if next.requiredScanCount = g.requestScan(); next.getListing() == listing {
				next.changedStyles = hasChangedFile
			}
		})
	}
	g.fullCheckEndTime.Store(new(time.Now()))
}

// waitForCurrentScan returns after a new scan if the watcher, a directory or the log shows a change since the latest one, and otherwise at once.
func (g *uploadGuard) waitForCurrentScan(ctx context.Context) error {
	return g.waitForScan(ctx, g.requireCurrentScan())
}

// requireCurrentScan returns the number of the scan for which waitForCurrentScan waits.
func (g *uploadGuard) requireCurrentScan() (scanNumber uint64) {
	g.changeCheckMutex.Lock()
	defer g.changeCheckMutex.Unlock()
	current := g.getView()
	if listing := current.getListing(); listing != nil && (g.watcher.DrainEvents() || listing.HasChangedLayout() ||
		current.snapshot.membership != g.config.Decisions.GetPolicy().Membership ||
		runCheckIfDue(&g.nextDirectoryCheckTime, listing.HasChangedDirectory)) {
		g.requireScan()
	}
	return g.getView().requiredScanCount
}

// runCheckIfDue returns false before nextTime.
func runCheckIfDue(nextTime *time.Time, hasChanged func() bool) bool {
	start := time.Now()
	if start.Before(*nextTime) {
		return false
	}
	defer func() { *nextTime = start.Add(changeCheckIntervalFactor * time.Since(start)) }()
	return hasChanged()
}
