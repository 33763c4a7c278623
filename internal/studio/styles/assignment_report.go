package styles

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/shell"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// The values of StudioEvent.kind.
const (
	eventPairsShared  = "pairs_shared"
	eventPairsHeld    = "pairs_held"
	eventPairsDelayed = "pairs_delayed"
	eventPairsCopied  = "shared_pairs_copied"
)

// styleReport explains the verdicts on one style's pairs to the owner.
type styleReport struct {
	style    *membership.Style
	verdicts []membership.Verdict
	state    *membership.State
	// admissionErr is why the style's admissions are not committed, or nil.
	admissionErr error
}

// verdictGroup holds the pairs at or in path that have equal verdicts. The verdict's RelatedPath is that of the first.
type verdictGroup struct {
	membership.Verdict
	path      string
	pairCount int
	// hasOtherPairs is set if a release of path would also cover pairs outside the group.
	hasOtherPairs bool
}

// groupVerdicts groups the selected pairs by directory, except in a directory for which isListedSingly is true.
func (r styleReport) groupVerdicts(isSelected func(membership.Verdict) bool, isListedSingly func(directory string) bool) []*verdictGroup {
	groups := map[verdictGroup]*verdictGroup{}
	for index, verdict := range r.verdicts {
		if !isSelected(verdict) {
			continue
		}
		key := verdictGroup{Verdict: verdict, path: r.style.Pairs[index].Path}
		if key.RelatedPath, key.IsNew = "", false; verdict.Outcome != membership.Held || !isListedSingly(path.Dir(key.path)) {
			key.path = path.Dir(key.path)
		}
		if groups[key] == nil {
			groups[key] = &verdictGroup{Verdict: verdict, path: key.path}
		}
		groups[key].pairCount++
	}
	if len(groups) > 0 {
		releasableCounts := r.countReleasablePairs()
		for _, group := range groups {
			group.hasOtherPairs = releasableCounts[group.path] > group.pairCount
		}
	}
	return slices.SortedFunc(maps.Values(groups), func(first, second *verdictGroup) int {
		return cmp.Or(cmp.Compare(first.path, second.path), cmp.Compare(first.Reason, second.Reason), cmp.Compare(first.OtherStyleID, second.OtherStyleID))
	})
}

func isReleasable(verdict membership.Verdict) bool {
	return verdict.Outcome < membership.Admitted && !verdict.IsDeferred
}

// countReleasablePairs returns, by directory, the number of the pairs that a release of it covers.
func (r styleReport) countReleasablePairs() map[string]int {
	counts := map[string]int{}
	for index, verdict := range r.verdicts {
		for name := r.style.Pairs[index].Path; isReleasable(verdict) && !isDecodingReason(verdict.Reason) && name != path.Dir(name); name = path.Dir(name) {
			counts[path.Dir(name)]++
		}
	}
	return counts
}

// describeHolds lists the pairs that the style does not use. It names a held photo itself if its directory also has a used one.
func (r styleReport) describeHolds() (problems []pairfiles.Problem) {
	var hasUsedPair map[string]bool
	groups := r.groupVerdicts(func(verdict membership.Verdict) bool {
		return !isDecodingReason(verdict.Reason) && (verdict.Outcome < membership.Admitted || (verdict.Outcome == membership.Admitted && r.admissionErr != nil))
	}, func(directory string) bool {
		if hasUsedPair == nil {
			hasUsedPair = map[string]bool{".": true}
			for index, verdict := range r.verdicts {
				for name := path.Dir(r.style.Pairs[index].Path); verdict.Outcome >= membership.Admitted && !hasUsedPair[name]; name = path.Dir(name) {
					hasUsedPair[name] = true
				}
			}
		}
		return hasUsedPair[directory]
	})
	for _, group := range groups {
		problems = append(problems, pairfiles.Problem{Path: group.path, Reason: r.describeGroup(group)})
	}
	return problems
}

// reportRestrictionEvents precedes the storage of decision, after which no scan finds its verdicts new.
func (s *scanner) reportRestrictionEvents(scan *membership.Scan, decision *membership.Decision, state *membership.State) {
	if changedStyles := decision.Restriction.GetStyles(); len(changedStyles) > 0 { // The messages need only the styles' names.
		builder := membership.NewBuilder(state)
		builder.Apply(&pb.Change{Styles: changedStyles}, false, nil)
		state = builder.Build()
	}
	for index, style := range scan.Styles {
		styleReport{&scan.Styles[index], decision.Verdicts[style.Name], state, nil}.reportEvents(false, s.config.ReportEvent)
	}
}

// reportEvents reports the first group of each kind of new verdict, with the number of the other pairs. It selects the admissions or the others.
func (r styleReport) reportEvents(isAdmitted bool, reportEvent func(kind, message string)) {
	groupsByKind := map[string][]*verdictGroup{}
	isSelected := func(verdict membership.Verdict) bool {
		return verdict.IsNew && (verdict.Outcome == membership.Admitted) == isAdmitted
	}
	for _, group := range r.groupVerdicts(isSelected, func(string) bool { return false }) {
		var kind string
		switch {
		case group.Outcome == membership.Held:
			kind = eventPairsHeld
		case group.Outcome == membership.Admitted && r.admissionErr == nil:
			kind = eventPairsShared
		case group.Reason == pb.Reason_REASON_NEW_DIRECTORY:
			kind = eventPairsDelayed
		case group.Reason == pb.Reason_REASON_OTHER_STYLE:
			kind = eventPairsCopied
		default:
			continue
		}
		groupsByKind[kind] = append(groupsByKind[kind], group)
	}
	for _, kind := range slices.Sorted(maps.Keys(groupsByKind)) {
		first, otherCount := groupsByKind[kind][0], 0
		for _, group := range groupsByKind[kind][1:] {
			otherCount += group.pairCount
		}
		message := first.path + ": " + r.describeGroup(first) + "."
		if otherCount > 0 {
			message += fmt.Sprintf(" Other directories have %d more.", otherCount)
		}
		reportEvent(kind, message)
	}
}

