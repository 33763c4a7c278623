package styles

// This file reads the data directory in either role, and remembers what it has had.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
)

const (
	// maxScanFailureDuration is how long the last presence outlasts failing scans, as while an editor saves a definition.
	maxScanFailureDuration = 5 * time.Second
	// maxHashDuration is the time after which a scan that hashes new files lists the directory again, so that they hide no deletion.
	maxHashDuration = 10 * time.Second
	// scanStallTimeout exceeds the listing of a large data set on a slow share.
	scanStallTimeout = 2 * time.Minute
	// maxUnmountedDuration equals the time after which the deposits of a stopped agent expire.
	maxUnmountedDuration = 30 * 24 * time.Hour
)

// directoryHistory is what one machine remembers of its data directory. It is not replicated. Its maps are immutable.
type directoryHistory struct {
	Directory string
	// Mounts is by the keys of pairfiles.MountFinder.ListMountPoints.
	Mounts map[string]mount
	// EqualVersion is that of the latest record of a change which the directory has equalled.
	EqualVersion uint64
	SeenPairs    seenPairs
	// ImportedSums holds, by style, the latest assignment.digestSum that needed no further import.
	ImportedSums map[string]uint64
	// PendingAdmissions is by style.
	PendingAdmissions map[string]pendingAdmission
}

type mount struct {
	Point string
	// UnmountedUnixSeconds is 0 while the file system is mounted.
	UnmountedUnixSeconds int64
}

// seenPairs holds, by style and entry ID, the pairs that the directory has had while their style used them. A value is true if the
// directory has had the pair ever since.
type seenPairs map[string]map[uint64]bool

// errHashingIncomplete means that a scan has to be repeated, because it has hashed only some of the new files.
var errHashingIncomplete = errors.New("the agent is still hashing new files")

// directoryScan is one reading of the data directory.
type directoryScan struct {
	listing    *pairfiles.Listing
	identified []pairfiles.IdentifiedStyle
	*presence
	// isPartial is set if the files that have not been hashed count as unreadable.
	isPartial bool
}

func getDirectoryHistoryPath(home string) string {
	return filepath.Join(pki.GetStateDirectory(home), "data-directory-v1")
}

// readDirectoryHistory returns an empty history if the file is unusable or describes another directory.
func readDirectoryHistory(home, directory string) directoryHistory {
	directory, _ = filepath.Abs(directory) // After an error, all directories share one history.
	if stored := decodeDirectoryHistory(home); stored.Directory == directory {
		return stored
	}
	return directoryHistory{Directory: directory}
}

// decodeDirectoryHistory returns the zero value if the file is unusable.
func decodeDirectoryHistory(home string) (stored directoryHistory) {
	encoded, _ := blobfile.Read(getDirectoryHistoryPath(home))
	if importing.DecodeGob(encoded, &stored) != nil {
		return directoryHistory{}
	}
	return stored
}

// updateHistoryLocked requires trackingMutex.
func (s *scanner) updateHistoryLocked(update func(next *directoryHistory)) {
	previous := s.history
	if update(&s.history); !reflect.DeepEqual(previous, s.history) {
		if err := blobfile.Write(getDirectoryHistoryPath(s.config.Home), importing.EncodeGob(s.history)); err != nil {
			s.config.Logger.Warn("cannot store the state of the data directory", "error", err)
		}
	}
}

func (s *scanner) updateHistory(update func(next *directoryHistory)) {
	s.trackingMutex.Lock()
	defer s.trackingMutex.Unlock()
	s.updateHistoryLocked(update)
}

// scanDirectory lists and hashes the data directory. It passes each new presence to publish, also if it fails or takes long.
// watcher may be nil.
func (s *scanner) scanDirectory(
	ctx context.Context, definitions pairfiles.Definitions, watcher *pairfiles.Watcher, publish func(*presence),
) (*directoryScan, error) {
	for {
		if found, err := s.scanDirectoryOnce(ctx, definitions, watcher, publish, ownerCommand{}); !errors.Is(err, errHashingIncomplete) {
			return found, err
		}
	}
}

