package state

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// minSkipBacklogMs is the backlog from which an agent asks to skip.
const minSkipBacklogMs = 250

// continuesSkip reports whether a granted skip covers the round that has just opened. A studio that still has a backlog would
// only ask again, and would meanwhile download all the versions that it has missed.
func (mix *mixEntry) continuesSkip(index int) bool {
	untilRound := mix.MemberRecords[index].SkipsUntilRound
	return untilRound > 0 && mix.isDispensable(index) &&
		(uint64(mix.Status.Round) < untilRound || mix.studios[index].Studio.BacklogMs >= minSkipBacklogMs)
}

func (t *transaction) grantSkip(caller *studio, skip *apiv1.Skip) error {
	mix, index, err := t.findMix(t.batch, caller.Studio.Id, skip.Mix)
	if err != nil {
		return err
	}
	if err := mix.checkOpenRound(skip.Round, index); err != nil {
		return err
	}
	if mix.Slots[index].HasAskedToSkip || mix.hasDelivered(index) {
		return nil
	}
	if reason := t.findSkipDenialReason(mix, index); reason != "" {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_SKIP_DENIED, "studio %q cannot skip round %d of mix %d: %s",
			caller.Studio.Id, skip.Round, skip.Mix, reason)
	}
	mix.Slots[index].HasAskedToSkip = true
	if record := mix.getMemberRecord(index); record != nil {
		record.SkipsUntilRound = uint64(skip.Round) + uint64(skip.RoundCount)
	}
	t.markDirty(mix)
	t.advanceMix(mix)
	return nil
}

// findSkipDenialReason returns why the member may not skip the open round, or "".
func (t *transaction) findSkipDenialReason(mix *mixEntry, index int) string {
	status := mix.Status
	if mix.layout.IsPerMember(status.Phase) && status.Members[index].RowCount == 0 {
		return "its row is missing"
	}
	if status.Version+1 >= mix.layout.GetRoundCount() && status.Members[index].ContributionCount == 0 {
		return "it has contributed to no round, and this is the last"
	}
	// A member with a longer backlog keeps its own chance to skip, whichever of the two asks first.
	remainingCount := mix.countMembers(func(other int) bool {
		if other == index || !mix.canContribute(other) {
			return false
		}
		isCommitted := mix.hasDelivered(other) || mix.Slots[other].ClaimExpiryMs > t.globals.NowMs
		isLessLoaded := mix.studios[other].Studio.BacklogMs <= mix.studios[index].Studio.BacklogMs || mix.isLate(index)
		return isCommitted || !mix.Slots[other].HasAskedToSkip && !mix.isLate(other) && isLessLoaded
	})
	if remainingCount < status.Quorum {
		return "the members with a backlog no longer than its own do not form a quorum"
	}
	return ""
}
