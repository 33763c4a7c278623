package state

import (
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// The rules of feature level 2 for how long a mix waits for a member. See journal/round-state-machine.md.
const (
	// A round with its quorum waits quorumWaitFactor times as long as the quorum took, within the two bounds. The lower
	// one covers a slow workstation on a long link, and the upper one three deltas of the full budget at 1 Mbit/s.
	quorumWaitFactor = 2
	minQuorumWaitMs  = 2000
	maxQuorumWaitMs  = 10_000
	// A member that was late n times in succession is optional for the next 2^n rounds, and n stops at maxLateCount.
	maxLateCount = 5
	// minCorrectedOutageMs is the shortest time without a tick after which the members' drop times are announced again.
	minCorrectedOutageMs = 60_000
)

// isDispensable reports whether the mix can still become complete if the open round commits without the member.
func (mix *mixEntry) isDispensable(index int) bool {
	if mix.layout.HasRows() {
		return !mix.layout.IsPerMember(mix.Status.Phase)
	}
	return mix.Status.Members[index].ContributionCount > 0 || mix.Status.Version+1 < mix.layout.GetRoundCount()
}

// isRequired reports whether the open round cannot commit without the member. From feature level 3, that holds in the last
// round of a plan without a per-member phase, for a member that has contributed nothing and would otherwise be dropped.
func (t *transaction) isRequired(mix *mixEntry, index int) bool {
	return t.HasLevel3() && !mix.layout.HasRows() && mix.isParticipant(index) &&
		!mix.hasDelivered(index) && !mix.isDispensable(index)
}

func (t *transaction) hasRequiredMembers(mix *mixEntry) bool {
	return !mix.layout.HasRows() && mix.countMembers(func(index int) bool { return t.isRequired(mix, index) }) > 0
}

// markOverdueRequiredMembers reports whether it found one. The round keeps its quorum of deltas, and awaits such a member.
func (t *transaction) markOverdueRequiredMembers(mix *mixEntry) (hasMarked bool) {
	for index, record := range mix.MemberRecords {
		if t.isRequired(mix, index) && mix.isDeliveryDue(index) {
			record.IsOverdue, hasMarked = true, true
			t.markDirty(mix)
		}
	}
	return hasMarked
}

func (t *transaction) updateQuorumTime(mix *mixEntry, hasQuorum bool) {
	if t.hasLevel2() && hasQuorum != (mix.QuorumMs != nil) {
		if mix.QuorumMs = nil; hasQuorum {
			mix.QuorumMs = new(t.globals.NowMs)
		}
		t.markDirty(mix)
	}
}

// computeQuorumDeadline returns when a round that has its quorum commits without the other members.
func (t *transaction) computeQuorumDeadline(mix *mixEntry) uint64 {
	if mix.QuorumMs == nil {
		return math.MaxUint64
	}
	waitMs := min(max(quorumWaitFactor*(*mix.QuorumMs-mix.RoundStartMs), minQuorumWaitMs), maxQuorumWaitMs)
	for index, member := range mix.Status.Members {
		if member.Role == roleExpected && !mix.isDispensable(index) {
			return math.MaxUint64
		} else if member.Role == roleExpected && mix.Slots[index].ClaimExpiryMs > t.globals.NowMs {
			waitMs = maxQuorumWaitMs
		}
	}
	return *mix.QuorumMs + min(waitMs, mix.layout.GetManifest().RoundTimeoutMs)
}

// isLate reports whether the open round waits for the member only if its quorum needs it.
func (mix *mixEntry) isLate(index int) bool {
	return mix.Status.Round < mix.getMemberRecord(index).GetOptionalUntilRound() && mix.isDispensable(index)
}

func (mix *mixEntry) hasQuorumWithoutLateMembers() bool {
	return mix.Status.Quorum <= mix.countMembers(func(index int) bool {
		return mix.canContribute(index) && (mix.hasDelivered(index) || !mix.isLate(index) && !mix.Slots[index].HasAskedToSkip)
	})
}

// markLateMembers precedes the commit of a round.
func (mix *mixEntry) markLateMembers() {
	for index, record := range mix.MemberRecords {
		if mix.Status.Members[index].Role == roleExpected {
			record.LateCount = min(record.LateCount+1, maxLateCount)
			record.OptionalUntilRound = mix.Status.Round + 1 + 1<<record.LateCount
		}
	}
}

// markOverdueMembers precedes the refusal of a round. A member that works only on other mixes is absent from then on.
func (mix *mixEntry) markOverdueMembers() {
	for index, record := range mix.MemberRecords {
		record.IsOverdue = record.IsOverdue || mix.isDeliveryDue(index)
	}
}

// updateAbsence runs the member's absence timer while the mix awaits it. The time in the queue of a member that works,
// and has not paused the mix, does not count.
func (t *transaction) updateAbsence(mix *mixEntry, index int) {
	record, isAwaited := mix.getMemberRecord(index), mix.Status.Members[index].IsAwaited
	if record == nil || isAwaited == (record.AwaitedSinceMs != nil) {
		return
	}
	if isAwaited {
		record.AwaitedSinceMs = new(t.globals.NowMs)
	} else {
		record.AbsentMs, record.AwaitedSinceMs = record.AbsentMs+t.globals.NowMs-*record.AwaitedSinceMs, nil
	}
	member := mix.Status.Members[index]
	if member.DropUnixMs = 0; isAwaited && t.HasLevel4() {
		member.DropUnixMs = t.computeDropUnixMs(mix, index)
	}
	t.markDirty(mix)
}

func (t *transaction) computeDropUnixMs(mix *mixEntry, index int) int64 {
	return t.globals.LastTick.GetUnixMs() + int64(t.computeAbsenceExpiry(mix, index)-t.globals.NowMs)
}

// correctDropTimes follows a change of the absence timeout, or a time in which the logical clock stood still.
func (t *transaction) correctDropTimes() {
	if !t.HasLevel5() {
		return
	}
	for _, mix := range sortMixes(t.liveMixes) {
		for index, member := range mix.Status.Members {
			if member.DropUnixMs != 0 && !mix.Status.State.IsFinal() {
				setField(t, mix, &member.DropUnixMs, t.computeDropUnixMs(mix, index))
			}
		}
	}
}

// computeAbsenceExpiry returns when an awaited member is dropped.
func (t *transaction) computeAbsenceExpiry(mix *mixEntry, index int) uint64 {
	record, timeoutMs := mix.MemberRecords[index], t.globals.Settings.AbsenceTimeoutMs
	return record.GetAwaitedSinceMs() + timeoutMs - min(record.AbsentMs, timeoutMs)
}

// resetAbsence follows a delivery to this mix.
func (t *transaction) resetAbsence(mix *mixEntry, index int) {
	if record := mix.getMemberRecord(index); record != nil {
		record.AbsentMs, record.AwaitedSinceMs, record.LateCount, record.OptionalUntilRound, record.IsOverdue = 0, nil, 0, 0, false
		if record.RoundCostUs == 0 {
			record.SkipsUntilRound = 0
		}
		setField(t, mix, &mix.Status.Members[index].PauseReason, "")
	}
}

func (t *transaction) pauseMixes(caller *studio, request *apiv1.PauseMixesRequest) error {
	if err := checkLength("reason", len(request.Reason), maxReasonBytes); err != nil {
		return err
	}
	reason := sanitizeText(request.Reason)
	for _, number := range request.Mixes {
		if mix := caller.liveMixes[number]; mix != nil && !mix.Status.State.IsFinal() {
			setField(t, mix, &mix.Status.Members[mix.Spec.FindMember(caller.Studio.Id)].PauseReason, reason)
			t.advanceMix(mix)
		}
	}
	return nil
}
