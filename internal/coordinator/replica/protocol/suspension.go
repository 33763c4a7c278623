package protocol

import (
	"slices"
	"time"
)

// A restarted node needs a report from every peer that could hold or count something that it has forgotten. A peer that
// counts toward no quorum cannot, so the leader suspends a silent member, and restarts no longer wait for it.
//
//  1. A member cycles through the four stages. Each step is a member change that requires the previous one to be committed.
//  2. A member counts in elections, commits and reads only if it is active in the applied membership and in every later
//     one in the log. Quorum sizes do not change.
//  3. A member's report is waived only if the last step in the most current log made it suspended.
//
// So a member stops counting before it can be waived, and stops being waived before it counts again.
// ../model/recovery.pml checks these rules.

// Stage is a member's step in the cycle of suspension.
type Stage uint8

// The stages, in the order of the cycle.
const (
	StageActive Stage = iota
	StageSuspending
	StageSuspended
	StageResuming
	stageCount
)

const (
	// defaultSuspensionDelay is long because suspending a node that is only paused or cut off has a cost: it cannot stand
	// in for another node that fails before it returns. It leaves room for an election within a minute.
	defaultSuspensionDelay = 24 * time.Second
	// downDelayDivisor shortens the delay for a node whose process has ended. That costs nothing, because the node needs
	// the reports of the others when it restarts.
	downDelayDivisor = 6
)

// isCounted reports whether the votes and acknowledgements of a Raft ID count according to this node's log.
func (c *Core) isCounted(id uint64) bool {
	isInactive := func(membership Membership) bool {
		member, isMember := membership.FindByID(id)
		// A removal waives the report too, so it must commit without the member. Of two voters, one is no quorum.
		return member.Stage != StageActive || !isMember && c.membership.countVoters() > 2
	}
	applied, isMember := c.membership.FindByID(id)
	return !isMember || applied.Stage == StageActive && !slices.ContainsFunc(c.members.unapplied, isInactive)
}

func (c *Core) isCountedVoter(member Member) bool { return member.IsVoter && c.isCounted(member.ID) }

func (c *Core) hasUncountedVoter() bool {
	_, isFound := c.membership.findMember(func(member Member) bool { return member.IsVoter && !c.isCounted(member.ID) })
	return isFound
}

// listSuspendedIDs returns the members whose last step in a sequence of memberships is StageSuspended.
func listSuspendedIDs(first Membership, later ...Membership) []uint64 {
	var ids []uint64
	for _, membership := range append([]Membership{first}, later...) {
		for _, member := range membership.Members {
			if ids = slices.DeleteFunc(ids, func(id uint64) bool { return id == member.ID }); member.Stage == StageSuspended {
				ids = append(ids, member.ID)
			}
		}
	}
	return ids
}

// advanceSuspensions proposes the next step of a member's cycle if one is due.
func (c *Core) advanceSuspensions() {
	for _, member := range c.membership.Members {
		isDue := true
		switch member.Stage {
		case StageActive:
			isDue = c.shouldSuspend(member)
		case StageSuspended:
			isDue = c.isRunning(member.Name) && c.hasResponded(member.Name)
		}
		if isDue {
			member.Stage = (member.Stage + 1) % stageCount
			c.proposeMember(member)
		}
	}
}

func (c *Core) shouldSuspend(silent Member) bool {
	if silent.ID == 0 || silent.ID == c.identity.ID {
		return false
	}
	peer, delayTicks := c.getPeer(silent.Name), uint64(c.config.SuspensionDelay/TickInterval)
	if peer.isDown {
		delayTicks /= downDelayDivisor
	}
	return c.tick-peer.responseTick > delayTicks && c.membership.hasMajority(func(member Member) bool {
		return member.ID != silent.ID && member.Stage == StageActive && c.hasResponded(member.Name)
	})
}
