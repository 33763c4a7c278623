package styles

// This file connects a scan of the data directory with package membership and the decision log.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

var errDecisionsChanged = errors.New("the owner's decisions have changed during the scan")

// assignment describes the pairs of one style that a scan could not assign. It is immutable.
type assignment struct {
	// listed has all of the style's files.
	listed *pairfiles.Style
	// isInvalid marks the pairs of a definition that gives no style. They are decoded, but not imported.
	isInvalid    bool
	hasReadError bool
	// unknownSketchCount is the number of sketches that have never been decoded. hasUnknownHeldSketch is set if such a one is held.
	unknownSketchCount   int
	hasUnknownHeldSketch bool
	// contentSum is the sum of the pairs' entry IDs.
	contentSum uint64
	// digestSum is that of pairfiles.IdentifiedStyle plus excludedIDSum, because a release or an admission changes no file.
	digestSum uint64
	// outdatedRevision is the history's latest revision at the scan if the next import will give another, and otherwise 0.
	outdatedRevision uint64
	// selection was made with sampleLimit.
	selection
	sampleLimit int
	// admissionErr is set if the style uses pairs whose admission is not committed. It does so only while it has no others, so
	// that the studio's own mixes need no coordinator. Nothing that is learned from it may be uploaded then.
	admissionErr error
	// holds is as in Status.
	holds []pairfiles.Problem
}

// ownerCommand is the zero value for a periodic scan.
type ownerCommand struct {
	membership.Command
	// summary is empty unless the scan applies a command.
	author, summary string
	// allowsPartialScan lets the files that await a long hashing count as unreadable, so that they delay no restriction.
	allowsPartialScan bool
}

// listDefinitions returns the definitions of the latest scan, which stay in force if their files are deleted.
func (s *scanner) listDefinitions() pairfiles.Definitions {
	return s.config.Decisions.GetPolicy().Membership.ListDefinitions()
}

// assignPairsLocked scans the data directory, records the styles of its pairs, and returns those that the styles may use. It requires
// decisionMutex.
func (s *scanner) assignPairsLocked(ctx context.Context, definitions pairfiles.Definitions, command ownerCommand) (*Snapshot, error) {
	if !s.isEvidence.Load() {
		return nil, errUnverifiedCopy
	}
	found, err := s.scanWithStallReport(ctx, definitions, command)
	if err != nil {
		return nil, err
	}
	s.reportAdmissions()
	base := s.config.Decisions.GetPolicy()
	locations := base.Membership.ListLocations()
	isLeaseUnconfirmed := s.keepVanishedStyles(ctx, found, locations)
	listing, identified := found.listing, found.omitPairs(s.trackPairs(found, locations))
	scan := buildScan(listing, identified)
	scan.Sharing, scan.OnlineOnlyStyles, scan.Command = base.Sharing, base.ListOnlineOnlyStyles(), command.Command
	scan.IsPartial = found.isPartial
	for index, style := range identified {
		s.measureNewStyle(style.Name, style.Style)
		current := s.getView()
		scan.Styles[index].SamplePairCount = current.getSampleLimit(current.findStyle(style.Name))
	}
	decision := membership.Decide(base.Membership, scan)
	if absences, isComplete := decision.SelectAbsences(); !isComplete {
		if err := s.config.Decisions.ConfirmLease(ctx); err != nil {
			return nil, cmp.Or(s.recordAbsences(absences, decision), fmt.Errorf("the changes of the data directory wait, because %w", err))
		}
	}
	if !isLeaseUnconfirmed && (len(found.unmountedProblems) == 0 || decision.Restriction != nil || len(decision.Widenings) > 0) {
		s.recordScan(found.identified)
	}
	restriction := &policypb.Record{
		Author: command.author, Summary: cmp.Or(command.summary, summarizeRestriction(decision)), Membership: decision.Restriction,
		Sharing: policy.ListStyleSharing(nil, decision.WithdrawnStyles...), WithdrawnStyles: s.getView().listWithdrawnStyles(decision, base.IsCurrent()),
	}
	for _, name := range decision.WithdrawnStyles {
		if !policy.IsPrivate(base.Sharing, name) && command.summary == "" {
			s.config.Logger.Warn("a style has none of its earlier pairs, so it is private until it is shared again", "style", name)
		}
		if err := s.config.OnStyleEnded(name); err != nil {
			return nil, err
		}
	}
	s.reportRestrictionEvents(scan, decision, base.Membership)
	getScanDigest := sync.OnceValue(scan.ComputeDigest)
	identifyRecord := func(record *policypb.Record) *policypb.Record {
		if record.ScanDigest = getScanDigest(); command.summary == "" {
			record.Id = s.config.Decisions.GenerateScanID(record.GetScanDigest())
			s.config.Decisions.AddScanConditions(record, scan)
		}
		return record
	}
	if decision.Restriction != nil {
		if err := s.config.Decisions.Restrict(identifyRecord(restriction)); err != nil {
			return nil, err
		}
	}
	var skipErr error
	if !s.config.Decisions.GetPolicy().IsCurrent() {
		skipErr = s.config.Decisions.SkipRepeatedScans(getScanDigest())
	}
	if err := errors.Join(skipErr, s.config.Decisions.ObserveScan(scan)); err != nil {
		s.config.Logger.Warn("cannot store that this home has repeated another home's scan", "error", err)
	}
	snapshot := &Snapshot{
		Styles: map[string]StyleSnapshot{}, Problems: listing.Problems, listing: listing,
		assignments: map[string]assignment{}, unreadablePaths: listing.UnreadablePaths, isPartial: found.isPartial,
	}
	s.storeImportedSums()
	listDecodedContent := sync.OnceValue(s.config.Decisions.GetPolicy().Membership.ListDecodedContent)
	for index, style := range identified {
		var admissionErr error
		if change := decision.Widenings[style.Name]; change != nil {
			admitted := styleReport{&scan.Styles[index], decision.Verdicts[style.Name], s.config.Decisions.GetPolicy().Membership, nil}
			admissionErr = s.commitAdmission(ctx, base, admitted, restriction, identifyRecord(&policypb.Record{
				Kind: policypb.Kind_KIND_WIDENING, Author: command.author, Membership: change,
				Summary: "added " + formatPairCount(countOutcomes(decision.Verdicts[style.Name], membership.Admitted)) + " to " + policy.DescribeStyle(style.Name),
			}))
			s.reportAdmissions()
		}
		report := styleReport{&scan.Styles[index], decision.Verdicts[style.Name], s.config.Decisions.GetPolicy().Membership, admissionErr}
		assigned := s.applyVerdicts(style, report, decision, listDecodedContent)
		assigned.outdatedRevision = s.findOutdatedRevision(style, report.verdicts, assigned, listing.UnreadablePaths)
		snapshot.Styles[style.Name], snapshot.assignments[style.Name] = style.Style, assigned
		snapshot.reports = append(snapshot.reports, report)
	}
	if snapshot.membership = s.config.Decisions.GetPolicy().Membership; snapshot.membership != base.Membership {
		s.trackPairs(found, snapshot.membership.ListLocations())
	}
	return snapshot, nil
}

