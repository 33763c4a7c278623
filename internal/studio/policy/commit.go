package policy

// This file builds a home's requests to the coordinator, and the records with which it keeps what the coordinator has told it.

import (
	"bytes"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// importedLogName is the baseline_name of the log from below feature level 4.
const importedLogName = "ordered below level 4"

// BuildReport returns the next request that commits the home's restrictions, or nil if the coordinator lacks nothing.
func (p *Policy) BuildReport() *apiv1.CommitDecisionsRequest {
	sharing := p.buildReportedSharing()
	if p.Point.GetIsReported() && p.IsConfirmed() && isEqualSharing(p.Point.GetSharing(), sharing) {
		return nil
	}
	request := &apiv1.CommitDecisionsRequest{Sharing: sharing, IsPartial: len(p.uncommitted) > apiv1.MaxCommitIDCount}
	for index, record := range p.uncommitted {
		if index < apiv1.MaxCommitIDCount {
			request.Ids = append(request.Ids, record.GetId())
		}
		withdrawnStyles := record.GetWithdrawnStyles()
		if record.GetIsPause() || (forbidsOfflineUse(record) && record.GetOfflineUse().Style == nil && len(record.GetAwaitedIds()) == 0) {
			// It also concerns the styles that its author did not know.
			withdrawnStyles = slices.Concat(withdrawnStyles, ListStyleNames(p.Point.GetSharing()))
		}
		request.WithdrawnStyles = append(request.WithdrawnStyles, p.omitOnlineOnlyStyles(record, withdrawnStyles)...)
	}
	if slices.ContainsFunc(p.uncommitted, func(record *policypb.Record) bool { return len(record.GetMembership().GetAssignments()) > 0 }) {
		// A record does not name a style that has lost a pair if its author takes that style for private.
		isShared := func(style string) bool { return !IsPrivate(p.Sharing, style) }
		request.WithdrawnStyles = append(request.WithdrawnStyles, slices.DeleteFunc(p.ListMissedWidenings(), isShared)...)
	}
	request.WithdrawnStyles = slices.Compact(slices.Sorted(slices.Values(request.GetWithdrawnStyles())))
	request.Digests = p.buildDigests(p.committed, sharing, request.GetWithdrawnStyles())
	request.WithdrawnStyles = slices.DeleteFunc(request.WithdrawnStyles, p.isSecret)
	return request
}

// buildReportedSharing returns the coordinator's consent after a report. A home that lacks records may lack a widening, so it applies
// only its uncommitted ones.
func (p *Policy) buildReportedSharing() *apiv1.Sharing {
	enforced, limit := p.Point.GetSharing(), p.Sharing
	if p.lacksRecords && !p.HasUncommitted(policypb.Kind_KIND_BASELINE) {
		limit = ApplySharing(enforced, &policypb.Record{
			Kind: policypb.Kind_KIND_RESTRICTION, Sharing: ListStyleSharing(nil, p.listUnobservedReplacements()...),
		})
		for _, record := range p.uncommitted {
			if record.GetKind() == policypb.Kind_KIND_JOIN {
				limit = p.addSafeguards(applyRepeatedJoin(limit, record))
			} else {
				limit = ApplySharing(limit, p.omitRepeatedReplacements(record))
			}
		}
	}
	return fitSafeguards(apiv1.IntersectSharing(enforced, p.omitSecretStyles(limit)), enforced)
}

// omitRepeatedReplacements returns the consent that record states, without a scan's withdrawals of the replaced styles whose new pairs the
// complete home has shared. Such a scan only ends the style's deposits.
func (p *Policy) omitRepeatedReplacements(record *policypb.Record) *policypb.Record {
	if p.IsCurrent() || !isAutomaticScan(record) {
		return record
	}
	isRepeated := func(stated *apiv1.StyleSharing) bool { return p.compareSample(stated.GetStyle()) == sampleOverlapping }
	return &policypb.Record{Kind: record.GetKind(), Sharing: slices.DeleteFunc(slices.Clone(record.GetSharing()), isRepeated)}
}

// addSafeguards returns sharing with the home's approvals, terms and policy. A join keeps them, and a removal ends them without a record.
func (p *Policy) addSafeguards(sharing *apiv1.Sharing) *apiv1.Sharing {
	restriction := &policypb.Record{
		Sharing: ListStyleSharing(p.Sharing, ListStyleNames(p.Sharing)...), ForbidsPrivateRequests: new(p.Sharing.GetForbidsPrivateRequests()),
	}
	for _, named := range restriction.GetSharing() {
		named.Sharing.IsSharedWithAll = true
	}
	return ApplySharing(sharing, restriction)
}

// ListMissedWidenings returns the styles that the coordinator shares more widely than the home, by a decision that the home lacks.
func (p *Policy) ListMissedWidenings() []string {
	if !p.lacksRecords {
		return nil
	}
	reported := p.buildReportedSharing()
	return slices.DeleteFunc(ListStyleNames(reported), func(style string) bool { return !IsNarrowed(reported, p.Sharing, style) })
}

// GetStudioSharing returns Sharing with the widenings that the coordinator has and the home lacks.
func (p *Policy) GetStudioSharing() *apiv1.Sharing {
	sharing, reported := p.Sharing.CloneVT(), p.buildReportedSharing()
	for _, style := range p.ListMissedWidenings() {
		ReplaceStyle(sharing, style, reported.FindStyle(style))
	}
	return sharing
}

// isSecret reports whether style is private, and the coordinator does not have its name. No request may name it.
func (p *Policy) isSecret(style string) bool {
	return style != "" && IsPrivate(p.Sharing, style) && p.Point.GetSharing().FindStyle(style) == nil
}

func (p *Policy) omitSecretStyles(sharing *apiv1.Sharing) *apiv1.Sharing {
	sharing = apiv1.IntersectSharing(sharing, sharing)
	sharing.Styles = slices.DeleteFunc(sharing.Styles, func(named *apiv1.StyleSharing) bool { return p.isSecret(named.GetStyle()) })
	return sharing
}

// buildDigests keeps the commit point's digest of a style whose pairs the home cannot verify. It omits that digest if the home has
// changed the style since base, so that no other home continues with a pair that this one has withdrawn. sharing is the request's consent.
func (p *Policy) buildDigests(base fold, sharing *apiv1.Sharing, withdrawnStyles []string) *apiv1.DecisionDigests {
	stored, revocations := p.Point.GetLog().GetDigests(), p.buildRevocationDigests()
	digests := &apiv1.DecisionDigests{Tokens: revocations[0], Workers: revocations[1], Models: revocations[2]}
	digests.OnlineOnlyStyles = slices.DeleteFunc(p.ListOnlineOnlyStyles(), func(style string) bool {
		isListed := slices.Contains(stored.GetOnlineOnlyStyles(), style) || p.Point.GetSharing().FindStyle(style) == nil
		return p.isSecret(style) || !p.isCurrentRestriction(isListed, forbidsOfflineUse)
	})
	digests.IsPaused = p.IsPaused() && p.isCurrentRestriction(stored.GetIsPaused(), (*policypb.Record).GetIsPause)
	for _, style := range ListStyleNames(p.Sharing) {
		if IsPrivate(p.Sharing, style) {
			continue
		}
		own := computeStyleDigest(p.Membership, style)
		if p.hasVerifiedPairs(style) {
			digests.Styles = append(digests.Styles, own)
		} else if !slices.Contains(withdrawnStyles, style) && bytes.Equal(own.GetPairs(), computeStyleDigest(base.membership, style).GetPairs()) {
			digests.Styles = append(digests.Styles, &apiv1.StyleDigest{Style: style, Pairs: findStyleDigest(stored.GetStyles(), style)})
		}
	}
	return p.fitDigests(digests, sharing)
}

// isCurrentRestriction reports whether no record that the home lacks can have ended one of its restrictions. isListed says whether the
// commit point's digests have that restriction, or cannot name it.
func (p *Policy) isCurrentRestriction(isListed bool, isStated func(*policypb.Record) bool) bool {
	return isListed || p.IsCurrent() || slices.ContainsFunc(p.uncommitted, isStated)
}

// deriveWidened returns the policy after the commit of widening.
func (p *Policy) deriveWidened(widening *policypb.Record) *Policy {
	input := p.WithRecords(widening)
	input.Point = p.Point.CloneVT()
	input.Point.Log.Ids, input.Point.Sharing = append(input.Point.Log.Ids, widening.GetId()), ApplySharing(p.Sharing, widening)
	return Derive(input, p)
}

// CheckWidening returns the request that commits widening, or ErrOffline or an ErrStale. The policy must be confirmed, so that no
// earlier restriction follows the widening.
func (p *Policy) CheckWidening(widening *policypb.Record) (*apiv1.CommitDecisionsRequest, error) {
	if !p.IsSynchronized || !p.IsConfirmed() {
		return nil, ErrOffline
	}
	next := p.deriveWidened(widening)
	next.Point.Sharing = p.Point.GetSharing() // From here on, it only says which names the coordinator has.
	for _, style := range next.ListUnconfirmedStyles() {
		// An assignment that changes nothing here would still follow, and so end, a hold that the home lacks.
		isInStyle := func(assignment *membershippb.Assignment) bool {
			return strings.HasPrefix(assignment.GetStyleId(), style+"#")
		}
		if slices.ContainsFunc(widening.GetMembership().GetAssignments(), isInStyle) && !next.hasVerifiedPairs(style) {
			return nil, next.CheckAdmission(style)
		}
	}
	// The coordinator's consent is the base, because it may have a widening of another style that the home lacks.
	sharing := next.omitSecretStyles(ApplySharing(p.Point.GetSharing(), widening))
	if !isWithinLimits(sharing) {
		return nil, apiv1.NewInvalidRequest("%s", limitNotice)
	}
	return &apiv1.CommitDecisionsRequest{
		Ids: []uint64{widening.GetId()}, IsWidening: true, Sharing: sharing,
		WithdrawnStyles: widening.GetWithdrawnStyles(), Digests: next.buildDigests(p.final, sharing, widening.GetWithdrawnStyles()),
	}, nil
}

// ObservePoint returns the records that the home must store together with point, which it has just read. They keep what a later
// commit point may lack. stamp gives a record its ID and its order.
func (p *Policy) ObservePoint(point *apiv1.CommitPoint, stamp func(*policypb.Record) *policypb.Record) (observed []*policypb.Record) {
	if p.Point.GetToken() == 0 && point.GetToken() != 0 && len(p.orderedIDs) > 0 {
		imported := &policypb.Record{Kind: policypb.Kind_KIND_BASELINE, BaselineName: importedLogName, ImportedIds: p.orderedIDs}
		observed = append(observed, stamp(imported))
	}
	input := p.WithRecords(observed...)
	input.Point, input.IsSynchronized = point, false
	next := Derive(input, p)
	for _, skip := range next.BuildSkips(nil) {
		observed = append(observed, stamp(skip))
		next = Derive(next.WithRecords(skip), next)
	}
	firstAdoptedIndex := len(observed)
	if restriction := buildNarrowing(next.Sharing, point.GetSharing()); restriction != nil {
		observed = append(observed, stamp(restriction))
	}
	for _, restriction := range next.listPrecautions() {
		observed = append(observed, stamp(restriction))
	}
	if pause := next.findMissedPause(p); pause != nil {
		observed = append(observed, stamp(pause))
	}
	if adopted := observed[firstAdoptedIndex:]; len(adopted) > 0 && point.GetToken() != 0 {
		observed = append(observed, stamp(buildInsertion(point, adopted...)))
	}
	if gap := p.findLostEvidence(point); gap != nil {
		observed = append(observed, stamp(&policypb.Record{Gap: gap}))
	}
	return observed
}

// buildNarrowing returns the restriction that limits sharing to enforced, or nil if it allows no more.
func buildNarrowing(sharing, enforced *apiv1.Sharing) *policypb.Record {
	restriction, subjects := &policypb.Record{}, []string{}
	for _, style := range ListStyleNames(apiv1.IntersectSharing(nil, enforced)) {
		if sharing.FindStyle(style) == nil {
			restriction.Sharing = append(restriction.Sharing, ListStyleSharing(enforced, style)...) // It needs approval.
		}
	}
	for _, style := range ListStyleNames(sharing) {
		if AllowsMore(ExtractStyle(enforced, style), ExtractStyle(sharing, style)) {
			restriction.Sharing = append(restriction.Sharing, ListStyleSharing(enforced, style)...)
		}
	}
	for _, limit := range restriction.GetSharing() {
		subjects = append(subjects, DescribeStyle(limit.GetStyle()))
	}
	if enforced.GetForbidsPrivateRequests() && !sharing.GetForbidsPrivateRequests() {
		restriction.ForbidsPrivateRequests, subjects = new(true), append(subjects, "requests with unshared styles")
	}
	if len(subjects) == 0 {
		return nil
	}
	restriction.Summary = "adopted the coordinator's narrower consent for " + strings.Join(subjects, ", ")
	return restriction
}

// findLostEvidence returns a gap if point, after a rollback, no longer lists the records that the home knows it lacks.
func (p *Policy) findLostEvidence(point *apiv1.CommitPoint) *policypb.Gap {
	if p.IsCurrent() || point.GetGeneration() == p.Point.GetGeneration() {
		return nil
	}
	missingIDs := slices.Compact(slices.Sorted(slices.Values(p.staleness.missingIDs)))
	if !slices.ContainsFunc(missingIDs, func(id uint64) bool { return !slices.Contains(point.GetLog().GetIds(), id) }) {
		return nil
	}
	gap := p.BuildGap(p.hasVerifiedPairs)
	gap.MissingIds = missingIDs
	return gap
}

// BuildGap returns a gap after which the styles for which isVerified is true continue with their present pairs.
func (p *Policy) BuildGap(isVerified func(style string) bool) *policypb.Gap {
	gap := &policypb.Gap{MissingIds: []uint64{unknownID}}
	for _, style := range ListStyleNames(p.Sharing) {
		if !IsPrivate(p.Sharing, style) && isVerified(style) {
			gap.Styles = append(gap.Styles, computeStyleDigest(p.Membership, style))
		}
	}
	return gap
}

// HasUncommitted reports whether a report has yet to commit a record of kind.
func (p *Policy) HasUncommitted(kind policypb.Kind) bool {
	return slices.ContainsFunc(p.uncommitted, func(record *policypb.Record) bool { return record.GetKind() == kind })
}

// BuildJoin returns the record of an enrollment, to which the coordinator has answered with enrolled. A join ends all tokens and
// workers.
func BuildJoin(enrolled *apiv1.Sharing) *policypb.Record {
	return &policypb.Record{
		Kind: policypb.Kind_KIND_JOIN, Sharing: ListStyleSharing(enrolled, ListStyleNames(enrolled)...),
		ForbidsPrivateRequests: new(enrolled.GetForbidsPrivateRequests()),
		Revocations: []*policypb.Revocation{
			{Kind: policypb.AccessKind_ACCESS_KIND_TOKENS, IsTotal: true}, {Kind: policypb.AccessKind_ACCESS_KIND_WORKERS, IsTotal: true},
		},
	}
}
