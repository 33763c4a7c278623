package protocol

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// The administrator's recovery has two steps. First every survivor with data stores a Seal, after which its log stays as it
// is. Then the survivor with the most current log commits a membership without the missing nodes, in one write to its disk.
// The others learn it like any committed membership. No step expires. ../model/seal.pml checks these rules.

// ErrNotSealed reports a start of a recovery on a node whose seal or log is not that of the plan.
var ErrNotSealed = errors.New("the node is not sealed for this recovery; repeat the command")

// Seal is a node's durable promise to serve no generation below its own, and to take no part in an earlier epoch.
type Seal struct {
	Generation
	// VoterSets hold Raft IDs by name. A majority of any set may hold writes of Generation, or of an earlier seal that was unfinished.
	// A voter with ID 0 is never retained.
	VoterSets []map[string]uint64 `json:"voter_sets,omitempty"`
	// The mix numbers of those writes are at most RollbackCount skipped ranges above LastMixNumber.
	LastMixNumber uint64 `json:"last_mix_number,omitempty"`
	RollbackCount uint32 `json:"rollback_count,omitempty"`
	// IsLapsed marks a plan that a node of protocol version 2 has accepted. It promises nothing, but it may have started, with
	// suspended voters in its quorums. That is excluded once all members have served with protocol version 3.
	IsLapsed bool `json:"is_lapsed,omitempty"`
}

// BuildLapsedSeal converts a plan of protocol version 2. term is 0 if it is unknown.
func BuildLapsedSeal(term uint64, voterSets ...map[string]uint64) Seal {
	seal := Seal{Generation: Generation{Epoch: max(getEpoch(term), 1)}, VoterSets: voterSets, IsLapsed: true}
	if IsRollbackBetween(0, term) {
		seal.RollbackCount = 1
	}
	return seal
}

// Inherit makes the seal cover the writes that may have followed other.
func (s *Seal) Inherit(other Seal) {
	for _, voters := range other.VoterSets {
		if !slices.ContainsFunc(s.VoterSets, func(known map[string]uint64) bool { return maps.Equal(known, voters) }) {
			s.VoterSets = append(slices.Clip(s.VoterSets), voters)
		}
	}
	s.LastMixNumber, s.RollbackCount = max(s.LastMixNumber, other.LastMixNumber), max(s.RollbackCount, other.RollbackCount)
}

// isUnfinishedIn reports whether the seal may have been followed by writes that a log with membership lacks.
func (s Seal) isUnfinishedIn(membership Membership) bool {
	return membership.getGeneration().IsBefore(s.Generation) && (!s.IsLapsed || membership.Version < generationVersion)
}

// IsFenced reports that the node's seal keeps it from serving.
func (s LogSummary) IsFenced() bool { return !s.Seal.IsLapsed && s.Seal.isUnfinishedIn(s.Committed) }

func (c *Core) isFenced() bool { return !c.seal.IsLapsed && c.seal.isUnfinishedIn(c.latestMembership) }

// isSealed reports that this node neither takes part in Raft nor helps another node to recover. One that lacks only a
// promotion does, because the election that commits the promotion on it may need its vote.
func (c *Core) isSealed() bool {
	return !c.seal.IsLapsed && getEpoch(c.latestMembership.Position.Term) < c.seal.Epoch
}

// CheckRecovery returns an error if SealRecovery would refuse plan, or if the cluster may not need it. It changes nothing.
func (c *Core) CheckRecovery(plan RecoveryPlan) error {
	err := c.checkSeal(plan)
	// Only a recovery releases a fenced survivor, so it is also permitted while the others serve.
	if err == nil && c.hasChangedSince(plan) && !slices.ContainsFunc(plan.Survivors, LogSummary.IsFenced) {
		return fmt.Errorf("node %q has had a leader or learned another membership since its state was shown; repeat the command", c.config.Name)
	}
	return err
}