// recordAbsences is all that a scan records without a confirmed lease. The successor may have decided on the other changes, and a hold or
// a withdrawal from this home's outdated log would merge after that decision.
func (s *scanner) recordAbsences(absences *membershippb.Change, decision *membership.Decision) error {
	if len(absences.GetAssignments()) == 0 {
		return nil
	}
	names := slices.DeleteFunc(s.getView().listWithdrawnStyles(decision, false), func(name string) bool {
		return slices.Contains(decision.WithdrawnStyles, name)
	})
	return s.config.Decisions.Restrict(&policypb.Record{Membership: absences, WithdrawnStyles: names})
}

// commitAdmission commits widening unless the consent differs from that of base after restriction, for which it was decided.
func (s *scanner) commitAdmission(ctx context.Context, base *policy.Policy, admitted styleReport, restriction, widening *policypb.Record) error {
	decided := s.config.Decisions.GetPolicy()
	if !decided.IsSynchronized {
		return policy.ErrOffline
	} else if !decided.IsCurrent() {
		if _, err := decided.CheckWidening(widening); errors.Is(err, policy.ErrStale) {
			return err
		}
	}
	return s.config.Decisions.Widen(ctx, func(current *policy.Policy) (*policypb.Record, error) {
		hasOtherOfflineUse := func(name string) bool { return current.GetOfflineUse(name) != base.GetOfflineUse(name) }
		if !proto.Equal(current.Sharing, policy.ApplySharing(base.Sharing, restriction)) ||
			slices.ContainsFunc(policy.ListStyleNames(current.Sharing), hasOtherOfflineUse) {
			s.requestScan()
			return nil, errDecisionsChanged
		}
		s.storePendingAdmission(admitted)
		return widening, nil
	})
}

