package state

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// journal/link-bytes.md compares these rules with their alternatives.
const (
	// minSkipLoadUs is the backlog from which an agent asks to skip.
	minSkipLoadUs = 250_000
	// recallCostUs is the round trip in which a recalled member requests the versions that it has missed.
	recallCostUs = 200_000
	// mergedUpdateRoundCount is the cost of downloading a merged update, in rounds.
	mergedUpdateRoundCount = 3
	// A member that has missed rounds is recalled only if it is less loaded by a margin. Without one, the noise of the estimates
	// makes members alternate, and each then downloads every update.
	marginPercentPerRound = 15
	maxMarginPercent      = 50
)

// renewSkip applies a member's request to the round that has just opened. The request outlasts its rounds while the studio has a
// backlog. That studio would only ask again, and would meanwhile download all the versions that it has missed.
func (mix *mixEntry) renewSkip(index int) {
	record := mix.MemberRecords[index]
	isExpired := uint64(mix.Status.Round) >= record.SkipsUntilRound
	minLoadUs := minSkipLoadUs + mergedUpdateRoundCount*uint64(record.RoundCostUs) // The mix's own merged update is no reason.
	if isExpired && (record.RoundCostUs == 0 || mix.studios[index].estimateLoadUs() < minLoadUs) {
		record.RoundCostUs, record.SkippingSinceVersion = 0, nil
	} else {
		mix.Slots[index].HasAskedToSkip = mix.isDispensable(index)
	}
}

func (mix *mixEntry) estimateRemainingUs(record *statepb.MemberRecord) uint64 {
	_, roundCount := mix.layout.CountAveragedRounds()
	return uint64(record.RoundCostUs) * uint64(roundCount-min(roundCount, mix.Status.Version))
}

// estimateLoadUs adds to the studio's reported backlog the later rounds that it trains despite a standing request. Reports omit
// those: they arrive a second late, and all mixes would meanwhile recall the same studio.
func (s *studio) estimateLoadUs() uint64 {
	loadUs := 1000 * uint64(s.Studio.BacklogMs)
	for _, mix := range s.runningMixes {
		if record := mix.getMemberRecord(slices.Index(mix.studios, s)); record != nil && record.SkippingSinceVersion == nil {
			loadUs += mix.estimateRemainingUs(record)
		} else {
			loadUs += mergedUpdateRoundCount * uint64(record.GetRoundCostUs())
		}
	}
	return loadUs
}

// estimateLoadUs returns the member's load if it trains the remaining rounds. One that is skipping must first download its
// missed versions, so the quorum does not alternate between members with similar loads.
func (mix *mixEntry) estimateLoadUs(index int) uint64 {
	loadUs, record := mix.studios[index].estimateLoadUs(), mix.getMemberRecord(index)
	if record == nil || record.SkippingSinceVersion == nil {
		return loadUs
	}
	missedCount := uint64(min(mix.Status.Version-*record.SkippingSinceVersion, MaxTailLength))
	loadUs += mix.estimateRemainingUs(record) + uint64(record.RoundCostUs)*missedCount + recallCostUs
	return loadUs + loadUs/100*min(missedCount*marginPercentPerRound, maxMarginPercent)
}

func (t *transaction) trackSkipping(mix *mixEntry, index int, isSkipping bool) {
	if record := mix.getMemberRecord(index); record.GetRoundCostUs() > 0 && isSkipping != (record.SkippingSinceVersion != nil) {
		if record.SkippingSinceVersion = nil; isSkipping {
			record.SkippingSinceVersion = new(mix.Status.Version)
		}
		t.markDirty(mix)
	}
}

func (mix *mixEntry) isSkipping(index int) bool {
	return mix.canContribute(index) && mix.Slots[index].HasAskedToSkip && !mix.hasDelivered(index)
}

// countPromptMembers counts the contributors that neither skip nor are late.
func (mix *mixEntry) countPromptMembers() uint32 {
	return mix.countMembers(func(index int) bool { return mix.canContribute(index) && !mix.isSkipping(index) && !mix.isLate(index) })
}

