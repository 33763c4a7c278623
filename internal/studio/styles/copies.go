package styles

// This file decides whether the home's data directory is evidence. Each of a studio's two homes has its own, and one may be a missing,
// partial or old copy of the other. A directory counts if it is the one whose scan last changed the studio's pairs, or once it has been
// equal to that scan, which a standby checks while it follows. Until then, the styles are those that the records describe.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// HomeIdentity tells a studio's homes apart.
type HomeIdentity struct {
	// Own and Enrollment are key fingerprints. They are equal in the home that has joined the consortium, and differ in its standby.
	Own, Enrollment []byte
	// IsRestoredCopy is set if a restore has created the home, which has the key of its original.
	IsRestoredCopy bool
}

// directoryRecord names a home by its key.
type directoryRecord struct {
	Home []byte `json:"home"`
	// Digest and ByteDigest are the results of computeScanDigests. An earlier release has stored only the first.
	Digest     []byte `json:"digest,omitempty"`
	ByteDigest []byte `json:"byte_digest,omitempty"`
}

// directoryTable has the keys of formatKey.
var directoryTable = records.NewTable[directoryRecord]("data-directories")

const (
	// lastChangeKey has the scan that last differed from its predecessor, and verifiedKey the present agent if its directory has equalled that.
	lastChangeKey, verifiedKey = "last-change", "verified"

	copyAdvice = "the styles keep their last pairs and training, and no added or changed pair is trained, until this data directory " +
		"equals the other home's last scan, or you run `sketchmix studio style adopt`"
)

// maxComparisonInterval keeps two failed comparisons, after which a deposit ends, within 30 s.
const maxComparisonInterval = 10 * time.Second

var errUnverifiedCopy = errors.New("this home has taken over, and " + copyAdvice)

// formatKey depends on the enrollment, because after a join the home's directory is the only one.
func (h HomeIdentity) formatKey(name string) string {
	return fmt.Sprintf("%.8x/%s", h.Enrollment, name)
}

// openDirectory reports whether the home's directory counts. It ends the verification of the other home's.
func (c *Config) openDirectory() (isEvidence bool, err error) {
	err = c.Records.Update(func(batch *records.Batch) error {
		last, hasChanged, lastErr := directoryTable.Get(batch, c.Identity.formatKey(lastChangeKey))
		verified, isVerified, err := directoryTable.Get(batch, c.Identity.formatKey(verifiedKey))
		if !hasChanged {
			last.Home = c.Identity.Enrollment
		}
		isOwn := slices.Equal(verified.Home, c.Identity.Own)
		isSameScan := slices.Equal(verified.Digest, last.Digest) && slices.Equal(verified.ByteDigest, last.ByteDigest)
		if isEvidence = (isVerified && isOwn && isSameScan) || slices.Equal(last.Home, c.Identity.Own); isVerified && !isOwn {
			directoryTable.Delete(batch, c.Identity.formatKey(verifiedKey))
		}
		return errors.Join(lastErr, err)
	})
	return isEvidence, err
}

// computeScanDigests returns hashes of the files' middles and of all their bytes. Each is equal for two copies of a data set, whatever
// their files' times and whichever of them have been decoded.
func computeScanDigests(identified []pairfiles.IdentifiedStyle) (digest, byteDigest []byte) {
	hash, byteHash := sha256.New(), sha256.New()
	for _, style := range identified {
		fmt.Fprintf(hash, "%q %q %d\n", style.Name, style.Lines, style.FileSum)
		fmt.Fprintf(byteHash, "%q %d\n", style.Name, style.ByteSum)
	}
	return hash.Sum(nil), byteHash.Sum(nil)
}

// getLastChangeVersion returns 0 if no scan is recorded. Unlike a digest, a version does not recur when a change is reverted.
func (s *scanner) getLastChangeVersion() uint64 {
	return records.FindRecord(s.config.Records, directoryTable.GetName(), s.config.Identity.formatKey(lastChangeKey)).Version
}

