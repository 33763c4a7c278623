package state

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	roleNone      = apiv1.MemberRole_MEMBER_ROLE_UNSPECIFIED
	roleExpected  = apiv1.MemberRole_MEMBER_ROLE_EXPECTED
	roleOptional  = apiv1.MemberRole_MEMBER_ROLE_OPTIONAL
	roleStandby   = apiv1.MemberRole_MEMBER_ROLE_STANDBY
	roleSkipped   = apiv1.MemberRole_MEMBER_ROLE_SKIPPED
	roleDelivered = apiv1.MemberRole_MEMBER_ROLE_DELIVERED
)

func (s *studio) isResponsive() bool { return s.Studio.IsOnline && !s.Studio.IsStalled }

// isAvailable reports whether the member is responsive and able to work on this mix.
func (mix *mixEntry) isAvailable(index int) bool {
	return mix.studios[index].isResponsive() && mix.Status.Members[index].PauseReason == "" &&
		!mix.getMemberRecord(index).GetIsOverdue()
}

func (mix *mixEntry) isStalled(index int) bool {
	return mix.studios[index].Studio.IsStalled || mix.getMemberRecord(index).GetIsOverdue()
}

func (mix *mixEntry) hasOpenRound() bool {
	return mix.Status.Round > 0 && !mix.Status.HasFinishedRounds && !mix.Status.State.IsFinal()
}

// isParticipant reports whether the open round is addressed to the member.
func (mix *mixEntry) isParticipant(index int) bool {
	member := mix.Status.Members[index]
	return member.IsContributing() && (!mix.Status.IsCatchUp || member.RowCount == 0)
}

// isEligible reports whether the open round accepts a delta from the member.
func (mix *mixEntry) isEligible(index int) bool {
	return mix.isParticipant(index) && !mix.Status.Members[index].NeedsApproval
}

func (mix *mixEntry) hasDelivered(index int) bool { return len(mix.Slots[index].Digest) > 0 }

// canContribute reports whether the round can count on the member for its quorum.
func (mix *mixEntry) canContribute(index int) bool {
	return mix.isEligible(index) && (mix.hasDelivered(index) || mix.isAvailable(index))
}

func (mix *mixEntry) countMembers(matches func(index int) bool) uint32 {
	var count uint32
	for index := range mix.studios {
		if matches(index) {
			count++
		}
	}
	return count
}

func (mix *mixEntry) countRole(role apiv1.MemberRole) uint32 {
	return mix.countMembers(func(index int) bool { return mix.Status.Members[index].Role == role })
}

func (mix *mixEntry) countActiveMembers() uint32 {
	return mix.countMembers(func(index int) bool { return mix.Status.Members[index].IsActive() })
}

func (mix *mixEntry) computeQuorum() uint32 {
	if mix.Status.IsCatchUp {
		return 1
	}
	if mix.Spec.UsesDeposits() {
		return uint32(mix.Status.CountContributingMembers())
	}
	return uint32(mix.Status.CountContributingMembers())/2 + 1
}

// assignRoles derives the quorum, each member's role and the mix's state from the slots and the studios' presence.
func (t *transaction) assignRoles(mix *mixEntry) {
	setField(t, mix, &mix.Status.Quorum, mix.computeQuorum())
	lacksQuorum := mix.countMembers(mix.canContribute) < mix.Status.Quorum
	isAwaited := func(index int) bool {
		return mix.isParticipant(index) && !mix.canContribute(index) && (lacksQuorum || t.isRequired(mix, index))
	}
	canCommit := !lacksQuorum && (!t.hasRequiredMembers(mix) || mix.countMembers(isAwaited) == 0)
	t.revokeSkips(mix)
	for index := range mix.studios {
		// A round that awaits only required members collects its quorum meanwhile, and then keeps every delta.
		role := t.chooseRole(mix, index, !lacksQuorum && !isAwaited(index))
		member := mix.Status.Members[index]
		hasReturned := member.IsOffline && mix.studios[index].Studio.IsOnline
		if role == roleExpected && (member.Role != roleExpected || hasReturned) {
			mix.Slots[index].ExpectedSinceMs = t.globals.NowMs
		}
		t.trackSkipping(mix, index, role == roleSkipped)
		t.setMemberStatus(mix, index, role, isAwaited(index))
	}
	t.setWaiting(mix, !canCommit)
}

// collectsDeltasOverTime reports whether a waiting round keeps the deltas of members that are not available together. Its deadline then
// starts once the available members can complete its quorum, and the absence timeout bounds the time until then.
func (t *transaction) collectsDeltasOverTime(mix *mixEntry) bool {
	return t.HasLevel4() && mix.countMembers(mix.isEligible) >= mix.Status.Quorum
}

func (t *transaction) chooseRole(mix *mixEntry, index int, isQuorumReachable bool) apiv1.MemberRole {
	slot, isAvailable := mix.Slots[index], mix.isAvailable(index)
	switch {
	case !mix.isEligible(index):
		return roleNone
	case mix.hasDelivered(index):
		return roleDelivered
	case slot.ClaimExpiryMs > t.globals.NowMs:
		return roleExpected
	case !isQuorumReachable && isAvailable && !t.collectsDeltasOverTime(mix):
		return roleStandby
	case !isQuorumReachable:
		return roleExpected
	case !isAvailable:
		return roleOptional
	case slot.HasAskedToSkip:
		return roleSkipped
	case mix.isLate(index) && mix.hasQuorumWithoutLateMembers():
		return roleOptional
	default:
		return roleExpected
	}
}

func (t *transaction) setMemberStatus(mix *mixEntry, index int, role apiv1.MemberRole, isAwaited bool) {
	member, presence := mix.Status.Members[index], mix.studios[index].Studio
	setField(t, mix, &member.Role, role)
	setField(t, mix, &member.IsAwaited, isAwaited)
	setField(t, mix, &member.IsOffline, !presence.IsOnline)
	setField(t, mix, &member.IsStalled, mix.isStalled(index))
	t.updateAbsence(mix, index)
}

func (t *transaction) setWaiting(mix *mixEntry, isWaiting bool) {
	state := apiv1.MixState_MIX_STATE_RUNNING
	if isWaiting {
		state = apiv1.MixState_MIX_STATE_WAITING
	}
	switch {
	case state == mix.Status.State:
	case !isWaiting && t.HasLevel3() && mix.studios[0].runningCount >= t.globals.Settings.MaxConcurrentMixCount:
		t.requeueMix(mix)
	default:
		mix.setState(state)
		t.markChanged(mix)
	}
}

// setField assigns a field of mix's status, and notifies the members if that changes it.
func setField[Value comparable](t *transaction, mix *mixEntry, field *Value, value Value) {
	if *field != value {
		*field = value
		t.markChanged(mix)
	}
}