// scanDirectoryOnce is scanDirectory with at most maxHashDuration of hashing. If files remain, it fails with errHashingIncomplete unless
// command allows a partial scan, and none of them is at its HeldPaths.
func (s *scanner) scanDirectoryOnce(
	ctx context.Context, definitions pairfiles.Definitions, watcher *pairfiles.Watcher, publish func(*presence), command ownerCommand,
) (*directoryScan, error) {
	s.trackingMutex.Lock()
	defer s.trackingMutex.Unlock()
	listing, found, err := s.listDirectoryLocked(ctx, definitions, watcher)
	if err != nil {
		if s.hasHashedAllMounts = false; s.failureTime.IsZero() {
			s.failureTime = time.Now()
		}
		if ctx.Err() == nil && time.Since(s.failureTime) >= maxScanFailureDuration {
			publish(found)
		}
		return nil, err
	}
	s.failureTime = time.Time{}
	hasUrgentFiles, err := s.hashFilesLocked(ctx, listing, command, func() {
		if s.hasHashedAllMounts {
			early := *found
			early.hashedPairs = listing.ListHashedPairs(s.fingerprints)
			publish(&early)
		}
	})
	allowsPartial := command.allowsPartialScan && (!hasUrgentFiles || len(command.HeldPaths) == 0)
	scan, retryTime := &directoryScan{listing: listing, presence: found, isPartial: s.hasUnhashedFiles}, time.Now().Add(-s.config.MaxScanInterval)
	if err == nil && !scan.isPartial {
		scan.identified, err = listing.IdentifyPairs(ctx, s.fingerprints, retryTime)
	} else if err == nil && allowsPartial {
		scan.identified, err = listing.IdentifyHashedPairs(ctx, s.fingerprints, retryTime)
	}
	if err != nil {
		return nil, err
	}
	found.hashedPairs = listing.ListHashedPairs(s.fingerprints)
	s.hasHashedAllMounts = len(found.unmountedProblems) == 0
	if publish(found); scan.isPartial && !allowsPartial {
		return nil, errHashingIncomplete
	}
	return scan, nil
}

// hashFilesLocked sets hasUnhashedFiles, and reports whether urgent files are among those. A command that allows a partial scan leaves
// the others to the periodic scans once their hashing is known to be long. It requires trackingMutex. See HashOtherFiles for beforeNewFiles.
func (s *scanner) hashFilesLocked(
	ctx context.Context, listing *pairfiles.Listing, command ownerCommand, beforeNewFiles func(),
) (hasUrgentFiles bool, err error) {
	unhashed := listing.ListUnhashedPairs(s.fingerprints, func(photoPath string) bool {
		_, isHeld := command.HeldPaths[formatPath(photoPath)]
		return isHeld
	})
	isUrgentOnly := command.allowsPartialScan && s.hasUnhashedFiles
	if isUrgentOnly && !unhashed.HasUrgentPair() {
		return false, nil
	}
	if s.unsavedFileCount == 0 {
		s.unsavedTime = time.Now()
	}
	isExpired := s.config.startHashTimer()
	readCount, err := unhashed.HashUrgentFiles(ctx, isExpired)
	hasUrgentFiles = readCount > 0 && isExpired()
	if err == nil && !isUrgentOnly {
		var otherCount int
		otherCount, err = unhashed.HashOtherFiles(ctx, isExpired, beforeNewFiles)
		readCount += otherCount
		s.hasUnhashedFiles = readCount > 0 && isExpired()
	}
	if s.unsavedFileCount += readCount; s.unsavedFileCount > 0 && (!s.hasUnhashedFiles || time.Since(s.unsavedTime) > fingerprintSaveInterval) {
		s.saveFingerprints()
		s.unsavedFileCount = 0
	}
	return hasUrgentFiles, err
}

// startHashTimer returns a function that reports whether maxHashDuration has passed.
func (c *Config) startHashTimer() (isExpired func() bool) {
	if c.newHashTimer != nil {
		return c.newHashTimer()
	}
	startTime := time.Now()
	return func() bool { return time.Since(startTime) > maxHashDuration }
}