func buildScan(listing *pairfiles.Listing, identified []pairfiles.IdentifiedStyle) *membership.Scan {
	scan := &membership.Scan{Time: time.Now(), UnreadablePaths: map[string]bool{}}
	for name := range maps.Keys(listing.UnreadablePaths) {
		scan.UnreadablePaths[dataset.FoldName(formatPath(name))] = true
	}
	for _, source := range identified {
		style := membership.Style{
			Name: formatPath(source.Name), IsDefinition: source.IsDefinition, Lines: source.Lines, IsConflict: source.Name == pairfiles.ConflictStyle,
			HasUnmatchedLine: source.HasUnmatchedLine, UnmatchedInnerStyles: source.UnmatchedInnerStyles,
			UnreadableDirectory: formatPath(source.UnreadableDirectory), Pairs: convertPairs(source.Pairs),
		}
		scan.Styles = append(scan.Styles, style)
	}
	return scan
}

func convertPairs(identified []pairfiles.IdentifiedPair) []membership.Pair {
	pairs := make([]membership.Pair, len(identified))
	for index, pair := range identified {
		pairs[index] = membership.Pair{
			Path: formatPath(pair.Path), ContentID: pair.EntryID, FormerIDs: [...]uint64{pair.ContentID, pair.SwappedEntryID},
			SketchDigest: pair.SketchDigest, PhotoDigest: pair.PhotoDigest,
			Signature: pair.Signature, Candidates: convertPairs(pair.Candidates), IsPending: len(pair.PendingFiles) > 0, IsUnreadable: pair.HasReadError,
		}
	}
	return pairs
}

// formatPath makes a path valid UTF-8, which the log and the local API require.
func formatPath(name string) string { return strings.ToValidUTF8(name, "?") }

// listWithdrawnStyles returns the shared styles that have lost a pair from which they may have learned. A stale home does not know the
// revisions of a later one.
func (v *view) listWithdrawnStyles(decision *membership.Decision, isCurrent bool) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(decision.LostContentIDs)) {
		if !isCurrent || v.findStyle(name).mayHaveLearned(decision.LostContentIDs[name]) {
			names = append(names, name)
		}
	}
	return names
}

// applyVerdicts removes from the style the pairs that it may not use, and those that no training reads.
func (s *scanner) applyVerdicts(
	style pairfiles.IdentifiedStyle, report styleReport, decision *membership.Decision, listDecodedContent func() map[uint64]bool,
) assignment {
	sampleLimit := report.style.SamplePairCount
	result := assignment{
		listed: style.Style, isInvalid: style.IsInvalid, holds: report.describeHolds(), sampleLimit: sampleLimit,
	}
	if countOutcomes(report.verdicts, membership.Assigned) == 0 {
		result.admissionErr = report.admissionErr
	}
	current, isUsed := s.getView(), make([]bool, len(style.Pairs))
	previous := current.findStyle(style.Name)
	for index, pair := range style.Pairs {
		verdict := report.verdicts[index]
		isUsed[index] = !pair.HasFailed &&
			(verdict.Outcome == membership.Assigned || (verdict.Outcome == membership.Admitted && errors.Is(result.admissionErr, report.admissionErr)))
		result.contentSum += pair.EntryID
		result.hasReadError = result.hasReadError || pair.HasReadError || verdict.Reason == membershippb.Reason_REASON_UNREADABLE_STYLE
		if len(pair.PendingFiles) == 0 || listDecodedContent()[pair.EntryID] {
			continue
		}
		if pair.SketchDigest == "" && !pair.HasFailed {
			result.unknownSketchCount++
			result.hasUnknownHeldSketch = result.hasUnknownHeldSketch || verdict.Outcome == membership.Held
		}
	}
	var roles []pairfiles.PairRole
	result.selection, roles = sampler{
		style: style, verdicts: report.verdicts, isUsed: isUsed, limit: sampleLimit, hasOtherStyle: len(decision.Verdicts) > 1,
		isRestricted: s.config.Decisions.GetPolicy().GetConsent(style.Name).IsRestricted(), hasRestrictedSketch: decision.HasRestrictedSketch,
		mayHaveBeenRead: func(pair *pairfiles.IdentifiedPair) bool {
			// An import of the previous scan's pairs may be running.
			return previous.selectedContentIDs[pair.ContentID] ||
				current.hasReadPair(func(read *pairIndex) bool {
					return read.contentIDs[pair.ContentID] || read.unidentifiedPaths[pair.Path]
				})
		},
	}.selectPairs()
	result.digestSum = style.DigestSum + result.excludedIDSum
	style.SelectPairs(roles, func(id uint64) bool {
		return s.getView().hasReadPair(func(read *pairIndex) bool { return read.ids[id] })
	})
	return result
}
