package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The administrator's recovery has two steps. First every survivor with data accepts the plan, and then takes no part in
// Raft, so its log stays as the plan describes it. That is equivalent to a pause, and it lapses. Then the plan starts:
//
//   - If the survivors are a majority, each waives the reports of the missing nodes and counts suspended survivors. That is
//     Raft without the defense against old disks, with unchanged quorums. It lapses too.
//   - Otherwise the survivor with the most current log commits a new membership, in one write to its disk. The others
//     learn it like any committed membership.
//
// So no node ever uses a quorum that its log does not describe. ../model/override.pml checks these rules.

const (
	// AcceptanceDuration is the time after a plan's acceptance within which it must start.
	AcceptanceDuration = 5 * time.Second
	// WaiverDuration is the lifetime of a waiver, not counting pauses. The administrator's command renews it while it waits.
	WaiverDuration = 30 * time.Second
)

// ErrPlanNotAccepted reports that a recovery plan was not accepted, or too long ago.
var ErrPlanNotAccepted = errors.New("the node has not accepted this recovery plan, or the acceptance has expired; repeat the command")

type overrideState struct {
	plan      RecoveryPlan
	isStarted bool
	// countedIDs are the survivors that the waiver counts in any stage.
	countedIDs []uint64
	// acceptanceExpiryTick and waiverExpiryTick end the two steps.
	acceptanceExpiryTick, waiverExpiryTick uint64
}

// AcceptRecovery checks that plan describes this node, and keeps it so for AcceptanceDuration. The driver must make
// DiskState.AcceptedTerm, DiskState.HasAcceptedWaiver and DiskState.AcceptedReplacements durable before it answers.
func (c *Core) AcceptRecovery(plan RecoveryPlan) error {
	if err := c.checkPlan(plan); err != nil {
		return err
	}
	// StartRecovery names a plan by its term, and can arrive after the acceptance has lapsed.
	accepted := c.override.plan
	isRenewal := plan.Term == accepted.Term && plan.CreationTime.Equal(accepted.CreationTime)
	if !isRenewal && getEpoch(plan.Term) <= getEpoch(accepted.Term) {
		return fmt.Errorf("node %q has accepted another recovery plan since its state was shown; repeat the command", c.config.Name)
	}
	c.override = overrideState{plan: plan, acceptanceExpiryTick: c.tick + uint64(AcceptanceDuration/TickInterval)}
	c.acceptedTerm = max(c.acceptedTerm, plan.Term)
	c.hasAcceptedWaiver = c.hasAcceptedWaiver || plan.Replacement == nil
	c.addAcceptedReplacement(plan)
	c.effects.IsStatusChanged = true
	return nil
}

// StartRecovery starts the accepted plan of that term, or renews its waiver. Every survivor with data must have accepted it.
func (c *Core) StartRecovery(term uint64) error {
	override, plan := &c.override, c.override.plan
	if plan.Replacement == nil && getEpoch(c.latestMembership.Position.Term) == getEpoch(plan.Term) {
		override.isStarted = true // The other survivors have elected a leader already.
	}
	if plan.Term != term || !override.isStarted && !c.isAwaitingPlan() || !slices.Contains(plan.ListStarters(), c.config.Name) {
		return ErrPlanNotAccepted
	}
	if !override.isStarted {
		if err := c.checkPlan(plan); err != nil {
			return err
		}
		override.isStarted, override.acceptanceExpiryTick = true, 0
		c.config.Logger.Warn("an administrator overrode recovery", "missing", plan.MissingNames, "retired", plan.RetiredNames)
		if plan.Replacement != nil {
			c.commitWithoutQuorum(*plan.Replacement, term)
		}
		c.raiseTerm(term)
	}
	if plan.Replacement == nil {
		c.renewWaiver()
	}
	c.collectReady()
	c.evaluateRecoveryReports()
	return nil
}

