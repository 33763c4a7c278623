package protocol

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// overrideTicks is the lifetime of an Override. The administrator's command renews it while it waits.
	overrideTicks = 30 * ticksPerSecond
	// retirementTermStep puts the survivors above any term that the retired nodes can have reached, so that a retired node
	// that returns takes their membership for the newer one.
	retirementTermStep = 1 << 20
)

// Override is the administrator's assertion that some nodes are down and that no survivor's disk is an old copy. No node
// can verify it. If it is false, acknowledged writes can be lost.
type Override struct {
	// Incarnation is that of the Status that the administrator saw.
	Incarnation uint64
	// MissingNames are the members whose reports are waived.
	MissingNames []string
	// RetiredIDs leave the quorum without the consent of a majority, because the survivors are none. Their nodes stay
	// members without a Raft ID, and discard their data if they return.
	RetiredIDs []uint64
}

type overrideState struct {
	Override
	expiryTick uint64
}

// OverrideRecovery makes this run proceed without the missing nodes, and count suspended survivors meanwhile.
func (c *Core) OverrideRecovery(request *Request, override Override) {
	err := c.checkOverride(override)
	if c.completeRequest(request, nil, err); err != nil {
		return
	}
	if !c.isOverridden() {
		c.config.Logger.Warn(
			"an administrator overrode recovery",
			"missing",
			override.MissingNames,
			"retired_ids",
			override.RetiredIDs,
		)
	}
	isFirstRetirement := len(override.RetiredIDs) > 0 && !slices.ContainsFunc(override.RetiredIDs, c.isRetired)
	for _, member := range c.membership.Members {
		// This log can predate the removal or readmission of a voter, whose ID the administrator therefore does not see.
		if _, isCurrent := c.latestMembership.FindByID(member.ID); isFirstRetirement && member.IsVoter && !isCurrent {
			override.RetiredIDs = append(slices.Clip(override.RetiredIDs), member.ID)
		}
	}
	// A retirement cannot be withdrawn, because entries may have committed without the retired voters.
	override.RetiredIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(override.RetiredIDs, c.override.RetiredIDs))))
	c.override = overrideState{Override: override, expiryTick: c.tick + overrideTicks}
	if isFirstRetirement {
		c.raiseTerm((c.getTerm()/retirementTermStep + 1) * retirementTermStep)
	}
	c.removeRetiredFromRaftConfig()
	c.collectReady()
	c.evaluateRecoveryReports()
}

func (c *Core) checkOverride(override Override) error {
	switch {
	case override.Incarnation != c.incarnation:
		return fmt.Errorf("node %q has restarted since its state was shown; repeat the command", c.config.Name)
	case c.raft == nil:
		return fmt.Errorf("node %q has no data", c.config.Name)
	case slices.Contains(override.RetiredIDs, c.identity.ID):
		return errors.New("a node cannot retire its own Raft ID")
	}
	for _, name := range override.MissingNames {
		if c.isRunning(name) && !c.getLastPing(name).HasNoData {
			return fmt.Errorf("node %q is not missing: node %q receives its messages", name, c.config.Name)
		}
	}
	return nil
}

func (c *Core) isOverridden() bool { return c.tick < c.override.expiryTick || c.isRetiring() }

func (c *Core) isRetired(id uint64) bool {
	return id != 0 && slices.Contains(c.override.RetiredIDs, id)
}

// isRetiring reports that Raft's configuration lacks an ID that the applied membership still has.
func (c *Core) isRetiring() bool {
	return slices.ContainsFunc(c.override.RetiredIDs, func(id uint64) bool {
		_, isMember := c.membership.FindByID(id)
		return isMember
	})
}

func (c *Core) retireLostMembers() {
	for _, member := range c.membership.Members {
		if c.isRetired(member.ID) {
			c.proposeMember(Member{Peer: member.Peer})
		}
	}
}

// tickOverride ends the override once the ordinary rules suffice.
func (c *Core) tickOverride() {
	isServing := func(member Member) bool { return member.Stage == StageActive && c.isHealthy(member.Name) }
	if c.tick < c.override.expiryTick && len(c.members.unapplied) == 0 && c.canServe() && c.membership.hasMajority(isServing) {
		c.override.expiryTick = 0
	}
}