// checkSeal accepts a changed log. Another survivor may be sealed already, and one late heartbeat must not leave the cluster so.
func (c *Core) checkSeal(plan RecoveryPlan) error {
	if c.raft == nil {
		return fmt.Errorf("node %q has no data; repeat the command", c.config.Name)
	}
	c.collectReady()
	switch shown, _ := plan.findSurvivor(c.config.Name); {
	case shown.Incarnation != c.incarnation:
		return fmt.Errorf("node %q has restarted since its state was shown; repeat the command", c.config.Name)
	case shown.Seal.Generation != c.seal.Generation || getEpoch(c.getTerm()) >= plan.Seal.Epoch:
		return fmt.Errorf("node %q has seen another recovery since its state was shown; repeat the command", c.config.Name)
	case c.applies.isInstalling:
		return fmt.Errorf("node %q is installing a snapshot; repeat the command", c.config.Name)
	}
	for _, peer := range c.ListPeers() {
		if _, isSurvivor := plan.findSurvivor(peer.Name); !isSurvivor && c.isRunning(peer.Name) && !c.getLastPing(peer.Name).HasNoData {
			return fmt.Errorf("node %q is not missing: node %q receives its messages", peer.Name, c.config.Name)
		}
	}
	return nil
}

func (c *Core) hasChangedSince(plan RecoveryPlan) bool {
	shown, _ := plan.findSurvivor(c.config.Name)
	return c.leaderID != 0 || shown.Last != c.last || shown.Committed.Position != c.latestMembership.Position
}

// SealRecovery completes request once plan.Seal is durable. The result is true if the log is no longer as plan describes it.
// The plan must then be built again, which finds the log unchanged.
func (c *Core) SealRecovery(request *Request, plan RecoveryPlan) {
	if err := c.checkSeal(plan); err != nil {
		c.completeRequest(request, false, err)
		return
	}
	group := c.getNextAppend()
	group.completions = append(group.completions, Completion{Request: request, Result: c.hasChangedSince(plan)})
	c.config.Logger.Warn("an administrator has sealed this node for a recovery", "epoch", plan.Seal.Epoch, "missing", plan.MissingNames)
	c.storeSeal(plan.Seal)
	c.recovery.isAttested = true
}

func (c *Core) storeSeal(seal Seal) {
	c.seal, c.effects.IsStatusChanged = seal, true
	c.getNextAppend()
	c.raiseTerm(seal.Epoch * termsPerEpoch)
	c.collectReady()
}

// dropFinishedSeal runs before a log write, whose commit index or snapshot covers c.membership.
func (c *Core) dropFinishedSeal() {
	if !c.seal.isUnfinishedIn(c.membership) {
		c.seal = Seal{}
	}
}

// StartRecovery commits the Replacement on the plan's Source. Every survivor with data must have stored the plan's Seal.
func (c *Core) StartRecovery(plan RecoveryPlan) error {
	if !c.isSealed() || c.seal.Epoch != getEpoch(plan.Term) || plan.Source.Incarnation != c.incarnation || plan.Source.Last != c.last {
		return ErrNotSealed
	}
	c.config.Logger.Warn("an administrator has started a recovery", "epoch", c.seal.Epoch, "retired", plan.RetiredNames)
	c.commitWithoutQuorum(plan.Replacement, plan.Term)
	c.collectReady()
	return nil
}

// HandlePin fences this node if a client has pinned a generation that it lacks. signerName is the node that announced it.
func (c *Core) HandlePin(pinned Generation, signerName string) {
	isKnown := c.isFenced() && !c.seal.IsBefore(pinned)
	if c.raft == nil || isKnown || !c.latestMembership.getGeneration().IsBefore(pinned) {
		return
	}
	c.config.Logger.Warn("a client has seen a later generation of the cluster", "generation", pinned, "on", signerName)
	c.dropFinishedSeal()
	seal := Seal{Generation: pinned, VoterSets: []map[string]uint64{{signerName: 0}}, RollbackCount: c.seal.RollbackCount + 1}
	seal.Inherit(c.seal)
	c.storeSeal(seal)
}

// learnPeerMembership ignores an epoch that this node has left, even if it is still replaying its log. Such a membership could
// otherwise make it discard its data.
func (c *Core) learnPeerMembership(membership Membership) {
	minEpoch := getEpoch(c.latestMembership.Position.Term)
	for _, unapplied := range c.members.unapplied {
		minEpoch = max(minEpoch, getEpoch(unapplied.Position.Term))
	}
	if c.isSealed() {
		minEpoch = max(minEpoch, c.seal.Epoch)
	}
	if getEpoch(membership.Position.Term) >= minEpoch {
		c.learnMembership(membership)
	}
}
