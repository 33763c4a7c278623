package state

// This file decides which deposits a restriction ends, and checks that none has ended when a mix completes.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// maxRemovedKeyCount bounds the keys that one command deletes singly. Any further deposit ends as a whole.
const maxRemovedKeyCount = 4096

// consentChange compares a studio's consent before and after a command.
type consentChange struct {
	before, after   *apiv1.Sharing
	withdrawnStyles []string
}

// restrictsEveryMix reports whether the style is restricted in another respect than its list.
func (c consentChange) restrictsEveryMix(style string) bool {
	before, after := c.before.FindStyle(style), c.after.FindStyle(style)
	return slices.Contains(c.withdrawnStyles, style) || after.GetRequiresApproval() && !before.GetRequiresApproval() ||
		after.GetTerms().IsStricterThan(before.GetTerms())
}

// restrictsStyle reports whether the style's consent is narrower in any respect.
func (c consentChange) restrictsStyle(style string) bool {
	before, after := c.before.FindStyle(style), c.after.FindStyle(style)
	if c.restrictsEveryMix(style) || before.GetIsSharedWithAll() && !after.GetIsSharedWithAll() {
		return true
	}
	kept := slices.Sorted(slices.Values(after.GetStudios()))
	return !after.GetIsSharedWithAll() && slices.ContainsFunc(before.GetStudios(), func(partner string) bool {
		_, isKept := slices.BinarySearch(kept, partner)
		return !isKept
	})
}

// listRemovedStudios returns nil unless the style's only restriction is that its list has lost names, and it is still shared.
func (c consentChange) listRemovedStudios(style string) []string {
	before, after := c.before.FindStyle(style), c.after.FindStyle(style)
	if c.restrictsEveryMix(style) || before.GetIsSharedWithAll() || after.GetIsSharedWithAll() || !after.IsShared() {
		return nil
	}
	kept := slices.Sorted(slices.Values(after.GetStudios()))
	return slices.DeleteFunc(slices.Clone(before.GetStudios()), func(partner string) bool {
		_, isKept := slices.BinarySearch(kept, partner)
		return isKept
	})
}

// replacesAllByList reports whether the style's only restriction is that it was shared with all, and now has a list with some names.
func (c consentChange) replacesAllByList(style string) bool {
	before, after := c.before.FindStyle(style), c.after.FindStyle(style)
	return !c.restrictsEveryMix(style) && before.GetIsSharedWithAll() && !after.GetIsSharedWithAll() && after.IsShared()
}

func listSourceStyles(deposit *apiv1.Deposit) []string {
	return append([]string{deposit.Header.Style}, deposit.Header.ParentStyles...)
}

// escapesParentTerms reports whether a parent style of header has stricter terms than its own, which are the only ones that a mix gets.
func escapesParentTerms(header *apiv1.DepositHeader, findTerms func(style string) *apiv1.Terms) bool {
	return slices.ContainsFunc(header.ParentStyles, func(parent string) bool { return findTerms(parent).IsStricterThan(findTerms(header.Style)) })
}

func (s *studio) findTerms(style string) *apiv1.Terms {
	return s.Studio.Sharing.FindStyle(style).GetTerms()
}

func memoizeByStyle[Value any](compute func(style string) Value) func(style string) Value {
	results := map[string]Value{}
	return func(style string) Value {
		if _, isKnown := results[style]; !isKnown {
			results[style] = compute(style)
		}
		return results[style]
	}
}

