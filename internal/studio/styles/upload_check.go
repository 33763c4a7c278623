package styles

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

const (
	// changeCheckIntervalFactor keeps the checks of the directories below 2% of the time.
	changeCheckIntervalFactor = 50
	// maxUnwatchedOutage is how long an upload waits for the coordinator while all files are checked again and again.
	maxUnwatchedOutage = 2 * time.Second
	// uploadCheckInterval is the time between two checks during an upload, which the client repeats throughout an outage.
	uploadCheckInterval = 100 * time.Millisecond
)

// CheckSourcesOnDisk is CheckSources, but it also sees the changes since the latest periodic scan. If some files are not
// watched, it first waits for the coordinator.
func (l *Library) CheckSourcesOnDisk(ctx context.Context, styleName string, sources []*apiv1.PairSource) error {
	for l.isUnwatchedAndOffline() {
		if err := clock.Sleep(ctx, uploadCheckInterval); err != nil {
			return err
		}
	}
	l.checkUnwatchedFiles()
	if err := l.waitForCurrentScan(ctx); err != nil {
		return err
	}
	return l.CheckSources(ctx, styleName, sources)
}

// RunWhileValid calls upload if sources are valid, and cancels it as soon as they are no longer known to be. It does not wait
// for the import that decides whether they are invalid, so the error is then context.Canceled. If some files are not watched,
// it also cancels upload in an outage, so that the check of all files precedes the next attempt.
func (l *Library) RunWhileValid(
	ctx context.Context, styleName string, sources []*apiv1.PairSource, upload func(context.Context) error,
) error {
	// The caller's CheckSourcesOnDisk is still current unless the upload had to wait for the uplink.
	if endTime := l.fullCheckEndTime.Load(); endTime == nil || time.Since(*endTime) > uploadCheckInterval {
		l.checkUnwatchedFiles()
	}
	if err := l.waitForCurrentScan(ctx); err != nil {
		return err
	}
	mustAbort := func() bool {
		return l.validateSources(styleName, sources) != sourcesValid || slices.ContainsFunc(sources, func(source *apiv1.PairSource) bool {
			return l.snapshot.hasChangedFile[source.GetStyle()]
		})
	}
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
		for onlineTime := time.Now(); time.Since(onlineTime) < maxUnwatchedOutage; {
			intervalCtx, cancelInterval := context.WithTimeout(ctx, uploadCheckInterval)
			err := l.waitUntil(intervalCtx, mustAbort)
			cancelInterval()
			if err == nil || ctx.Err() != nil {
				return
			}
			l.checkUnwatchedFiles()
			l.mutex.Lock()
			isAborted := mustAbort()
			l.mutex.Unlock()
			if isAborted || l.waitForCurrentScan(ctx) != nil {
				return
			}
			if !l.isUnwatchedAndOffline() {
				onlineTime = time.Now()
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

func (l *Library) isUnwatchedAndOffline() bool {
	listing := l.getListing()
	return listing != nil && !listing.IsWatched && !l.config.IsConnected()
}

// checkUnwatchedFiles returns after a check of all files that began during the call. Concurrent calls share one.
func (l *Library) checkUnwatchedFiles() {
	earlierCount := l.startedFullCheckCount.Load()
	l.fullCheckMutex.Lock()
	defer l.fullCheckMutex.Unlock()
	listing := l.getListing()
	if listing == nil || listing.IsWatched || !l.startedFullCheckCount.CompareAndSwap(earlierCount, earlierCount+1) {
		return
	}
	hasChangedFile := map[string]bool{}
	for _, listed := range listing.Styles {
		// Other uploads rely on this check, so it ends only with the agent.
		if listed.HasChangedFile(l.config.Group.GetContext()) {
			hasChangedFile[listed.Name] = true
		}
	}
	if len(hasChangedFile) > 0 || listing.HasChangedDirectory() {
		l.requireNewScan()
		l.mutex.Lock()
		if l.snapshot != nil && l.snapshot.listing == listing {
			l.snapshot.hasChangedFile = hasChangedFile
		}
		l.mutex.Unlock()
	}
	l.fullCheckEndTime.Store(new(time.Now()))
}

// waitForCurrentScan returns after a new scan if the watcher or a directory shows a change since the latest one, and otherwise at once.
func (l *Library) waitForCurrentScan(ctx context.Context) error {
	l.changeCheckMutex.Lock()
	listing := l.getListing()
	if listing != nil && (l.watcher.DrainEvents() || listing.HasChangedLayout() ||
		runCheckIfDue(&l.nextDirectoryCheckTime, listing.HasChangedDirectory)) {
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
