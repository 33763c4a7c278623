package styles

import (
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

const (
	// changeCheckIntervalFactor keeps each of the two checks for changes below 2% of the time.
	changeCheckIntervalFactor = 50
	// fileCheckTimeout covers 20,000 local pairs several times. On a slow file system, the rest is left to the periodic scan.
	fileCheckTimeout = 500 * time.Millisecond
	// uploadCheckInterval is the time between two checks during an upload, which the client repeats throughout an outage.
	uploadCheckInterval = 100 * time.Millisecond
)

// CheckSourcesOnDisk is CheckSources, but it also sees the changes since the latest periodic scan.
func (l *Library) CheckSourcesOnDisk(ctx context.Context, styleName string, sources []*apiv1.PairSource) error {
	l.checkUnwatchedFiles()
	if err := l.waitForCurrentScan(ctx); err != nil {
		return err
	}
	return l.CheckSources(ctx, styleName, sources)
}

// RunWhileValid calls upload if sources are valid, and cancels it as soon as they are no longer known to be. It does not wait
// for the import that decides whether they are invalid, so the error is then context.Canceled.
func (l *Library) RunWhileValid(
	ctx context.Context, styleName string, sources []*apiv1.PairSource, upload func(context.Context) error,
) error {
	if err := l.waitForCurrentScan(ctx); err != nil {
		return err
	}
	mustAbort := func() bool { return l.validateSources(styleName, sources) != sourcesValid }
	l.mutex.Lock()
	isAborted := mustAbort()
	l.mutex.Unlock()
	if isAborted {
		return context.Canceled
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.config.Group.StartGoroutine(func() {
		defer cancel()
		for {
			intervalCtx, cancelInterval := context.WithTimeout(ctx, uploadCheckInterval)
			err := l.waitUntil(intervalCtx, mustAbort)
			cancelInterval()
			if err == nil || ctx.Err() != nil || l.waitForCurrentScan(ctx) != nil {
				return
			}
		}
	})
	return upload(ctx)
}

// getListing returns nil unless the latest scan has read a directory.
func (l *Library) getListing() *dataset.Listing {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.snapshot == nil {
		return nil
	}
	return l.snapshot.listing
}

// checkUnwatchedFiles returns after a check of all files that began during the call. Concurrent calls share one.
func (l *Library) checkUnwatchedFiles() {
	earlierCount := l.startedFullCheckCount.Load()
	l.fullCheckMutex.Lock()
	defer l.fullCheckMutex.Unlock()
	listing := l.getListing()
	if listing != nil && !listing.IsWatched && l.startedFullCheckCount.CompareAndSwap(earlierCount, earlierCount+1) &&
		(listing.HasChangedDirectory() || listing.HasChangedFile(l.config.Group.GetContext())) {
		l.requireNewScan()
	}
}

// waitForCurrentScan returns after a new scan if a file has changed since the latest one, and otherwise at once.
func (l *Library) waitForCurrentScan(ctx context.Context) error {
	l.changeCheckMutex.Lock()
	listing := l.getListing()
	hasChangedFile := func() bool {
		// Other uploads rely on this check, so it does not end with ctx.
		checkCtx, cancel := context.WithTimeout(l.config.Group.GetContext(), fileCheckTimeout)
		defer cancel()
		return listing.HasChangedFile(checkCtx)
	}
	if listing != nil && (l.watcher.DrainEvents() || runCheckIfDue(&l.nextDirectoryCheckTime, listing.HasChangedDirectory) ||
		(!listing.IsWatched && runCheckIfDue(&l.nextFileCheckTime, hasChangedFile))) {
		l.requireNewScan()
	}
	l.changeCheckMutex.Unlock()
	return l.waitForRequiredScan(ctx)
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

// requireNewScan makes waitForRequiredScan wait for a scan that starts after this call.
func (l *Library) requireNewScan() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requiredScanCount = l.startedScanCount.Load() + 1
	l.RequestScan()
}

func (l *Library) waitForRequiredScan(ctx context.Context) error {
	l.mutex.Lock()
	requiredScanCount := l.requiredScanCount
	l.mutex.Unlock()
	return l.waitUntil(ctx, func() bool { return l.finishedScanCount >= requiredScanCount })
}