// deleteRestrictedDeposits ends the deposits of each style whose consent is narrower in any respect than in previous, and
// those whose training has started from such a style. From feature level 5, a shorter list spares the unfinished mixes that it still allows,
// and removing names from a style's list ends that style's deposits only for those studios. So does a first list for a granted deposit.
func (t *transaction) deleteRestrictedDeposits(owner *studio, previous *apiv1.Sharing, withdrawnStyles []string) {
	change := consentChange{previous, owner.Studio.Sharing, withdrawnStyles}
	restrictsStyle, restrictsEveryMix := memoizeByStyle(change.restrictsStyle), memoizeByStyle(change.restrictsEveryMix)
	deposits, isEnded, hasNarrowed := t.listDeposits(owner), map[string]bool{}, false
	var findUsers func(*depositRecord) []*mixEntry
	var isGranted map[string]bool
	replacesAllByList := memoizeByStyle(change.replacesAllByList)
	listRemovedStudios, remainingKeyCount := memoizeByStyle(change.listRemovedStudios), maxRemovedKeyCount
	findTerms := memoizeByStyle(owner.findTerms)
	for _, stored := range deposits {
		if t.HasLevel5() && escapesParentTerms(stored.Deposit.Header, findTerms) {
			isEnded[string(stored.Deposit.Digest)] = true
			continue
		}
		styles := listSourceStyles(stored.Deposit)
		if !slices.ContainsFunc(styles, restrictsStyle) {
			continue
		}
		hasOwnKey := stored.Deposit.Header.GroupKeyId == 0
		if removed := listRemovedStudios(styles[0]); t.HasLevel5() && hasOwnKey && !stored.IsNarrowed && len(removed) > 0 &&
			len(removed) <= remainingKeyCount && !slices.ContainsFunc(styles[1:], restrictsStyle) {
			remainingKeyCount -= len(removed)
			for _, requester := range removed {
				t.batch.Delete(owner.getKeySetPrefix(stored.Deposit).addName(requester))
				t.batch.Delete(owner.getRetainedKeyPrefix(stored.Deposit).addName(requester))
			}
			continue
		}
		if findUsers == nil {
			findUsers, isGranted = owner.indexDepositUsers(), owner.listAwaitedGrants()
		}
		if t.HasLevel5() && isGranted[string(stored.Deposit.Digest)] && !stored.IsNarrowed && replacesAllByList(styles[0]) &&
			!slices.ContainsFunc(styles[1:], restrictsStyle) && t.deleteUnlistedKeys(owner, stored.Deposit, &remainingKeyCount) {
			continue
		}
		if !t.HasLevel5() || slices.ContainsFunc(styles, restrictsEveryMix) || !owner.allowsUsersToFinish(stored.Deposit, findUsers(stored)) {
			isEnded[string(stored.Deposit.Digest)] = true
		} else if stored.Deposit.Header.Mix == 0 || stored.GrantedUntilMs != 0 {
			stored.IsNarrowed, stored.IsSuperseded, hasNarrowed = true, true, true
		}
	}
	if hasNarrowed {
		t.writeDeposits(owner, deposits)
		resetTimers(owner.liveMixes)
	}
	if len(isEnded) > 0 {
		t.deleteDeposits(owner, func(stored *depositRecord) bool { return isEnded[string(stored.Deposit.Digest)] })
	}
}

// deleteUnlistedKeys ends a deposit without a group key for the studios that its style's list lacks. It subtracts the deposit's keys from
// remainingKeyCount, and returns false and deletes none if they exceed that.
func (t *transaction) deleteUnlistedKeys(owner *studio, deposit *apiv1.Deposit, remainingKeyCount *int) bool {
	var unlistedKeys [][]byte
	sharing := owner.Studio.Sharing.FindStyle(deposit.Header.Style)
	for _, prefix := range []key{owner.getKeySetPrefix(deposit), owner.getRetainedKeyPrefix(deposit)} {
		keys := t.readKeys(prefix, prefix.getUpperBound(), *remainingKeyCount+1)
		if *remainingKeyCount -= len(keys); *remainingKeyCount < 0 {
			*remainingKeyCount = 0
			return false
		}
		for _, stored := range keys {
			if requester := string(stored[len(prefix) : len(stored)-1]); !sharing.IsSharedWith(requester) { // addName appends a terminator.
				unlistedKeys = append(unlistedKeys, stored)
			}
		}
	}
	for _, unlisted := range unlistedKeys {
		t.batch.Delete(unlisted)
	}
	return true
}

// allowsUsersToFinish reports whether the studio stays a partner in one of users, and shares the deposit's parent styles with the cohort of
// each such mix. setSharing drops it from the others.
func (s *studio) allowsUsersToFinish(deposit *apiv1.Deposit, users []*mixEntry) (isAllowed bool) {
	for _, mix := range users {
		if index := slices.Index(mix.studios, s); index == 0 && deposit.Header.Mix == 0 || !mix.isSharedWithCohort(index) {
			continue
		}
		isAllowed = !slices.ContainsFunc(deposit.Header.ParentStyles, func(parent string) bool {
			return s.Studio.Sharing.FindStyle(parent).FindForbiddenStudio(s.Studio.Id, mix.Spec.Request.Cohort) != ""
		})
		if !isAllowed {
			return false
		}
	}
	return isAllowed
}

