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

func (x *mix) hasOpenRound() bool {
	return x.Status.Round > 0 && !x.Status.HasFinishedRounds && !x.Status.State.IsFinal()
}

// isParticipant reports whether the open round is addressed to the member.
func (x *mix) isParticipant(index int) bool {
	member := x.Status.Members[index]
	return member.IsActive() && (!x.Status.IsCatchUp || member.RowCount == 0)
}

// isEligible reports whether the open round accepts a delta from the member.
func (x *mix) isEligible(index int) bool {
	return x.isParticipant(index) && !x.Status.Members[index].NeedsApproval
}

func (x *mix) hasDelivered(index int) bool { return len(x.Slots[index].Digest) > 0 }

// canContribute reports whether the round can count on the member for its quorum.
func (x *mix) canContribute(index int) bool {
	return x.isEligible(index) && (x.hasDelivered(index) || x.studios[index].isResponsive())
}

func (x *mix) countMembers(matches func(index int) bool) uint32 {
	var count uint32
	for index := range x.studios {
		if matches(index) {
			count++
		}
	}
	return count
}

func (x *mix) countRole(role apiv1.MemberRole) uint32 {
	return x.countMembers(func(index int) bool { return x.Status.Members[index].Role == role })
}

func (x *mix) countActiveMembers() uint32 {
	return x.countMembers(func(index int) bool { return x.Status.Members[index].IsActive() })
}

func (x *mix) computeQuorum() uint32 {
	if x.Status.IsCatchUp {
		return 1
	}
	return max(x.countActiveMembers()/2+1, apiv1.MinCohortSize)
}

// assignRoles derives the quorum, each member's role and the mix's state from the slots and the studios' presence.
func (t *transaction) assignRoles(x *mix) {
	setField(t, x, &x.Status.Quorum, x.computeQuorum())
	isQuorumReachable := x.countMembers(x.canContribute) >= x.Status.Quorum
	t.revokeSkips(x)
	for index := range x.studios {
		role := t.chooseRole(x, index, isQuorumReachable)
		member := x.Status.Members[index]
		hasReturned := member.IsOffline && x.studios[index].Studio.IsOnline
		if role == roleExpected && (member.Role != roleExpected || hasReturned) {
			x.Slots[index].ExpectedSinceMs = t.globals.NowMs
		}
		t.setMemberStatus(x, index, role, !isQuorumReachable && x.isParticipant(index) && !x.canContribute(index))
	}
	t.setWaiting(x, !isQuorumReachable)
}

func (t *transaction) chooseRole(x *mix, index int, isQuorumReachable bool) apiv1.MemberRole {
	slot, isResponsive := x.Slots[index], x.studios[index].isResponsive()
	switch {
	case !x.isEligible(index):
		return roleNone
	case x.hasDelivered(index):
		return roleDelivered
	case slot.ClaimExpiryMs > t.globals.NowMs:
		return roleExpected
	case !isQuorumReachable && isResponsive:
		return roleStandby
	case !isQuorumReachable:
		return roleExpected
	case !isResponsive:
		return roleOptional
	case slot.HasAskedToSkip:
		return roleSkipped
	default:
		return roleExpected
	}
}

// revokeSkips recalls skipped members, the least loaded first, until the others form a quorum.
func (t *transaction) revokeSkips(x *mix) {
	isSkipping := func(index int) bool { return x.Slots[index].HasAskedToSkip && !x.hasDelivered(index) }
	for x.countMembers(func(index int) bool { return x.canContribute(index) && !isSkipping(index) }) < x.Status.Quorum {
		recalled := -1
		for index, member := range x.studios {
			if x.canContribute(index) && isSkipping(index) && (recalled < 0 || member.Studio.BacklogMs < x.studios[recalled].Studio.BacklogMs) {
				recalled = index
			}
		}
		if recalled < 0 {
			return
		}
		x.Slots[recalled].HasAskedToSkip = false
		t.markDirty(x)
	}
}

func (t *transaction) setMemberStatus(x *mix, index int, role apiv1.MemberRole, isAwaited bool) {
	member, presence := x.Status.Members[index], x.studios[index].Studio
	setField(t, x, &member.Role, role)
	setField(t, x, &member.IsAwaited, isAwaited)
	setField(t, x, &member.IsOffline, !presence.IsOnline)
	setField(t, x, &member.IsStalled, presence.IsStalled)
}

func (t *transaction) setWaiting(x *mix, isWaiting bool) {
	state := apiv1.MixState_MIX_STATE_RUNNING
	if isWaiting {
		state = apiv1.MixState_MIX_STATE_WAITING
	}
	setField(t, x, &x.Status.State, state)
}

// setField assigns a field of x's status, and notifies the members if that changes it.
func setField[Value comparable](t *transaction, x *mix, field *Value, value Value) {
	if *field != value {
		*field = value
		t.markChanged(x)
	}
}
