package styles

// This file connects a scan of the data directory with package membership and the decision log.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

var errDecisionsChanged = errors.New("the owner's decisions have changed during the scan")

// assignment describes the pairs of one style that a scan could not assign. It is immutable.
type assignment struct {
	// listed has all of the style's files.
	listed *dataset.Style
	// isInvalid marks the pairs of a definition that gives no style. They are decoded, but not imported.
	isInvalid bool
	// pendingPairCount is the number of pairs that wait or cannot be read.
	pendingPairCount                                   int
	hasUndecodedFile, hasUndecodedSketch, hasReadError bool
	// undecodedPaths is the set of the photo paths of the pairs with a new or changed file. Another time alone is no change.
	undecodedPaths map[string]bool
	// awaitsOtherStyle is set while new pairs wait for the decoding of a less widely shared style.
	awaitsOtherStyle bool
	// admissionErr is set if the style uses pairs whose admission is not committed. It does so only while it has no others, so
	// that the studio's own mixes need no coordinator. Nothing that is learned from it may be uploaded then.
	admissionErr error
	// holds is as in Status.
	holds []dataset.Problem
}

// ownerCommand is the zero value for a periodic scan.
type ownerCommand struct {
	membership.Command
	author, summary string
}

// listDefinitions returns the definitions of the latest scan, which stay in force if their files are deleted.
func (s *scanner) listDefinitions() dataset.Definitions {
	return s.config.Decisions.GetPolicy().Membership.ListDefinitions()
}

// assignPairs scans the data directory, records the styles of its pairs, and returns those that the styles may use. It requires
// decisionMutex.
func (s *scanner) assignPairs(ctx context.Context, definitions dataset.Definitions, command ownerCommand) (*Snapshot, error) {
	listing, err := dataset.ScanWithDefinitions(ctx, s.directory, definitions, s.watcher)
	if err == nil {
		err = s.declareSides(listing)
	}
	if err != nil {
		return nil, err
	}
	identified, err := listing.IdentifyPairs(ctx, s.fingerprints, time.Now().Add(-s.config.MaxScanInterval))
	if err != nil {
		return nil, err
	}
	base := s.config.Decisions.GetPolicy()
	scan := buildScan(listing, identified)
	scan.Sharing, scan.Command = base.Sharing, command.Command
	decision := membership.Decide(base.Membership, scan)
	restriction := &policypb.Record{
		Author: command.author, Summary: cmp.Or(command.summary, summarizeRestriction(decision)), Membership: decision.Restriction,
		Sharing: policy.ListStyleSharing(nil, decision.WithdrawnStyles...), WithdrawnStyles: decision.ReducedStyles,
	}
	for _, name := range decision.WithdrawnStyles {
		if !policy.IsPrivate(base.Sharing, name) && command.summary == "" {
			s.config.Logger.Warn("a style has none of its earlier pairs, so it is private until it is shared again", "style", name)
		}
		if err := s.config.OnStyleEnded(name); err != nil {
			return nil, err
		}
	}
	if decision.Restriction != nil {
		if err := s.config.Decisions.Restrict(restriction); err != nil {
			return nil, err
		}
	}
	snapshot := &Snapshot{
		Styles: map[string]StyleSnapshot{}, Problems: listing.Problems, listing: listing,
		assignments: map[string]assignment{}, unreadablePaths: listing.UnreadablePaths,
	}
	for index, style := range identified {
		var admissionErr error
		if change := decision.Widenings[style.Name]; change != nil {
			admissionErr = s.commitAdmission(ctx, base, restriction, &policypb.Record{
				Kind: policypb.Kind_KIND_WIDENING, Author: command.author, Membership: change,
				Summary: "added " + formatPairCount(countOutcomes(decision.Verdicts[style.Name], membership.Admitted)) + " to " + policy.DescribeStyle(style.Name),
			})
		}
		report := styleReport{&scan.Styles[index], decision.Verdicts[style.Name], s.config.Decisions.GetPolicy().Membership, admissionErr}
		report.reportEvents(s.config.ReportEvent)
		snapshot.Styles[style.Name], snapshot.assignments[style.Name] = style.Style, applyVerdicts(style, report)
		snapshot.reports = append(snapshot.reports, report)
	}
	snapshot.membership = s.config.Decisions.GetPolicy().Membership
	return snapshot, nil
}