// revokeSkips recalls skipped members, the least loaded first, until the others form a quorum without a late member.
// Below feature level 3 it counts a late member that it recalls, so that its next call recalls another. See restoreTimers.
func (t *transaction) revokeSkips(mix *mixEntry) {
	for count := mix.countPromptMembers(); count < mix.Status.Quorum; {
		recalled, minLoadUs := -1, uint64(0)
		for index := range mix.studios {
			if !mix.isSkipping(index) {
				continue
			}
			if loadUs := mix.estimateLoadUs(index); recalled < 0 || loadUs < minLoadUs {
				recalled, minLoadUs = index, loadUs
			}
		}
		if recalled < 0 {
			return
		}
		mix.Slots[recalled].HasAskedToSkip = false
		t.markDirty(mix)
		if !t.HasLevel3() || !mix.isLate(recalled) {
			count++
		}
	}
}

// restoreTimers keeps a loaded machine at feature level 2 from advancing a mix in which revokeSkips would recall another
// member, because the running nodes leave that mix idle. It recomputes their timer, unless a change of presence has reset
// it. journal/bugs/restart-forks-state-after-skip.md lists what the records cannot tell.
func (m *Machine) restoreTimers() {
	if m.GetFeatureLevel() != 2 {
		return
	}
	t := &transaction{Machine: m}
	for _, mix := range m.liveMixes {
		hasOutdatedPresence := func(index int) bool {
			member, presence := mix.Status.Members[index], mix.studios[index].Studio
			return member.IsOffline == presence.IsOnline || member.IsStalled != mix.isStalled(index)
		}
		if mix.hasOpenRound() && mix.countPromptMembers() < mix.Status.Quorum && mix.countMembers(mix.isSkipping) > 0 &&
			mix.countMembers(hasOutdatedPresence) == 0 {
			mix.idleUntilMs = t.findNextTimer(mix)
		}
	}
}

func (t *transaction) grantSkip(caller *studio, skip *apiv1.Skip) error {
	mix, index, err := t.findMix(t.batch, caller.Studio.Id, skip.Mix)
	if err != nil {
		return err
	}
	record, round := mix.getMemberRecord(index), skip.Round
	isStanding := record != nil && skip.RoundCostUs > 0
	if isStanding {
		round = max(round, mix.Status.Round)
	}
	if err := mix.checkOpenRound(round, index); err != nil {
		return err
	}
	switch reason := t.findSkipDenialReason(mix, index); {
	case mix.Slots[index].HasAskedToSkip || mix.hasDelivered(index):
		if !isStanding {
			return nil
		}
	case reason == "":
		mix.Slots[index].HasAskedToSkip = true
	case !isStanding:
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_SKIP_DENIED, "studio %q cannot skip round %d of mix %d: %s",
			caller.Studio.Id, skip.Round, skip.Mix, reason)
	}
	if record != nil {
		record.SkipsUntilRound, record.RoundCostUs = uint64(skip.Round)+uint64(skip.RoundCount), skip.RoundCostUs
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
	loadUs := mix.estimateLoadUs(index)
	// A member with a longer backlog keeps its own chance to skip, whichever of the two asks first.
	remainingCount := mix.countMembers(func(other int) bool {
		if other == index || !mix.canContribute(other) {
			return false
		}
		isCommitted := mix.hasDelivered(other) || mix.Slots[other].ClaimExpiryMs > t.globals.NowMs
		isLessLoaded := mix.estimateLoadUs(other) <= loadUs || mix.isLate(index)
		canBeExpected := !mix.Slots[other].HasAskedToSkip || mix.getMemberRecord(other).GetRoundCostUs() > 0
		return isCommitted || canBeExpected && !mix.isLate(other) && isLessLoaded
	})
	if remainingCount < status.Quorum {
		return "the members with a backlog no longer than its own do not form a quorum"
	}
	return ""
}