func (s *scanner) getLastChange() directoryRecord {
	last, _, _ := directoryTable.Get(s.config.Records, s.config.Identity.formatKey(lastChangeKey)) // Open has decoded it.
	return last
}

// recordScan precedes the decisions of a scan, so that no earlier copy of the directory matches a log that has them.
func (s *scanner) recordScan(identified []pairfiles.IdentifiedStyle) {
	digest, byteDigest := computeScanDigests(identified)
	if last := s.getLastChange(); !slices.Equal(last.Digest, digest) || !slices.Equal(last.ByteDigest, byteDigest) {
		_ = s.config.Records.Update(func(batch *records.Batch) error { // A full disk must not block a withdrawal, and the store logs it.
			batch.UseReserve()
			directoryTable.Put(batch, s.config.Identity.formatKey(lastChangeKey), directoryRecord{s.config.Identity.Own, digest, byteDigest})
			return nil
		})
	}
}

// compareDirectory tracks the directory, and reports whether it is mounted and has equalled last, which is the last change.
func (s *scanner) compareDirectory(ctx context.Context, state *membership.State, publish func(*presence)) (last directoryRecord, hasEqualled bool) {
	version, last := s.getLastChangeVersion(), s.getLastChange()
	found, err := s.scanDirectory(ctx, state.ListDefinitions(), nil, publish)
	if err != nil {
		return last, false
	}
	locations := state.ListLocations()
	if s.trackPairs(found, locations); s.config.Decisions != nil { // A standby only reads the records.
		s.recordLostPairs(ctx, found, locations)
	}
	digest, byteDigest := computeScanDigests(found.identified)
	isEqual := slices.Equal(last.Digest, digest) && (slices.Equal(last.ByteDigest, byteDigest) || (last.ByteDigest == nil && s.hasLatestPairs(found)))
	s.updateHistory(func(next *directoryHistory) {
		if isEqual {
			next.EqualVersion = version
		}
		hasEqualled = isEqual || (version != 0 && next.EqualVersion == version && len(found.unmountedProblems) == 0)
	})
	return last, hasEqualled
}

// hasLatestPairs reports whether the directory has every byte of each latest revision, for a record without a ByteDigest.
func (s *scanner) hasLatestPairs(found *directoryScan) bool {
	histories, err := readHistories(s.config.Records)
	for name, content := range histories {
		for id := range content.listLatestPairs() {
			if len(found.hashedPairs[name]) > 0 && !found.hashedPairs[name][id] {
				return false
			}
		}
	}
	return err == nil
}

// runComparisonLoop returns once the directory counts. It runs beside the scans, because a first reading of a large one is slow.
func (s *scanner) runComparisonLoop(ctx context.Context) {
	for !s.isEvidence.Load() {
		startTime := time.Now()
		if last, hasEqualled := s.compareDirectory(ctx, s.config.Decisions.GetPolicy().Membership, s.publishPresence); hasEqualled && s.acceptDirectory(last) == nil {
			return
		}
		if ctx.Err() == nil && !s.hasFailedComparison.Swap(true) {
			s.requestScan()
			s.config.ReportEvent("data_copy_differs", "This home's copy of the pairs is missing or differs from the other home's, so "+copyAdvice+".")
		}
		if clock.Sleep(ctx, min(maxComparisonInterval, s.config.computeScanInterval(time.Since(startTime)))) != nil {
			return
		}
	}
}

// acceptDirectory lets the directory count until a merge replaces last, as the scan of a cut-off agent does.
func (s *scanner) acceptDirectory(last directoryRecord) error {
	return s.config.Records.Update(func(batch *records.Batch) error {
		directoryTable.Put(batch, s.config.Identity.formatKey(verifiedKey), directoryRecord{s.config.Identity.Own, last.Digest, last.ByteDigest})
		batch.OnCommit(func() {
			s.isEvidence.Store(true)
			s.requestScan()
		})
		return nil
	})
}