// indexDepositUsers returns a function that lists, in no order, the unfinished mixes that have a deposit of the studio, or for which it was made or granted.
func (s *studio) indexDepositUsers() func(*depositRecord) []*mixEntry {
	usersByDigest := map[string][]*mixEntry{}
	for _, mix := range s.liveMixes {
		index := slices.Index(mix.studios, s)
		if digest := mix.getMemberRecord(index).GetDepositDigest(); len(digest) > 0 && !mix.Status.State.IsFinal() && mix.Status.Members[index].IsActive() {
			usersByDigest[string(digest)] = append(usersByDigest[string(digest)], mix)
		}
		if digest := mix.getAwaitedGrant(index); len(digest) > 0 {
			usersByDigest[string(digest)] = append(usersByDigest[string(digest)], mix)
		}
	}
	return func(stored *depositRecord) []*mixEntry {
		if number := stored.Deposit.Header.Mix; number != 0 && !stored.IsSuperseded && s.hasWaitingMix(number) {
			return []*mixEntry{s.liveMixes[number]}
		}
		return usersByDigest[string(stored.Deposit.Digest)]
	}
}

func (s *studio) hasWaitingMix(number uint64) bool {
	mix := s.liveMixes[number]
	return mix != nil && mix.awaitsDeposits()
}

// readAssignedDeposit returns the member's deposit in the mix, or nil if that has ended for this mix.
func (mix *mixEntry) readAssignedDeposit(store kv.Reader, index int) (*depositRecord, error) {
	deposits, err := mix.studios[index].readDeposits(store)
	stored := findDeposit(deposits, mix.getMemberRecord(index).GetDepositDigest())
	if stored.GetIsNarrowed() && mix.Status.State.IsFinal() {
		return nil, err
	}
	return stored, err
}

// listWithdrawnPartners returns the indexes of the active partners whose part in the generator of request may no longer be used. A partner
// counts for each ended origin that it is in.
func (t *transaction) listWithdrawnPartners(mix *mixEntry, request *apiv1.CompleteMixRequest) (indexes []int) {
	var endedOrigins []*mixEntry
	for _, number := range mix.AllowedOrigins {
		if !slices.Contains(request.OriginMixes, number) {
			continue
		}
		origin, shapers, err := t.readOrigin(t.batch, mix.Spec.GetRequester(), number)
		if t.recordError(err); origin == nil || !allowsShapers(shapers, mix.describePartners()) {
			origin, _, _ = t.findMix(t.batch, mix.Spec.GetRequester(), number) // Without its record, every partner counts.
			endedOrigins = append(endedOrigins, origin)
		}
	}
	for index := 1; index < len(mix.studios); index++ {
		stored, err := mix.readAssignedDeposit(t.batch, index)
		t.recordError(err)
		isInOrigin := func(origin *mixEntry) bool {
			return origin == nil || slices.Contains(origin.studios, mix.studios[index])
		}
		if mix.Status.Members[index].IsActive() && (stored == nil || mix.studios[index].AreDepositsSuspended || slices.ContainsFunc(endedOrigins, isInOrigin)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// dropWithdrawnPartners is checkGeneratorConsent for a requester without replacement_count, which discards a stored generator only if the
// mix loses a member.
func (t *transaction) dropWithdrawnPartners(mix *mixEntry, request *apiv1.CompleteMixRequest) (canComplete bool, err error) {
	if mix.Spec.FeatureLevel >= 5 { // findAllowedOrigin has allowed no origin with another deposit than the mix's.
		request = &apiv1.CompleteMixRequest{}
	}
	var withdrawn []int
	for _, index := range t.listWithdrawnPartners(mix, request) {
		member := mix.Status.Members[index]
		hasSamePairs := func(stored *depositRecord) bool {
			return member.StyleRevision != 0 && stored.Deposit.StyleRevision == member.StyleRevision && stored.Deposit.AncestryDigest == member.AncestryDigest
		}
		if mix.studios[index].AreDepositsSuspended {
			return false, newSuspendedDepositRefusal(mix.studios[index])
		} else if len(request.OriginMixes) > 0 || !slices.ContainsFunc(t.listCandidates(mix, index), hasSamePairs) {
			withdrawn = append(withdrawn, index)
		}
	}
	for _, index := range withdrawn {
		t.dropMember(mix, index, "its deposit was withdrawn before the mix was complete")
	}
	return len(withdrawn) == 0, nil
}

// checkGeneratorConsent precedes the completion of a mix.
func (t *transaction) checkGeneratorConsent(mix *mixEntry, request *apiv1.CompleteMixRequest) (canComplete bool, err error) {
	if !t.HasLevel5() || !mix.Spec.UsesDeposits() {
		return true, nil
	}
	if request.ReplacementCount == nil {
		return t.dropWithdrawnPartners(mix, request)
	}
	if len(t.listWithdrawnPartners(mix, request)) > 0 || request.GetReplacementCount() != mix.Status.CountReplacedDeposits() {
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_GENERATOR_OUTDATED,
			"a deposit that has shaped the generator of mix %d has ended; train it again", mix.Spec.Number)
	}
	return true, nil
}
