package styles

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

const (
	// minScanInterval is the time within which a change of a small data set is seen.
	minScanInterval = time.Second
	// scanIntervalFactor keeps the scans of a large data set below 0.5% of the time.
	scanIntervalFactor = 200
	// emptyDataRetention is how long images and bases outlive a data set with no pairs at all, and bases such a style, whose
	// files often return. Nothing is trained from them in that time.
	emptyDataRetention = time.Hour
)

// scanner follows the data set, and records the styles of its pairs in the decision log.
type scanner struct {
	*state
	// directory is empty unless Config.Data is a DirectorySource.
	directory string
	// isEvidence is set once directory counts, and hasFailedComparison once a comparison has not made it count (copies.go).
	isEvidence, hasFailedComparison atomic.Bool
	// decisionMutex orders the scans and the commands that write to the decision log. A scan releases it after each maxHashDuration.
	decisionMutex fifoMutex
	// trackingMutex orders the readings of directory, and guards the fields below. It is taken after decisionMutex.
	trackingMutex sync.Mutex
	history       directoryHistory
	// failureTime is that of the first of the latest readings, if they have failed.
	failureTime time.Time
	// hasUnhashedFiles is set if the latest hashing has run out of time.
	hasUnhashedFiles bool
	// hasHashedAllMounts is set if the latest reading has hashed with every file system mounted. Only then can the next one tell a
	// new file from a returning one before it reads it.
	hasHashedAllMounts bool
	// unsavedFileCount digests are not stored. Their hashing began at unsavedTime.
	unsavedFileCount int
	unsavedTime      time.Time
}

// fifoMutex passes the lock to the longest waiter, whereas the holder of a sync.Mutex can take it again first. Its capacity is 1.
type fifoMutex chan struct{}

func (m fifoMutex) Lock()   { m <- struct{}{} }
func (m fifoMutex) Unlock() { <-m }

func newScanner(shared *state, directory string) *scanner {
	return &scanner{state: shared, directory: directory, decisionMutex: make(fifoMutex, 1), history: readDirectoryHistory(shared.config.Home, directory)}
}

// computeScanInterval returns the time that follows a scan of this duration.
func (c *Config) computeScanInterval(duration time.Duration) time.Duration {
	return min(c.MaxScanInterval, max(minScanInterval, scanIntervalFactor*duration))
}

// limitUnwatchedInterval shortens interval so that an edit which only a scan can see ends a deposit within MaxScanInterval. That edit may
// precede the end of one scan by its duration, and the next one may hash for a third of MaxScanInterval, which is maxHashDuration.
func (c *Config) limitUnwatchedInterval(interval, duration time.Duration) time.Duration {
	return min(interval, max(minScanInterval, c.MaxScanInterval*2/3-2*duration))
}

// WaitForNewScan returns once a scan that starts after the call has ended. It delays no upload.
func (s *scanner) WaitForNewScan(ctx context.Context) error {
	return s.waitForScan(ctx, s.requestScan())
}

// WaitForFirstScan returns once the first scan of this process has ended.
func (s *scanner) WaitForFirstScan(ctx context.Context) error { return s.waitForScan(ctx, 1) }

// followPolicy replaces the bases whose parent is no longer shared as widely, and repeats the admissions that may now succeed.
func (s *scanner) followPolicy(ctx context.Context) {
	for previous := ""; ; {
		current, changed := s.config.Decisions.WatchPolicy()
		inputs := fmt.Sprintf("%v %q %t %t %d", current.Sharing, current.ListOnlineOnlyStyles(), current.IsSynchronized, current.IsCurrent(),
			len(current.ListUnconfirmedStyles()))
		if inputs != previous {
			previous = inputs
			s.updateView(func(*view) { s.requestScan() })
		}
		if lifecycle.WaitForTrigger(ctx, changed) != nil {
			return
		}
	}
}