// AdoptPairs makes the home's directory count although it differs from the other home's, with the pairs that the other has withdrawn.
// It returns once a scan has applied it.
func (s *scanner) AdoptPairs(ctx context.Context) error {
	if s.directory != "" && !s.isEvidence.Load() {
		found, err := s.scanDirectory(ctx, s.listDefinitions(), nil, s.publishPresence)
		if err == nil && !slices.ContainsFunc(found.identified, func(style pairfiles.IdentifiedStyle) bool { return len(style.Pairs) > 0 }) {
			err = fmt.Errorf("%s has no pair", s.directory)
		}
		if err != nil {
			return apiv1.NewInvalidRequest("the data directory is not adopted: %v", err)
		} else if err := s.acceptDirectory(s.getLastChange()); err != nil {
			return err
		}
	}
	if s.directory != "" {
		s.decisionMutex.Lock()
		s.updateHistory(func(next *directoryHistory) { next.SeenPairs = nil })
		s.updateLostPairs(nil, func(lostPair) bool { return true })
		s.decisionMutex.Unlock()
	}
	return s.WaitForNewScan(ctx)
}

// keepVanishedStyles marks the pairs of each style that has lost all of them as unreadable, unless the home's lease is confirmed. A
// replaced agent may have resumed without its share, and its records would merge into the successor's. A restored copy may run only
// to recover a deleted item, on a machine that has never had the pairs.
func (s *scanner) keepVanishedStyles(ctx context.Context, found *directoryScan, locations map[string]membership.StyleLocations) (isLeaseUnconfirmed bool) {
	var vanishedPaths []string
	for name, style := range locations {
		if slices.ContainsFunc(found.identified, func(other pairfiles.IdentifiedStyle) bool {
			return formatPath(other.Name) == name && len(other.Pairs) > 0
		}) {
			continue
		}
		for _, photoPaths := range style.PathsInUse {
			vanishedPaths = append(vanishedPaths, photoPaths...)
		}
	}
	reason := "it is missing, and the other home may have taken over"
	if vanishedPaths = slices.DeleteFunc(vanishedPaths, found.isUnmounted); len(vanishedPaths) == 0 {
		return false
	} else if s.config.Identity.IsRestoredCopy && !found.hasHadPair() {
		reason = "it is missing, and has not been copied to the data directory of this restored home"
	} else if s.config.Decisions.ConfirmLease(ctx) == nil {
		return false
	}
	for _, photoPath := range vanishedPaths {
		found.listing.UnreadablePaths[photoPath] = pairfiles.Problem{Path: photoPath, Reason: reason}
	}
	return true
}