// commitAdmission commits widening unless the consent differs from that of base after restriction, for which it was decided.
func (s *scanner) commitAdmission(ctx context.Context, base *policy.Policy, restriction, widening *policypb.Record) error {
	decided := s.config.Decisions.GetPolicy()
	if !decided.IsSynchronized {
		return policy.ErrOffline
	} else if !decided.IsCurrent() {
		if _, err := decided.CheckWidening(widening); errors.Is(err, policy.ErrStale) {
			return err
		}
	}
	return s.config.Decisions.Widen(ctx, func(current *policy.Policy) (*policypb.Record, error) {
		if !proto.Equal(current.Sharing, policy.ApplySharing(base.Sharing, restriction)) {
			s.requestScan()
			return nil, errDecisionsChanged
		}
		return widening, nil
	})
}

func buildScan(listing *dataset.Listing, identified []dataset.IdentifiedStyle) *membership.Scan {
	scan := &membership.Scan{Time: time.Now(), UnreadablePaths: map[string]bool{}}
	for name := range maps.Keys(listing.UnreadablePaths) {
		scan.UnreadablePaths[formatPath(name)] = true
	}
	for _, source := range identified {
		style := membership.Style{
			Name: formatPath(source.Name), IsDefinition: source.IsDefinition, Lines: source.Lines, IsConflict: source.Name == dataset.ConflictStyle,
			HasUnmatchedLine: source.HasUnmatchedLine, UnmatchedInnerStyles: source.UnmatchedInnerStyles,
			UnreadableDirectory: formatPath(source.UnreadableDirectory), Pairs: convertPairs(source.Pairs),
		}
		scan.Styles = append(scan.Styles, style)
	}
	return scan
}

func convertPairs(identified []dataset.IdentifiedPair) []membership.Pair {
	pairs := make([]membership.Pair, len(identified))
	for index, pair := range identified {
		pairs[index] = membership.Pair{
			Path: formatPath(pair.Path), ContentID: pair.ContentID, ImportID: pair.EntryID, SketchDigest: pair.SketchDigest, PhotoDigest: pair.PhotoDigest,
			Signature: pair.Signature, Candidates: convertPairs(pair.Candidates), IsPending: pair.IsUndecoded, IsUnreadable: pair.HasReadError,
		}
	}
	return pairs
}

// formatPath makes a path valid UTF-8, which the log and the local API require.
func formatPath(name string) string { return strings.ToValidUTF8(name, "?") }

// applyVerdicts removes from the style the pairs that it may not use.
func applyVerdicts(style dataset.IdentifiedStyle, report styleReport) assignment {
	result := assignment{listed: style.Style, isInvalid: style.IsInvalid, holds: report.describeHolds(), undecodedPaths: map[string]bool{}}
	if countOutcomes(report.verdicts, membership.Assigned) == 0 {
		result.admissionErr = report.admissionErr
	}
	isUsed := make(map[string]bool, len(style.Pairs))
	listDecodedContent := sync.OnceValue(report.state.ListDecodedContent)
	for index, pair := range style.Pairs {
		verdict := report.verdicts[index]
		isUsed[pair.Path] = !pair.HasFailed &&
			(verdict.Outcome == membership.Assigned || (verdict.Outcome == membership.Admitted && errors.Is(result.admissionErr, report.admissionErr)))
		if !isUsed[pair.Path] && verdict.Outcome != membership.Held {
			result.pendingPairCount++
		}
		result.hasReadError = result.hasReadError || pair.HasReadError || verdict.Reason == membershippb.Reason_REASON_UNREADABLE_STYLE
		result.hasUndecodedFile = result.hasUndecodedFile || pair.IsUndecoded
		if pair.IsUndecoded && !listDecodedContent()[pair.ContentID] {
			result.undecodedPaths[pair.Path] = true
		}
		result.hasUndecodedSketch = result.hasUndecodedSketch || (pair.IsUndecoded && pair.SketchDigest == "")
	}
	result.awaitsOtherStyle = slices.ContainsFunc(report.verdicts, func(verdict membership.Verdict) bool {
		return verdict.Reason == membershippb.Reason_REASON_UNDECODED_STYLE
	})
	style.SelectPairs(func(photoPath string) bool { return isUsed[photoPath] })
	return result
}
