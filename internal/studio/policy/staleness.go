package policy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// ErrStale means that the home lacks decisions, any of which may have withdrawn a pair.
var ErrStale = errors.New("this home lacks decisions of another copy of the studio's home, so it does not know which pairs were held back")

const (
	// unknownID stands for missing records that the commit point does not name. No record has it.
	unknownID             = 0
	accessKindCount       = 3
	revocationDigestBytes = 8
)

// staleness describes the decisions that a home lacks, and what its owner has done since the last of them.
type staleness struct {
	missingIDs      []uint64
	confirmedStyles []string
	// hasJoined is set by a join, which tells the owner to check the files of a style before sharing it.
	hasJoined bool
	// gaps holds the uncommitted gaps, whose digests a style must also match.
	gaps []*policypb.Gap
}

func (p *Policy) markStale(missingID uint64) {
	if p.staleness == nil {
		p.staleness = &staleness{}
	}
	*p.staleness = staleness{missingIDs: append(p.staleness.missingIDs, missingID), gaps: p.staleness.gaps}
}

func (p *Policy) applyStaleness(record *policypb.Record, isCommitted bool) {
	isOpenGap := false
	for _, id := range record.GetGap().GetMissingIds() {
		if p.LacksRecord(id) {
			p.markStale(id)
			isOpenGap = true
		}
	}
	if p.staleness == nil || record.GetConfirmation().GetIsComplete() {
		p.staleness = nil
		return
	}
	if isOpenGap && !isCommitted {
		p.staleness.gaps = append(p.staleness.gaps, record.GetGap())
	}
	p.staleness.confirmedStyles = append(p.staleness.confirmedStyles, record.GetConfirmation().GetStyles()...)
	p.staleness.hasJoined = p.staleness.hasJoined || record.GetKind() == policypb.Kind_KIND_JOIN
}

// IsCurrent reports whether the home has every committed record, or the owner has confirmed every shared style since.
func (p *Policy) IsCurrent() bool { return p.staleness == nil }

// needsConfirmation reports whether the style is shared, and the home may lack a decision about its pairs.
func (p *Policy) needsConfirmation(style string) bool {
	return !p.IsCurrent() && !IsPrivate(p.Sharing, style) && !slices.Contains(p.staleness.confirmedStyles, style)
}

// ListUnconfirmedStyles returns the shared styles that admit no new pair until the owner confirms them.
func (p *Policy) ListUnconfirmedStyles() []string {
	return slices.DeleteFunc(ListStyleNames(p.Sharing), func(style string) bool { return !p.needsConfirmation(style) })
}

func findStyleDigest(digests []*apiv1.StyleDigest, style string) []byte {
	for _, digest := range digests {
		if digest.GetStyle() == style {
			return digest.GetPairs()
		}
	}
	return nil
}

func computeStyleDigest(state *membership.State, style string) *apiv1.StyleDigest {
	digest := state.ComputeDigest(style)
	return &apiv1.StyleDigest{Style: style, Pairs: digest[:]}
}

// matchesDigest reports whether the style's pairs in state are those that a home with all decisions has last shared.
func (p *Policy) matchesDigest(state *membership.State, style string) bool {
	own := computeStyleDigest(state, style).GetPairs()
	differs := func(gap *policypb.Gap) bool { return !bytes.Equal(own, findStyleDigest(gap.GetStyles(), style)) }
	digests := p.Point.GetLog().GetDigests()
	return !slices.ContainsFunc(p.staleness.gaps, differs) &&
		(bytes.Equal(own, findStyleDigest(digests.GetStyles(), style)) || (digests == nil && len(p.staleness.gaps) > 0))
}

// hasVerifiedPairs reports whether no decision that the home lacks has withdrawn a pair of the style.
func (p *Policy) hasVerifiedPairs(style string) bool {
	// Uncommitted restrictions only remove pairs from a shared style, unless a join has shared it after them.
	isJoin := func(record *policypb.Record) bool { return record.GetKind() == policypb.Kind_KIND_JOIN }
	return !p.needsConfirmation(style) || p.matchesDigest(p.Membership, style) ||
		(!slices.ContainsFunc(p.uncommitted, isJoin) && p.matchesDigest(p.committed.membership, style))
}

func newStaleError(style, consequence string) error {
	command := "sketchmix studio share all|none|LIST"
	if style != "" {
		command += " --style " + style
	}
	return fmt.Errorf("%s %s: %w; check that every file is in its intended style, and repeat its present sharing with `%s`",
		DescribeStyle(style), consequence, ErrStale, command)
}