func (c *Core) checkPlan(plan RecoveryPlan) error {
	if c.raft == nil {
		return fmt.Errorf("node %q has no data; repeat the command", c.config.Name)
	}
	c.collectReady()
	switch shown, _ := plan.findSurvivor(c.config.Name); {
	case shown.Incarnation != c.incarnation:
		return fmt.Errorf("node %q has restarted since its state was shown; repeat the command", c.config.Name)
	case c.leaderID != 0 || shown.Last != c.last || c.getTerm() >= plan.Term || c.applies.isInstalling:
		return fmt.Errorf("node %q has had a leader since its state was shown; repeat the command", c.config.Name)
	case shown.Committed.Position != c.latestMembership.Position:
		return fmt.Errorf("node %q has learned another membership since its state was shown; repeat the command", c.config.Name)
	}
	for _, peer := range c.ListPeers() {
		if _, isSurvivor := plan.findSurvivor(peer.Name); !isSurvivor && c.isRunning(peer.Name) && !c.getLastPing(peer.Name).HasNoData {
			return fmt.Errorf("node %q is not missing: node %q receives its messages", peer.Name, c.config.Name)
		}
	}
	return nil
}

// isAwaitingPlan reports that this node has accepted a plan and has seen no effect of it. It then neither takes part in Raft
// nor helps a returning node to recover.
func (c *Core) isAwaitingPlan() bool {
	return c.tick < c.override.acceptanceExpiryTick && c.latestMembership.Position.Term < c.override.plan.Term
}

func (c *Core) isOverridden() bool { return c.tick < c.override.waiverExpiryTick }

// renewWaiver counts the survivors that do not count according to this node's log, or to the entries that it awaits from Source.
// Once the plan is complete on this node, it covers no survivor that was active when the plan was built.
func (c *Core) renewWaiver() {
	override, source := &c.override, c.override.plan.Source
	override.waiverExpiryTick, override.countedIDs = c.tick+uint64(WaiverDuration/TickInterval), nil
	for _, survivor := range override.plan.Survivors {
		if c.applied.Term > override.plan.Term && !override.plan.isShownInactive(survivor) {
			continue
		}
		isInactive := func(membership Membership) bool {
			member, isMember := membership.FindByID(survivor.ID)
			return c.membership.Position.IsBefore(membership.Position) && (!isMember || member.Stage != StageActive)
		}
		if !c.isCounted(survivor.ID) || isInactive(source.Committed) || slices.ContainsFunc(source.Pending, isInactive) {
			override.countedIDs = append(override.countedIDs, survivor.ID)
		}
	}
}

// narrowWaiver runs when c.membership changes, so that a waiver of any age covers no later suspension. A leader deletes
// from countedIDs each survivor that it has resumed. A follower deletes all, because a snapshot can skip a resumption.
func (c *Core) narrowWaiver() {
	if c.membership.Position.Term < c.override.plan.Term {
		return
	}
	c.override.countedIDs = slices.DeleteFunc(c.override.countedIDs, func(id uint64) bool {
		member, _ := c.membership.FindByID(id)
		return !c.isLeader() || member.Stage == StageActive
	})
}

// tickOverride ends the waiver once the ordinary rules suffice.
func (c *Core) tickOverride() {
	isServing := func(member Member) bool { return member.Stage == StageActive && c.isHealthy(member.Name) }
	if c.isOverridden() && len(c.members.unapplied) == 0 && c.canServe() && c.membership.hasMajority(isServing) {
		c.override.waiverExpiryTick = 0
	}
}

// isShownInactive reports whether survivor is suspended, in transition or being removed according to any of Survivors.
func (p *RecoveryPlan) isShownInactive(survivor LogSummary) bool {
	isInactive := func(membership Membership) bool {
		member, isMember := membership.FindByID(survivor.ID)
		return !isMember || member.Stage != StageActive
	}
	return survivor.HasData() && slices.ContainsFunc(p.Survivors, func(other LogSummary) bool {
		return other.HasData() && (isInactive(other.Committed) || slices.ContainsFunc(other.Pending, isInactive))
	})
}

// CountsInactiveSurvivor reports whether the plan is a waiver that may count a survivor whose report the missing nodes do not await.
func (p *RecoveryPlan) CountsInactiveSurvivor() bool {
	return p.Replacement == nil && len(p.MissingNames) > 0 && slices.ContainsFunc(p.Survivors, p.isShownInactive)
}
