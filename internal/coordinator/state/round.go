package state

import (
	"fmt"
	"math"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// advanceMix makes every transition that the mix's current state allows. It runs after each command that touches the mix,
// and on a tick unless the mix is idle.
func (t *transaction) advanceMix(mix *mixEntry) {
	for !mix.Status.State.IsFinal() && t.makeTransition(mix) {
	}
	if mix.idleUntilMs = t.findNextTimer(mix); t.hasPostponedCommit {
		mix.idleUntilMs, t.hasPostponedCommit = 0, false
	}
}

// findNextTimer returns when the first timer of an advanced mix can expire. Progress only postpones a timer. Any other
// input of makeTransition that changes without a call of advanceMix must reset idleUntilMs.
func (t *transaction) findNextTimer(mix *mixEntry) uint64 {
	if mix.Status.State == apiv1.MixState_MIX_STATE_QUEUED {
		if t.hasLevel2() {
			return math.MaxUint64
		}
		return 0
	}
	nextMs := mix.LastCommitMs + t.globals.Settings.AbsenceTimeoutMs
	if mix.HasDeadline {
		nextMs = min(nextMs, t.computeDeadline(mix))
	}
	for index, slot := range mix.Slots {
		if mix.isDeliveryDue(index) {
			nextMs = min(nextMs, mix.computeDueTime(index))
		}
		if mix.Status.Members[index].IsAwaited && t.hasLevel2() {
			nextMs = min(nextMs, t.computeAbsenceExpiry(mix, index))
		}
		if slot.ClaimExpiryMs > t.globals.NowMs {
			nextMs = min(nextMs, slot.ClaimExpiryMs)
		}
	}
	return nextMs
}

// makeTransition reports whether it made one. The repetition is bounded: a new round has no deltas and a fresh deadline,
// and a member is marked stalled or dropped only once.
func (t *transaction) makeTransition(mix *mixEntry) bool {
	switch {
	case t.hasRemovedMember(mix):
		return false
	case mix.isQueued() && mix.Status.Round > 0 && t.HasLevel3():
		t.updateRequeuedStatus(mix)
		return false
	case mix.Status.State == apiv1.MixState_MIX_STATE_QUEUED:
		return !t.hasLevel2() && t.startMixAtLevel1(mix)
	case mix.Status.HasFinishedRounds:
		return t.awaitGenerator(mix)
	case mix.countMembers(mix.isParticipant) == 0:
		// The last members that a catch-up round was addressed to have been dropped.
		t.discardRound(mix)
		t.finishRounds(mix)
		return true
	case mix.Spec.UsesDeposits():
		return t.advanceDepositRound(mix)
	}
	if t.assignRoles(mix); mix.isQueued() {
		return false
	}
	if t.markStalledMembers(mix) || t.dropAbsentMembers(mix) {
		return true
	}
	deliveredCount := mix.countRole(roleDelivered)
	if !mix.HasDeadline && (deliveredCount > 0 && !t.collectsDeltasOverTime(mix) || mix.Status.State == apiv1.MixState_MIX_STATE_RUNNING) {
		mix.HasDeadline, mix.RoundStartMs = true, t.globals.NowMs
		t.markDirty(mix)
	}
	t.updateQuorumTime(mix, deliveredCount >= mix.Status.Quorum)
	isOverdue := mix.HasDeadline && t.globals.NowMs >= t.computeDeadline(mix)
	switch {
	case deliveredCount >= mix.Status.Quorum && t.hasRequiredMembers(mix):
		return isOverdue && t.markOverdueRequiredMembers(mix)
	case deliveredCount >= mix.Status.Quorum && (isOverdue || mix.countRole(roleExpected) == 0):
		if !t.admitCommit(mix) {
			return false
		}
		mix.markLateMembers()
		t.commitRound(mix)
	case isOverdue:
		mix.Status.RefusedRoundCount++
		mix.markOverdueMembers()
		t.discardRound(mix)
	default:
		return false
	}
	t.openNextRound(mix)
	return true
}

// computeDueTime returns when an expected member stalls. Progress on any mix postpones it, which allows for a queue.
func (mix *mixEntry) computeDueTime(index int) uint64 {
	return max(mix.Slots[index].ExpectedSinceMs, mix.studios[index].LastProgressMs) + mix.layout.GetManifest().RoundTimeoutMs
}

func (mix *mixEntry) isDeliveryDue(index int) bool {
	return mix.Status.Members[index].Role == roleExpected && mix.isAvailable(index) && !mix.Spec.UsesDeposits()
}

func (t *transaction) computeDeadline(mix *mixEntry) uint64 {
	timeoutMs := mix.layout.GetManifest().RoundTimeoutMs
	deadlineMs := mix.RoundStartMs + timeoutMs
	for index := range mix.studios {
		if mix.isDeliveryDue(index) {
			deadlineMs = max(deadlineMs, mix.computeDueTime(index))
		}
	}
	return min(deadlineMs, t.computeQuorumDeadline(mix), mix.RoundStartMs+max(timeoutMs, t.globals.Settings.MaxRoundDurationMs))
}

// markStalledMembers reports whether a member has newly stalled. No round of any mix then waits for that studio unless
// its quorum needs it, so a stall costs each mix at most one deadline.
func (t *transaction) markStalledMembers(mix *mixEntry) bool {
	hasMarked := false
	for index, member := range mix.studios {
		if mix.isDeliveryDue(index) && t.globals.NowMs >= mix.computeDueTime(index) {
			t.setPresenceFlag(member, &member.Studio.IsStalled, true)
			hasMarked = true
		}
	}
	return hasMarked
}

// dropAbsentMembers reports whether it dropped an awaited member whose absence timer has expired.
func (t *transaction) dropAbsentMembers(mix *mixEntry) bool {
	hasDropped := false
	for index, member := range mix.Status.Members {
		if member.IsAwaited && t.dropIfAbsent(mix, index) {
			hasDropped = true
		}
	}
	return hasDropped
}

func (t *transaction) dropIfAbsent(mix *mixEntry, index int) bool {
	timeoutMs := t.globals.Settings.AbsenceTimeoutMs
	startMs, reason := max(mix.LastCommitMs, mix.studios[index].LastProgressMs), "delivered nothing for"
	if mix.Status.Members[index].NeedsApproval {
		// Progress on other mixes allows for a queue, which an unapproved mix is not in.
		startMs, reason = mix.LastCommitMs, "did not approve the mix within"
	}
	hasExpired := t.globals.NowMs-startMs >= timeoutMs
	if t.hasLevel2() && mix.Status.Members[index].IsAwaited {
		hasExpired = t.globals.NowMs >= t.computeAbsenceExpiry(mix, index)
	}
	if !hasExpired {
		return false
	}
	t.dropMember(mix, index, fmt.Sprint(reason, " ", time.Duration(timeoutMs)*time.Millisecond))
	return true
}

// awaitGenerator reports whether it has dropped the requester, or a partner whose deposit has ended, for its absence.
func (t *transaction) awaitGenerator(mix *mixEntry) bool {
	t.replaceDeposits(mix)
	for index, member := range mix.Status.Members {
		t.setMemberStatus(mix, index, roleNone, hasDepositNeed(member) || index == 0 && !mix.isAvailable(0))
	}
	if t.setWaiting(mix, !mix.isAvailable(0) || mix.awaitsReplacement()); mix.awaitsReplacement() {
		return t.dropAbsentMembers(mix)
	}
	return !mix.isQueued() && t.dropIfAbsent(mix, 0)
}

// openNextRound opens a round on the latest version, or finishes the rounds if the plan needs no more.
func (t *transaction) openNextRound(mix *mixEntry) {
	status := mix.Status
	isPlanComplete := status.Version >= mix.layout.GetRoundCount()
	missingRowCount := mix.countMembers(func(index int) bool {
		return status.Members[index].IsContributing() && status.Members[index].RowCount == 0
	})
	if isPlanComplete && (!mix.layout.HasRows() || missingRowCount == 0) {
		t.finishRounds(mix)
		return
	}
	status.Round++
	status.Phase = mix.layout.FindPhase(status.Version)
	status.IsCatchUp = isPlanComplete || mix.Spec.IsSealed() && mix.layout.IsPerMember(status.Phase)
	for index := range mix.MemberRecords {
		mix.renewSkip(index)
	}
	t.markChanged(mix)
}

func (t *transaction) finishRounds(mix *mixEntry) {
	mix.Status.HasFinishedRounds, mix.LastCommitMs = true, t.globals.NowMs
	if mix.Usage != nil {
		mix.Usage.HeadsFinishedUnixMs = t.globals.LastTick.GetUnixMs()
	}
	t.markChanged(mix)
	// Only a plan without a per-member phase, which has no catch-up round, can end without a member, below feature level 3.
	for index, member := range mix.Status.Members {
		if index > 0 && member.ContributionCount == 0 {
			t.dropMember(mix, index, "contributed to no round")
		}
	}
}

// commitRound creates the next version from the open round's deltas.
func (t *transaction) commitRound(mix *mixEntry) {
	receipt := mix.buildReceipt()
	mix.Status.Version++
	receipt.Version, mix.LastCommitMs = mix.Status.Version, t.globals.NowMs
	for _, contribution := range receipt.Contributions {
		member := mix.Status.Members[contribution.MemberIndex]
		member.ContributionCount++
		if mix.layout.IsPerMember(receipt.Phase) && member.IsActive() {
			member.RowCount++
			t.recordStyleHolder(mix.Spec, int(contribution.MemberIndex))
		}
	}
	if mix.Spec.IsSealed() {
		t.chainHeads(mix, receipt)
	}
	if _, roundCount := mix.layout.CountAveragedRounds(); receipt.Version == roundCount && mix.Usage != nil {
		mix.Usage.RoundsFinishedUnixMs = t.globals.LastTick.GetUnixMs()
	}
	t.scheduleVersion(mix, receipt)
	t.clearRound(mix)
}

// discardRound closes the open round without a version. Its receipt keeps the answer to a replayed upload the same.
func (t *transaction) discardRound(mix *mixEntry) {
	receipt := mix.buildReceipt()
	t.writeRecord(mix.getReceiptKey(receipt.Round), receipt)
	t.deleteDeltas(mix, receipt)
	t.clearRound(mix)
}

func (t *transaction) clearRound(mix *mixEntry) {
	for index := range mix.Slots {
		mix.Slots[index].Reset()
		mix.Status.Members[index].Role, mix.Status.Members[index].IsAwaited = roleNone, false
	}
	mix.HasDeadline, mix.RoundStartMs, mix.QuorumMs = false, 0, nil
	t.markChanged(mix)
}

func (mix *mixEntry) buildReceipt() *apiv1.Receipt {
	receipt := &apiv1.Receipt{
		Round: mix.Status.Round, Phase: mix.Status.Phase, Quorum: mix.Status.Quorum, IsCatchUp: mix.Status.IsCatchUp,
	}
	receipt.Contributions = allocateMessages[apiv1.Contribution](int(mix.countMembers(mix.hasDelivered)))
	unset := receipt.Contributions
	for index, slot := range mix.Slots {
		if mix.hasDelivered(index) {
			unset[0].MemberIndex, unset[0].Digest, unset = uint32(index), slot.Digest, unset[1:]
		}
	}
	return receipt
}

func (t *transaction) deleteDeltas(mix *mixEntry, receipt *apiv1.Receipt) {
	for _, contribution := range receipt.Contributions {
		t.batch.Delete(mix.getDeltaKey(int(contribution.MemberIndex)))
	}
}

func (mix *mixEntry) getReceiptKey(round uint32) key {
	return newKey(receiptPrefix, mix.Spec.Number, uint64(round))
}

func (mix *mixEntry) getDeltaKey(index int) key {
	return newKey(deltaPrefix, mix.Spec.Number, uint64(index))
}