func (s *scanner) runScanLoop(ctx context.Context) {
	defer s.storeImportedSums()
	var purgedFingerprints map[string]string
	var previousDuration time.Duration
	lastNonEmptyTime, emptyTimes := time.Now(), map[string]time.Time{}
	for {
		start, scanNumber := time.Now(), s.startedScanCount.Add(1)
		snapshot, err := s.scanStyles(ctx)
		if ctx.Err() != nil {
			return
		}
		fingerprints, pairCount := snapshot.summarizeStyles()
		// One scan that has read new files and stored their styles must not delay the next.
		duration := time.Since(start)
		interval := s.config.computeScanInterval(min(duration, previousDuration))
		if err == nil && snapshot.listing != nil && !snapshot.listing.IsWatched {
			interval = s.config.limitUnwatchedInterval(interval, min(duration, previousDuration))
		}
		if previousDuration = duration; err != nil {
			interval = min(interval, maxScanFailureDuration)
		}
		if pairCount > 0 {
			lastNonEmptyTime = time.Now()
			for name, scanned := range snapshot.Styles {
				s.measureNewStyle(name, scanned)
			}
		}
		isTrusted := pairCount > 0 || (err == nil && time.Since(lastNonEmptyTime) > emptyDataRetention)
		mustPurge := isTrusted && !maps.Equal(fingerprints, purgedFingerprints)
		if isTrusted && snapshot.listing != nil && s.cache.RetainImages(snapshot.listing.ListVersionKeys()) { // An import may start with the next view.
			mustPurge = true
		}
		s.updateView(func(next *view) {
			next.applyScan(snapshot, fingerprints, err)
			next.finishedScanCount = scanNumber
		})
		if hasExpired := s.getView().updateEmptyTimes(emptyTimes); mustPurge || (isTrusted && hasExpired) {
			if err := s.removeDeletedData(emptyTimes); err != nil {
				s.config.Logger.Warn("cannot remove the cached images of deleted pairs", "error", err)
			}
			purgedFingerprints = fingerprints
		}
		select {
		case <-time.After(interval):
		case <-s.scanTrigger:
		case <-ctx.Done():
			return
		}
	}
}

func (s *scanner) scanStyles(ctx context.Context) (*Snapshot, error) {
	if s.directory == "" {
		return s.config.Data.ScanStyles(ctx)
	} else if !s.isEvidence.Load() {
		return s.getView().buildRecordedSnapshot(s.directory, !s.hasFailedComparison.Load()), nil
	}
	for {
		s.decisionMutex.Lock()
		snapshot, err := s.assignPairsLocked(ctx, s.listDefinitions(), ownerCommand{})
		if s.decisionMutex.Unlock(); !errors.Is(err, errHashingIncomplete) {
			return snapshot, err
		}
	}
}

// measureNewStyle reads a few headers of a style that has no image size yet, because a pause can delay its import for days.
func (s *scanner) measureNewStyle(name string, scanned StyleSnapshot) {
	if s.getView().findStyle(name).imageSize == 0 {
		s.measureStyle(name, scanned)
	}
}

func (v *view) applyScan(snapshot *Snapshot, fingerprints map[string]string, err error) {
	if v.snapshot, v.changedStyles = snapshot, nil; err == nil {
		v.scanProblem = ""
	} else if snapshot = (&Snapshot{}); v.scanProblem != err.Error() {
		v.scanProblem = err.Error()
		v.config.Logger.Error("training is paused", "reason", v.scanProblem)
	}
	for name := range snapshot.Styles {
		v.getStyle(name)
	}
	for name, target := range v.styles {
		if target.assignment = snapshot.assignments[name]; err == nil {
			target.isListed = (snapshot.Styles[name] != nil && !target.isInvalid) || v.getPairStatus(name) == pairsUnmounted
		}
		if target.fingerprint != fingerprints[name] {
			target.snapshot, target.fingerprint, target.importing.hasNewInput = snapshot.Styles[name], fingerprints[name], true
			target.verifyRevision()
			for _, prepared := range target.preparations {
				prepared.hasNewInput = true
			}
		}
	}
}

// updateEmptyTimes stores since when each style has had no pair, or the zero time once emptyDataRetention has passed. It reports whether
// that has just happened.
func (v *view) updateEmptyTimes(emptyTimes map[string]time.Time) (hasExpired bool) {
	for name, target := range v.styles {
		switch emptyTime, wasEmpty := emptyTimes[name]; {
		case v.snapshot == nil:
		case target.countProposedPairs() > 0:
			delete(emptyTimes, name)
		case !wasEmpty:
			emptyTimes[name] = time.Now()
		case !emptyTime.IsZero() && time.Since(emptyTime) > emptyDataRetention:
			emptyTimes[name], hasExpired = time.Time{}, true
		}
	}
	return hasExpired
}

// removeDeletedData removes the cached images that the latest scan lacks, and the bases of the styles that are too small for a training
// to replace them, unless they have only recently lost all their pairs.
func (s *scanner) removeDeletedData(emptyTimes map[string]time.Time) (err error) {
	current := s.getView()
	for _, target := range current.styles {
		if target.countProposedPairs() < dataset.MinPairCount && len(current.snapshot.unreadablePaths) == 0 && emptyTimes[target.name].IsZero() {
			err = errors.Join(err, s.config.removeBases(target.name, ""))
		}
	}
	return errors.Join(err, s.cache.RemoveDeletedImages())
}

// countProposedPairs includes the pairs that are spare, not assigned or not readable.
func (s *style) countProposedPairs() int {
	if s.snapshot == nil {
		return 0
	}
	return s.snapshot.GetPairCount() + s.pendingPairCount + s.sparePairCount
}
