package policy

// This file keeps every report within the coordinator's limits, so that none of them refuses a restriction.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

var limitNotice = fmt.Sprintf("the coordinator stores at most %d studios for one style, and %d KiB for the consent of all styles",
	apiv1.MaxSharingLength, apiv1.MaxSharingBytes>>10)

func hasOversizedList(sharing *apiv1.Sharing) bool {
	return len(sharing.GetStudios()) > apiv1.MaxSharingLength
}

func isWithinLimits(sharing *apiv1.Sharing) bool {
	return sharing.SizeVT() <= apiv1.MaxSharingBytes && !hasOversizedList(sharing) &&
		!slices.ContainsFunc(sharing.GetStyles(), func(named *apiv1.StyleSharing) bool { return hasOversizedList(named.GetSharing()) })
}

// fitSafeguards omits, from an oversized consent, those safeguards of private styles that enforced lacks. The home keeps them.
func fitSafeguards(sharing, enforced *apiv1.Sharing) *apiv1.Sharing {
	if isWithinLimits(sharing) {
		return sharing
	}
	for _, style := range ListStyleNames(sharing) {
		if IsPrivate(sharing, style) {
			ReplaceStyle(sharing, style, apiv1.IntersectSharing(ExtractStyle(enforced, style), nil))
		}
	}
	return sharing
}

func describeOverflow(styles []string) string {
	var subjects []string
	for _, style := range styles {
		subjects = append(subjects, DescribeStyle(style))
	}
	return fmt.Sprintf("made %s private, because the narrower consent does not fit: %s", strings.Join(subjects, ", "), limitNotice)
}

// FitRestriction changes restriction, which states the consent of one style, to make that style private if the narrower consent would
// exceed the coordinator's limits. It then returns a refusal that says so.
func (p *Policy) FitRestriction(restriction *policypb.Record) error {
	style, next := restriction.GetSharing()[0].GetStyle(), ApplySharing(p.Sharing, restriction)
	if IsPrivate(next, style) || ExtractStyle(next, style).SizeVT() <= ExtractStyle(p.Sharing, style).SizeVT() ||
		isWithinLimits(p.omitSecretStyles(next)) {
		return nil
	}
	restriction.Sharing, restriction.Summary = ListStyleSharing(apiv1.IntersectSharing(next, nil), style), describeOverflow([]string{style})
	return apiv1.NewInvalidRequest("the agent has %s; shorten this list or another one, and share the style again", restriction.GetSummary())
}

// BuildOverflowWithdrawal returns the restriction without which the next report would exceed the coordinator's limits, or nil. It makes
// the styles private whose consent has grown most. Restrictions that fit one by one can need it after a merge.
func (p *Policy) BuildOverflowWithdrawal() *policypb.Record {
	enforced, sharing := p.Point.GetSharing(), p.buildReportedSharing()
	if isWithinLimits(sharing) {
		return nil
	}
	var withdrawn []string
	styles, growthBytes := ListStyleNames(sharing), map[string]int{}
	for _, style := range styles {
		growthBytes[style] = ExtractStyle(sharing, style).SizeVT() - ExtractStyle(enforced, style).SizeVT()
	}
	slices.SortStableFunc(styles, func(first, second string) int { return cmp.Compare(growthBytes[second], growthBytes[first]) })
	withdrawIf := func(isSelected func(style string) bool) {
		for _, style := range styles {
			if !IsPrivate(sharing, style) && isSelected(style) {
				ReplaceStyle(sharing, style, apiv1.IntersectSharing(ExtractStyle(enforced, style), nil))
				withdrawn = append(withdrawn, style)
			}
		}
	}
	withdrawIf(func(style string) bool { return hasOversizedList(sharing.FindStyle(style)) })
	withdrawIf(func(string) bool { return sharing.SizeVT() > apiv1.MaxSharingBytes })
	if len(withdrawn) == 0 {
		return nil
	}
	return &policypb.Record{Sharing: ListStyleSharing(nil, withdrawn...), Summary: describeOverflow(withdrawn)}
}

// fitDigests adds the references to digests, and omits what exceeds the coordinator's limit. An omission only makes a stale home more
// cautious: it cannot verify a style's pairs without their digest, and without the list it takes every style for online-only.
func (p *Policy) fitDigests(digests *apiv1.DecisionDigests, sharing *apiv1.Sharing) *apiv1.DecisionDigests {
	pairDigests := slices.Concat(digests.GetStyles(), p.listScanReferences(), p.listSampleReferences(sharing))
	digests.Styles = p.listReferences()
	if digests.SizeVT() > apiv1.MaxDigestsBytes {
		digests.OnlineOnlyStyles, digests.Styles = nil, []*apiv1.StyleDigest{
			newReference(holdReference, p.getHoldRecordID()), newReference(overflowReference, p.findLastOfflineRestrictionID()),
		}
	}
	for freeBytes := apiv1.MaxDigestsBytes - digests.SizeVT(); len(pairDigests) > 0; pairDigests = pairDigests[1:] {
		if freeBytes -= (&apiv1.DecisionDigests{Styles: pairDigests[:1]}).SizeVT(); freeBytes >= 0 {
			digests.Styles = append(digests.Styles, pairDigests[0])
		}
	}
	return digests
}
