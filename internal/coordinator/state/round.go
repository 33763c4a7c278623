package state

import (
	"fmt"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// advanceMix makes every transition that the mix's current state allows. It runs after each command that touches the mix,
// and on a tick unless the mix is idle.
func (t *transaction) advanceMix(x *mix) {
	for !x.Status.State.IsFinal() && t.makeTransition(x) {
	}
	x.idleUntilMs = t.findNextTimer(x)
}

// findNextTimer returns when the first timer of an advanced mix can expire. Progress only postpones a timer. Any other
// input of makeTransition that changes without a call of advanceMix must reset idleUntilMs.
func (t *transaction) findNextTimer(x *mix) uint64 {
	if x.Status.State == apiv1.MixState_MIX_STATE_QUEUED {
		return 0
	}
	nextMs := x.LastCommitMs + t.globals.Settings.AbsenceTimeoutMs
	if x.HasDeadline {
		nextMs = min(nextMs, t.computeDeadline(x))
	}
	for index, slot := range x.Slots {
		if x.isDeliveryDue(index) {
			nextMs = min(nextMs, x.computeDueTime(index))
		}
		if slot.ClaimExpiryMs > t.globals.NowMs {
			nextMs = min(nextMs, slot.ClaimExpiryMs)
		}
	}
	return nextMs
}

// makeTransition reports whether it made one. The repetition is bounded: a new round has no deltas and a fresh deadline,
// and a member is marked stalled or dropped only once.
func (t *transaction) makeTransition(x *mix) bool {
	switch {
	case x.Status.State == apiv1.MixState_MIX_STATE_QUEUED:
		return t.startMix(x)
	case x.Status.HasFinishedRounds:
		return t.awaitGenerator(x)
	case x.countMembers(x.isParticipant) == 0:
		// The last members that a catch-up round was addressed to have been dropped.
		t.discardRound(x)
		t.finishRounds(x)
		return true
	}
	t.assignRoles(x)
	if t.markStalledMembers(x) || t.dropAbsentMembers(x) {
		return true
	}
	deliveredCount := x.countRole(roleDelivered)
	if !x.HasDeadline && (deliveredCount > 0 || x.Status.State == apiv1.MixState_MIX_STATE_RUNNING) {
		x.HasDeadline, x.RoundStartMs = true, t.globals.NowMs
		t.markDirty(x)
	}
	isOverdue := x.HasDeadline && t.globals.NowMs >= t.computeDeadline(x)
	switch {
	case deliveredCount >= x.Status.Quorum && (isOverdue || x.countRole(roleExpected) == 0):
		t.commitRound(x)
	case isOverdue:
		x.Status.RefusedRoundCount++
		t.discardRound(x)
	default:
		return false
	}
	t.openNextRound(x)
	return true
}

// computeDueTime returns when an expected member stalls. Progress on any mix postpones it, which allows for a queue.
func (x *mix) computeDueTime(index int) uint64 {
	return max(x.Slots[index].ExpectedSinceMs, x.studios[index].LastProgressMs) + x.layout.GetManifest().RoundTimeoutMs
}

func (x *mix) isDeliveryDue(index int) bool {
	return x.Status.Members[index].Role == roleExpected && x.studios[index].isResponsive()
}

func (t *transaction) computeDeadline(x *mix) uint64 {
	timeoutMs := x.layout.GetManifest().RoundTimeoutMs
	deadlineMs := x.RoundStartMs + timeoutMs
	for index := range x.studios {
		if x.isDeliveryDue(index) {
			deadlineMs = max(deadlineMs, x.computeDueTime(index))
		}
	}
	return min(deadlineMs, x.RoundStartMs+max(timeoutMs, t.globals.Settings.MaxRoundDurationMs))
}

// markStalledMembers reports whether a member has newly stalled. No round of any mix then waits for that studio unless
// its quorum needs it, so a stall costs each mix at most one deadline.
func (t *transaction) markStalledMembers(x *mix) bool {
	hasMarked := false
	for index, member := range x.studios {
		if x.isDeliveryDue(index) && t.globals.NowMs >= x.computeDueTime(index) {
			t.setPresenceFlag(member, &member.Studio.IsStalled, true)
			hasMarked = true
		}
	}
	return hasMarked
}

// dropAbsentMembers reports whether it dropped an awaited member whose absence timer has expired.
func (t *transaction) dropAbsentMembers(x *mix) bool {
	hasDropped := false
	for index, member := range x.Status.Members {
		if member.IsAwaited && t.dropIfAbsent(x, index) {
			hasDropped = true
		}
	}
	return hasDropped
}

func (t *transaction) dropIfAbsent(x *mix, index int) bool {
	timeoutMs := t.globals.Settings.AbsenceTimeoutMs
	startMs, reason := max(x.LastCommitMs, x.studios[index].LastProgressMs), "delivered nothing for"
	if x.Status.Members[index].NeedsApproval {
		// Progress on other mixes allows for a queue, which an unapproved mix is not in.
		startMs, reason = x.LastCommitMs, "did not approve the mix within"
	}
	if t.globals.NowMs-startMs < timeoutMs {
		return false
	}
	t.dropMember(x, index, fmt.Sprint(reason, " ", time.Duration(timeoutMs)*time.Millisecond))
	return true
}

// awaitGenerator reports whether the requester's absence has failed the mix.
func (t *transaction) awaitGenerator(x *mix) bool {
	isWaiting := !x.studios[0].isResponsive()
	for index := range x.studios {
		t.setMemberStatus(x, index, roleNone, isWaiting && index == 0)
	}
	t.setWaiting(x, isWaiting)
	return t.dropIfAbsent(x, 0)
}

// openNextRound opens a round on the latest version, or finishes the rounds if the plan needs no more.
func (t *transaction) openNextRound(x *mix) {
	status := x.Status
	isPlanComplete := status.Version >= x.layout.GetRoundCount()
	missingRowCount := x.countMembers(func(index int) bool { return status.Members[index].IsActive() && status.Members[index].RowCount == 0 })
	if isPlanComplete && (!x.layout.HasRows() || missingRowCount == 0) {
		t.finishRounds(x)
		return
	}
	status.Round++
	status.Phase, status.IsCatchUp = x.layout.FindPhase(status.Version), isPlanComplete
	t.markChanged(x)
}

func (t *transaction) finishRounds(x *mix) {
	x.Status.HasFinishedRounds, x.LastCommitMs = true, t.globals.NowMs
	t.markChanged(x)
	// Only a plan without a per-member phase, which has no catch-up round, can end without a member.
	for index, member := range x.Status.Members {
		if index > 0 && member.ContributionCount == 0 {
			t.dropMember(x, index, "contributed to no round")
		}
	}
}

// commitRound creates the next version from the open round's deltas.
func (t *transaction) commitRound(x *mix) {
	receipt := x.buildReceipt()
	x.Status.Version++
	receipt.Version, x.LastCommitMs = x.Status.Version, t.globals.NowMs
	for _, contribution := range receipt.Contributions {
		member := x.Status.Members[contribution.MemberIndex]
		member.ContributionCount++
		if x.layout.IsPerMember(receipt.Phase) && member.IsActive() {
			member.RowCount++
		}
	}
	t.scheduleVersion(x, receipt)
	t.clearRound(x)
}

// discardRound closes the open round without a version. Its receipt keeps the answer to a replayed upload the same.
func (t *transaction) discardRound(x *mix) {
	receipt := x.buildReceipt()
	t.writeRecord(x.getReceiptKey(receipt.Round), receipt)
	t.deleteDeltas(x, receipt)
	t.clearRound(x)
}

func (t *transaction) clearRound(x *mix) {
	for index := range x.Slots {
		x.Slots[index].Reset()
		x.Status.Members[index].Role, x.Status.Members[index].IsAwaited = roleNone, false
	}
	x.HasDeadline, x.RoundStartMs = false, 0
	t.markChanged(x)
}

func (x *mix) buildReceipt() *apiv1.Receipt {
	receipt := &apiv1.Receipt{Round: x.Status.Round, Phase: x.Status.Phase, Quorum: x.Status.Quorum, IsCatchUp: x.Status.IsCatchUp}
	for index, slot := range x.Slots {
		if x.hasDelivered(index) {
			receipt.Contributions = append(receipt.Contributions, &apiv1.Contribution{MemberIndex: uint32(index), Digest: slot.Digest})
		}
	}
	return receipt
}

func (t *transaction) deleteDeltas(x *mix, receipt *apiv1.Receipt) {
	for _, contribution := range receipt.Contributions {
		t.batch.Delete(x.getDeltaKey(int(contribution.MemberIndex)))
	}
}

func (x *mix) getReceiptKey(round uint32) key {
	return newKey(receiptPrefix, x.Spec.Number, uint64(round))
}

func (x *mix) getDeltaKey(index int) key { return newKey(deltaPrefix, x.Spec.Number, uint64(index)) }