// listDirectoryLocked returns a presence without pairs, also with an error. The listing has the unmounted directories as unreadable.
func (s *scanner) listDirectoryLocked(
	ctx context.Context, definitions pairfiles.Definitions, watcher *pairfiles.Watcher,
) (*pairfiles.Listing, *presence, error) {
	finder, mounts := pairfiles.MountFinder{Directory: s.directory, ReadDevice: s.config.readDevice}, map[string]mount{}
	addUnmounted := func() {
		for name, known := range s.history.Mounts {
			if finder.IsUnmounted(name, known.Point) {
				if known.UnmountedUnixSeconds == 0 {
					known.UnmountedUnixSeconds = time.Now().Unix()
				}
				mounts[name] = known
			}
		}
	}
	addUnmounted() // A file system can leave or return during the scan.
	listing, err := pairfiles.ScanWithDefinitions(ctx, s.directory, definitions, watcher)
	if addUnmounted(); err == nil {
		err = s.declareSides(listing)
	}
	found := &presence{isCopy: !s.isEvidence.Load(), seenPairs: s.history.SeenPairs}
	var unmountedPaths []string
	for _, name := range slices.Sorted(maps.Keys(mounts)) {
		if time.Since(time.Unix(mounts[name].UnmountedUnixSeconds, 0)) > maxUnmountedDuration {
			continue
		}
		problem := pairfiles.Problem{Path: name, Reason: fmt.Sprintf("the file system %q is unmounted or unreachable, so the agent counts as stopped "+
			"for its pairs: their deposits stay in use, and no deletion is noticed until it returns", mounts[name].Point)}
		found.unmountedProblems = append(found.unmountedProblems, problem)
		for _, sidePath := range pairfiles.ListSidePaths(name) {
			if unmountedPaths = append(unmountedPaths, sidePath); err == nil {
				listing.UnreadablePaths[sidePath] = problem
			}
		}
	}
	found.unmountedPaths = pairfiles.NewPathSet(unmountedPaths)
	if err != nil && len(found.unmountedProblems) > 0 {
		err = errors.New(found.unmountedProblems[0].Reason)
	}
	s.updateHistoryLocked(func(next *directoryHistory) {
		updated := map[string]mount{}
		if err != nil {
			maps.Copy(updated, next.Mounts)
		} else {
			for name, mountPoint := range finder.ListMountPoints(listing) {
				updated[name] = mount{Point: mountPoint}
			}
		}
		maps.Copy(updated, mounts)
		next.Mounts = updated
	})
	return listing, found, err
}

func (s *scanner) publishPresence(found *presence) {
	s.updateView(func(next *view) { next.presence = found })
}

// scanWithStallReport is the agent's scanDirectoryOnce. It sets view.isScanStalled while that has published nothing for scanStallTimeout.
func (s *scanner) scanWithStallReport(ctx context.Context, definitions pairfiles.Definitions, command ownerCommand) (*directoryScan, error) {
	var hasEnded atomic.Bool
	timer := time.AfterFunc(scanStallTimeout, func() { s.updateView(func(next *view) { next.isScanStalled = !hasEnded.Load() }) })
	defer func() {
		if hasEnded.Store(true); !timer.Stop() {
			s.updateView(func(next *view) { next.isScanStalled = false })
		}
	}()
	return s.scanDirectoryOnce(ctx, definitions, s.watcher, func(found *presence) {
		timer.Reset(scanStallTimeout)
		s.updateView(func(next *view) { next.presence, next.isScanStalled = found, false })
	}, command)
}

// trackPairs updates directoryHistory.SeenPairs, and returns by style the set of the outdated pairs: those that another home has lost, or has
// withdrawn and this directory has never lacked.
func (s *scanner) trackPairs(scan *directoryScan, locations map[string]membership.StyleLocations) (outdated map[string]map[uint64]bool) {
	outdated, lost := map[string]map[uint64]bool{}, s.takeLostPairs(locations)
	s.updateHistory(func(next *directoryHistory) {
		previous := next.SeenPairs
		next.SeenPairs = seenPairs{}
		for name, style := range locations {
			next.SeenPairs[name], outdated[name] = map[uint64]bool{}, map[uint64]bool{}
			for id, wasPresent := range previous[name] {
				if style.PathsInUse[id] != nil {
					next.SeenPairs[name][id] = wasPresent && slices.ContainsFunc(style.PathsInUse[id], scan.isUnmounted)
				} else if wasPresent && len(scan.unmountedProblems) > 0 && !scan.hashedPairs[name][id] {
					next.SeenPairs[name][id] = true
				}
			}
		}
		for _, style := range scan.identified {
			for _, pair := range style.Pairs {
				known := locations[style.Name]
				if lost[style.Name][pair.EntryID] || previous[style.Name][pair.EntryID] && known.IsWithdrawn(pair.EntryID, formatPath(pair.Path)) {
					next.SeenPairs[style.Name][pair.EntryID], outdated[style.Name][pair.EntryID] = true, true
				} else if known.PathsInUse[pair.EntryID] != nil {
					next.SeenPairs[style.Name][pair.EntryID] = true
				}
			}
		}
	})
	return outdated
}