// CheckOfflineUse returns an ErrStale if a shared style lacks its standing deposit only because the home is stale. It names a style
// that the owner must confirm.
func (p *Policy) CheckOfflineUse() error {
	shared := slices.DeleteFunc(ListStyleNames(p.Sharing), func(style string) bool { return IsPrivate(p.Sharing, style) })
	if p.IsCurrent() || !slices.ContainsFunc(shared, func(style string) bool { return !p.Sharing.FindStyle(style).GetRequiresApproval() }) {
		return nil
	}
	return newStaleError(append(p.ListUnconfirmedStyles(), shared...)[0], "is not confirmed, so partners can use no style while the agent is off")
}

// CheckPairs returns an ErrStale if nothing that was learned from the style may leave until the owner confirms it.
func (p *Policy) CheckPairs(style string) error {
	if p.hasVerifiedPairs(style) {
		return nil
	}
	return newStaleError(style, "has other pairs than the studio last shared")
}

// CheckAdmission returns ErrOffline or an ErrStale if the home may not admit arbitrary pairs to the shared style. After an
// ErrStale, CheckWidening still passes an admission that gives the style exactly the pairs that the studio last shared.
func (p *Policy) CheckAdmission(style string) error {
	if !p.IsSynchronized {
		return ErrOffline
	} else if p.needsConfirmation(style) {
		return newStaleError(style, "accepts no new pairs")
	}
	return nil
}

// BuildConfirmation returns what the owner confirms by stating the consent of a style, or nil. Repeating the present consent
// confirms the style. So does widening it after a join, but a restriction is no decision to share pairs.
func (p *Policy) BuildConfirmation(style string, previous, stated *apiv1.Sharing) *policypb.Confirmation {
	if p.IsCurrent() || IsPrivate(stated, "") || IsNarrowed(previous, stated, "") || (AllowsMore(previous, stated) && !p.staleness.hasJoined) {
		return nil
	}
	isOther := func(unconfirmed string) bool { return unconfirmed != style }
	return &policypb.Confirmation{Styles: []string{style}, IsComplete: !slices.ContainsFunc(p.ListUnconfirmedStyles(), isOther)}
}

// applyRevocation keeps the sum of the random IDs of each kind's revocations, from the last total one.
func (f *fold) applyRevocation(recordID uint64, revocation *policypb.Revocation) {
	if revocation.GetIsTotal() {
		f.revocations[revocation.GetKind()] = 0
	}
	f.revocations[revocation.GetKind()] += recordID
}

func listRevocationDigests(digests *apiv1.DecisionDigests) [accessKindCount][]byte {
	return [accessKindCount][]byte{digests.GetTokens(), digests.GetWorkers(), digests.GetModels()}
}

// getCommittedRevocations returns the sums of the commit point, which include the revocations that the home lacks.
func (p *Policy) getCommittedRevocations() fold {
	sums := fold{revocations: p.committed.revocations}
	for kind, digest := range listRevocationDigests(p.Point.GetLog().GetDigests()) {
		if len(digest) == revocationDigestBytes {
			sums.revocations[kind] = binary.BigEndian.Uint64(digest)
		}
	}
	return sums
}

// buildRevocationDigests adds the revocations of the next report to the commit point's digests, so it drops none that the home lacks.
func (p *Policy) buildRevocationDigests() (digests [accessKindCount][]byte) {
	sums := p.getCommittedRevocations()
	for _, record := range p.uncommitted[:min(len(p.uncommitted), apiv1.MaxCommitIDCount)] {
		for _, revocation := range record.GetRevocations() {
			sums.applyRevocation(record.GetId(), revocation)
		}
	}
	for kind, sum := range sums.revocations {
		if sum != 0 {
			digests[kind] = binary.BigEndian.AppendUint64(nil, sum)
		}
	}
	return digests
}

// SumMissedRevocations returns 0 unless the home lacks a revocation of kind. The home's own later revocations do not change the result.
func (p *Policy) SumMissedRevocations(kind policypb.AccessKind) uint64 {
	endsAll := func(record *policypb.Record) bool {
		return slices.ContainsFunc(record.GetRevocations(), func(revocation *policypb.Revocation) bool {
			return revocation.GetKind() == kind && revocation.GetIsTotal()
		})
	}
	if slices.ContainsFunc(p.uncommitted, endsAll) {
		return 0
	}
	return p.getCommittedRevocations().revocations[kind] - p.committed.revocations[kind]
}