// hasHadPair reports whether the directory has a pair, or has had one that a style still uses.
func (d *directoryScan) hasHadPair() bool {
	for _, seen := range d.seenPairs {
		if len(seen) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(d.identified, func(style pairfiles.IdentifiedStyle) bool { return len(style.Pairs) > 0 })
}

// omitPairs returns the styles without the outdated pairs, and adds those to the listing's problems.
func (d *directoryScan) omitPairs(outdated map[string]map[uint64]bool) []pairfiles.IdentifiedStyle {
	styles := slices.Clone(d.identified)
	for index, style := range styles {
		if len(outdated[style.Name]) == 0 {
			continue
		}
		styles[index].Pairs = slices.DeleteFunc(slices.Clone(style.Pairs), func(pair pairfiles.IdentifiedPair) bool {
			if outdated[style.Name][pair.EntryID] {
				d.listing.Problems = append(d.listing.Problems, pairfiles.Problem{Path: pair.Path, Reason: "the pair was deleted or edited in the " +
					"other home's copy, so it is not used; update this copy, or run `sketchmix studio style adopt` to use it again"})
			}
			return outdated[style.Name][pair.EntryID]
		})
	}
	return styles
}

// buildRecordedSnapshot returns the styles with the pairs of their latest revisions.
func (v *view) buildRecordedSnapshot(directory string, awaitsComparison bool) *Snapshot {
	snapshot := &Snapshot{
		Styles: map[string]StyleSnapshot{}, assignments: map[string]assignment{}, awaitsComparison: awaitsComparison,
		Problems: []pairfiles.Problem{{Path: directory, Reason: errUnverifiedCopy.Error()}},
	}
	state := v.config.Decisions.GetPolicy().Membership
	for name, target := range v.styles {
		if target.historyPairCount == 0 || state.IsEmptied(name) {
			continue
		}
		recorded := &recordedStyle{name: name, imageSize: target.imageSize, decisions: v.config.Decisions}
		contentIDs, pathsByID := map[uint64]uint64{}, target.history.listLatestPairs()
		for _, step := range target.history.changes {
			maps.Copy(contentIDs, step.ContentIDs)
		}
		for id, paths := range pathsByID {
			for _, photoPath := range paths {
				recorded.entries = append(recorded.entries, pairfiles.Entry{ID: id, Path: photoPath, ContentID: contentIDs[id]})
			}
		}
		slices.SortStableFunc(recorded.entries, func(first, second pairfiles.Entry) int {
			return cmp.Or(cmp.Compare(first.ID, second.ID), slices.Index(pathsByID[first.ID], first.Path)-slices.Index(pathsByID[first.ID], second.Path))
		})
		snapshot.Styles[name] = recorded
		snapshot.assignments[name] = assignment{selection: selection{sparePairCount: max(0, len(state.ListContentIDsInUse(name))-len(pathsByID))}}
	}
	return snapshot
}

// awaitsComparison reports whether it is still unknown if the home's directory counts.
func (v *view) awaitsComparison() bool { return v.snapshot != nil && v.snapshot.awaitsComparison }

// awaitsFiles reports whether the style's revision has no files to train from, and may get them without the owner.
func (v *view) awaitsFiles(target *style) bool {
	return target.revision.getRecordedStyle() != nil && (v.awaitsComparison() || v.awaitsImport(target.name))
}

// recordedStyle implements StyleSnapshot without any file.
type recordedStyle struct {
	name      string
	imageSize int
	entries   []pairfiles.Entry
	decisions *decisions.Log
}

// isAssigned is false if the log has withdrawn one of the pairs, as the other home may have done just before it stopped.
func (r *recordedStyle) isAssigned() bool {
	isInUse := r.decisions.GetPolicy().Membership.ListContentIDsInUse(r.name)
	return !slices.ContainsFunc(r.entries, func(entry pairfiles.Entry) bool { return !isInUse[entry.ContentID] && !isInUse[entry.ID] })
}

func (r *recordedStyle) GetPairCount() int { return len(r.entries) }

func (r *recordedStyle) GetFingerprint() string { return fmt.Sprint("recorded ", r.isAssigned()) }

func (r *recordedStyle) ContainsIndex(*pairfiles.Index) bool { return r.isAssigned() }

func (r *recordedStyle) SelectImageSize([]int) int { return r.imageSize }

func (r *recordedStyle) Import(context.Context, pairfiles.LoadOptions) (*pairfiles.Index, error) {
	if !r.isAssigned() {
		return nil, fmt.Errorf("the style has lost a pair and must be trained again, but %w", errUnverifiedCopy)
	}
	return &pairfiles.Index{Entries: r.entries, DistinctSketchCount: len(slices.Compact(pairfiles.ListIDs(r.entries)))}, nil
}

func (r *recordedStyle) ReadPairs(context.Context, []pairfiles.Entry, pairfiles.LoadOptions) (*dataset.Pairs, []pairfiles.Entry, error) {
	return nil, nil, fmt.Errorf("the style's pairs are needed, but %w", errUnverifiedCopy)
}

// getRecordedStyle returns nil unless r, which may be nil, was made without files.
func (r *revision) getRecordedStyle() *recordedStyle {
	if r == nil {
		return nil
	}
	recorded, _ := r.snapshot.(*recordedStyle)
	return recorded
}
