package styles

// This file decides whether the home's data directory is evidence. Each of a studio's two homes has its own, and one may be a missing,
// partial or old copy of the other. A directory counts if it is the one whose scan last changed the studio's pairs, or once it has been
// equal to that scan since the other home was the agent. Until then, the styles are those that the records describe.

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
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// HomeIdentity holds two key fingerprints. They are equal in the home that has joined the consortium, and differ in its standby.
type HomeIdentity struct{ Own, Enrollment []byte }

// directoryRecord names a home by its key.
type directoryRecord struct {
	Home []byte `json:"home"`
	// Digest is the result of computeScanDigest.
	Digest []byte `json:"digest,omitempty"`
}

// directoryTable has the keys of formatKey.
var directoryTable = records.NewTable[directoryRecord]("data-directories")

const (
	// lastChangeKey has the scan that last differed from its predecessor, and verifiedKey the present agent if its directory has equalled that.
	lastChangeKey, verifiedKey = "last-change", "verified"

	copyAdvice = "the styles keep their last pairs and training, and no added or deleted pair is noticed, until this data directory " +
		"equals the other home's last scan, or you run `sketchmix studio style adopt`"
)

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
		if isEvidence = (isVerified && isOwn && slices.Equal(verified.Digest, last.Digest)) || slices.Equal(last.Home, c.Identity.Own); isVerified && !isOwn {
			directoryTable.Delete(batch, c.Identity.formatKey(verifiedKey))
		}
		return errors.Join(lastErr, err)
	})
	return isEvidence, err
}

// computeScanDigest is equal for two copies of a data set, whatever their files' times and whichever of them have been decoded.
func computeScanDigest(identified []pairfiles.IdentifiedStyle) []byte {
	hash := sha256.New()
	for _, style := range identified {
		fmt.Fprintf(hash, "%q %q %d\n", style.Name, style.Lines, style.FileSum)
	}
	return hash.Sum(nil)
}

func (s *scanner) getLastChange() directoryRecord {
	last, _, _ := directoryTable.Get(s.config.Records, s.config.Identity.formatKey(lastChangeKey)) // Open has decoded it.
	return last
}

// recordScan precedes the decisions of a scan, so that no earlier copy of the directory matches a log that has them.
func (s *scanner) recordScan(identified []pairfiles.IdentifiedStyle) {
	if digest := computeScanDigest(identified); !slices.Equal(s.getLastChange().Digest, digest) {
		_ = s.config.Records.Update(func(batch *records.Batch) error { // A full disk must not block a withdrawal, and the store logs it.
			directoryTable.Put(batch, s.config.Identity.formatKey(lastChangeKey), directoryRecord{s.config.Identity.Own, digest})
			return nil
		})
	}
}

// runComparisonLoop returns once the directory counts. It runs beside the scans, because a first reading of a large one is slow.
func (s *scanner) runComparisonLoop(ctx context.Context) {
	for isReported := false; !s.isEvidence.Load(); {
		startTime := time.Now()
		_, identified, err := s.identifyPairs(ctx, s.listDefinitions(), nil)
		if last := s.getLastChange(); err == nil && slices.Equal(last.Digest, computeScanDigest(identified)) && s.acceptDirectory(last) == nil {
			return
		}
		if !isReported && ctx.Err() == nil {
			isReported = true
			s.config.ReportEvent("data_copy_differs", "This home's copy of the pairs is missing or differs from the other home's, so "+copyAdvice+".")
		}
		if clock.Sleep(ctx, min(s.config.MaxScanInterval, max(minScanInterval, scanIntervalFactor*time.Since(startTime)))) != nil {
			return
		}
	}
}

// acceptDirectory lets the directory count until a merge replaces last, as the scan of a cut-off agent does.
func (s *scanner) acceptDirectory(last directoryRecord) error {
	return s.config.Records.Update(func(batch *records.Batch) error {
		directoryTable.Put(batch, s.config.Identity.formatKey(verifiedKey), directoryRecord{s.config.Identity.Own, last.Digest})
		batch.OnCommit(func() {
			s.isEvidence.Store(true)
			s.requestScan()
		})
		return nil
	})
}

// AdoptPairs makes the home's directory count although it differs from the other home's, and returns once a scan has applied it.
func (s *scanner) AdoptPairs(ctx context.Context) error {
	if s.directory != "" && !s.isEvidence.Load() {
		_, identified, err := s.identifyPairs(ctx, s.listDefinitions(), nil)
		if err == nil && !slices.ContainsFunc(identified, func(style pairfiles.IdentifiedStyle) bool { return len(style.Pairs) > 0 }) {
			err = fmt.Errorf("%s has no pair", s.directory)
		}
		if err != nil {
			return apiv1.NewInvalidRequest("the data directory is not adopted: %v", err)
		} else if err := s.acceptDirectory(s.getLastChange()); err != nil {
			return err
		}
	}
	return s.WaitForNewScan(ctx)
}

// buildRecordedSnapshot returns the styles with the pairs of their latest revisions.
func (v *view) buildRecordedSnapshot(directory string) *Snapshot {
	snapshot := &Snapshot{
		Styles: map[string]StyleSnapshot{}, assignments: map[string]assignment{},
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