func (r styleReport) describeGroup(group *verdictGroup) string {
	subject, target := formatPairCount(group.pairCount)+" are", "style "+formatStyleName(r.style.Name)
	if group.pairCount == 1 {
		subject = "1 pair is"
	}
	otherName, isLive := r.state.GetStyleName(group.OtherStyleID)
	other, release := "style "+formatStyleName(otherName), "run `sketchmix studio style release "+shell.QuoteArgument(group.path)+"`"
	if group.hasOtherPairs {
		release = "run `sketchmix studio style release` with single photos, because the directory also has other held pairs"
	}
	if !isLive {
		other += " (earlier)"
	}
	describeRelation := func(relation string) string {
		return fmt.Sprintf("%s held back from %s for %s %q of %s; check the files, and %s", subject, target, relation, group.RelatedPath, other, release)
	}
	switch group.Reason {
	case pb.Reason_REASON_OTHER_STYLE:
		if group.Outcome != membership.Held {
			return fmt.Sprintf("%s in %s, and still shared through %s; delete the files there to withdraw them", subject, target, other)
		}
		return fmt.Sprintf("%s from %s and held back from %s; move the files back or correct the definition, or %s", subject, other, target, release)
	case pb.Reason_REASON_SAME_PHOTO:
		return describeRelation("having the photo of a pair such as")
	case pb.Reason_REASON_RESEMBLANCE:
		return describeRelation("resembling a pair such as")
	case pb.Reason_REASON_SAME_FILE_NAME:
		return describeRelation("having the name of a missing pair such as")
	case pb.Reason_REASON_UNDECODED_ORIGIN:
		return describeRelation("possibly being a pair that disappeared before it was fingerprinted, such as")
	case pb.Reason_REASON_HELD_DIRECTORY:
		return describeRelation("being in one directory with")
	case pb.Reason_REASON_POLICY:
		return fmt.Sprintf("%s held back from %s, as the studio's policy requires for all additions; %s", subject, target, release)
	case pb.Reason_REASON_UNREADABLE_STYLE:
		return fmt.Sprintf("%s not in %s until %q of %s can be read; restore or remove it", subject, target, group.RelatedPath, other)
	case pb.Reason_REASON_UNMATCHED_LINE:
		if path.Dir(otherName) == "." { // The name of an invalid definition is already the path of its file.
			otherName = "styles/" + otherName + ".txt"
		}
		return fmt.Sprintf("%s new in %s and may be from a renamed directory of %q, where a line matches no pair; "+
			"correct or remove that line", subject, target, otherName)
	case pb.Reason_REASON_NEW_DIRECTORY:
		return fmt.Sprintf("%s in a new directory, and will be shared with %s within an hour; move the files to prevent that, or %s to share them now",
			subject, target, release)
	default:
	}
	if errors.Is(r.admissionErr, policy.ErrOffline) {
		return fmt.Sprintf("%s new in %s, and not shared until the agent is connected to the coordinator", subject, target)
	} else if r.admissionErr != nil {
		return fmt.Sprintf("%s new in %s, and not shared: %v", subject, target, r.admissionErr)
	}
	return fmt.Sprintf("%s now shared as part of %s", subject, target)
}

// summarizeRestriction returns the entry of a scan in the owner's history, or "" if the scan has withdrawn and held nothing.
func summarizeRestriction(decision *membership.Decision) string {
	var phrases []string
	for _, name := range slices.Sorted(maps.Keys(decision.Verdicts)) {
		if slices.Contains(decision.WithdrawnStyles, name) {
			phrases = append(phrases, "made "+policy.DescribeStyle(name)+" private, because it has none of its earlier pairs")
		} else if decision.LostContentIDs[name] != nil {
			phrases = append(phrases, "withdrew deleted, edited or moved pairs of "+policy.DescribeStyle(name))
		}
		isNewHold := func(verdict membership.Verdict) bool { return verdict.IsNew && verdict.Outcome == membership.Held }
		if slices.ContainsFunc(decision.Verdicts[name], isNewHold) {
			phrases = append(phrases, "held pairs back from "+policy.DescribeStyle(name))
		}
	}
	return strings.Join(phrases, "; ")
}

func countOutcomes(verdicts []membership.Verdict, outcome membership.Outcome) (count int) {
	for _, verdict := range verdicts {
		if verdict.Outcome == outcome {
			count++
		}
	}
	return count
}

func formatPairCount(count int) string {
	if count == 1 {
		return "1 pair"
	}
	return fmt.Sprintf("%d pairs", count)
}

func formatStyleName(name string) string { return cmp.Or(name, "(default)") }
