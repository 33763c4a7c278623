package protocol

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// epochTieBreakRange bounds the random step between two epochs that the clock does not order.
const epochTieBreakRange = 61

// ErrNoSurvivor reports that no node with data takes part in a recovery.
var ErrNoSurvivor = errors.New("no node with data answers: start the nodes, or restore a backup with `sketchmix cluster restore`")

// LogSummary is what one run of a node holds.
type LogSummary struct {
	// Version is the node's protocol version. It is absent below version 3.
	Version                            uint32
	Name, ClusterID                    string
	ID, Incarnation, Term, CommitIndex uint64
	// Last is zero on a node without data.
	Last, Applied Position
	// Committed is the latest membership that the node has applied or learned from a peer. It can be beyond Last.
	Committed Membership
	// Pending are the later memberships in the node's log.
	Pending []Membership `json:",omitempty"`
	Seal    Seal         `json:",omitzero"`
	// IsBelowLevel3 reports that the node has not applied feature level 3, so members may have run 178d49d after its last entry.
	// The Core does not know the level, so the node's server sets it.
	IsBelowLevel3 bool `json:",omitempty"`
}

// HasData reports whether the node has a log.
func (s LogSummary) HasData() bool { return s.Last.Index > 0 }

func (c *Core) summarizeLog() LogSummary {
	summary := LogSummary{
		Version: Version, Name: c.config.Name, ClusterID: c.identity.ClusterID, ID: c.identity.ID, Incarnation: c.incarnation,
		Term: c.hardState.Term, CommitIndex: c.hardState.Commit, Last: c.last, Applied: c.applied, Committed: c.latestMembership,
		Seal: c.seal,
	}
	for _, membership := range c.members.unapplied {
		if c.latestMembership.Position.IsBefore(membership.Position) {
			summary.Pending = append(summary.Pending, membership)
		}
	}
	return summary
}

// findLastCommitted includes the memberships that the node has yet to apply.
func (s LogSummary) findLastCommitted() Membership {
	for _, pending := range slices.Backward(s.Pending) {
		if pending.Position.Index <= s.CommitIndex {
			return pending
		}
	}
	return s.Committed
}

// RecoveryPlan says how the survivors serve without the missing nodes. It rests on the administrator's assertion that those
// are down and that no survivor's disk is an old copy, which no node can verify.
type RecoveryPlan struct {
	// Seal is what each survivor with data, and then the administrator's home, stores before the start.
	Seal Seal
	// Term is that of the Replacement, in the epoch of Seal.
	Term uint64
	// Survivors are all nodes that answer, with or without data.
	Survivors []LogSummary
	// Source is the survivor with the most current log.
	Source LogSummary
	// MissingNames are the members that have a Raft ID and do not answer.
	MissingNames []string
	// Replacement is what Source commits without a quorum.
	Replacement MemberChange
	// RetiredNames are the members that Replacement leaves without a Raft ID. They discard their data if they return.
	RetiredNames []string
	// Risks are the reasons for which Source may lack acknowledged writes. Without one, the assertion proves that it has all.
	Risks []string
}

// BuildRecoveryPlan plans a recovery. homeSeals holds, by cluster ID, those of the administrator's home.
func BuildRecoveryPlan(survivors []LogSummary, homeSeals map[string][]Seal, now time.Time) (RecoveryPlan, error) {
	plan := RecoveryPlan{Survivors: survivors}
	var committed Membership
	var seals []Seal
	for _, survivor := range survivors {
		if last := survivor.findLastCommitted(); survivor.HasData() && committed.Position.IsBefore(last.Position) {
			committed = last
		}
		seals = append(seals, survivor.Seal)
	}
	for _, survivor := range survivors {
		if survivor.HasData() && plan.Source.HasData() && survivor.ClusterID != plan.Source.ClusterID {
			return plan, fmt.Errorf("nodes %q and %q belong to different clusters: stop the one that a restore has replaced",
				plan.Source.Name, survivor.Name)
		}
		member, _ := committed.FindByID(survivor.ID)
		if survivor.HasData() && (plan.Source.Last.IsBefore(survivor.Last) || plan.Source.Last == survivor.Last && member.IsVoter) {
			plan.Source = survivor
		}
	}
	if !plan.Source.HasData() {
		return plan, ErrNoSurvivor
	}
	seals = append(seals, homeSeals[plan.Source.ClusterID]...)
	// A leader may have counted its quorums in any of these memberships.
	memberships := append([]Membership{committed}, slices.DeleteFunc(slices.Clone(plan.Source.Pending), func(pending Membership) bool {
		return !committed.Position.IsBefore(pending.Position)
	})...)
	lastEpoch := findLastEpoch(survivors, seals)
	plan.listMissingMembers(memberships)
	for _, seal := range seals {
		if seal.isUnfinishedIn(memberships[len(memberships)-1]) {
			plan.Seal.Inherit(seal)
		}
	}
	plan.listRisks(memberships, lastEpoch > 0 && committed.Version < generationVersion)
	plan.buildReplacement(committed)

	// The time ranks a recovery above one that neither the survivors nor the home know of.
	if plan.Seal.Epoch = uint64(max(now.Unix(), 0)); plan.Seal.Epoch <= lastEpoch {
		plan.Seal.Epoch = lastEpoch + 1 + uint64(now.Nanosecond())%epochTieBreakRange
	}
	if plan.Term = plan.Seal.Epoch * termsPerEpoch; len(plan.Risks) > 0 {
		plan.Term += rollbackTermOffset
		plan.Seal.RollbackCount++
	}
	return plan, nil
}

func findLastEpoch(survivors []LogSummary, seals []Seal) (epoch uint64) {
	for _, survivor := range survivors {
		epoch = max(epoch, getEpoch(survivor.Term), getEpoch(survivor.Committed.Position.Term))
	}
	for _, seal := range seals {
		epoch = max(epoch, seal.Epoch)
	}
	return epoch
}

func (p *RecoveryPlan) findSurvivor(name string) (LogSummary, bool) {
	if i := slices.IndexFunc(p.Survivors, func(survivor LogSummary) bool { return survivor.Name == name }); i >= 0 {
		return p.Survivors[i], true
	}
	return LogSummary{}, false
}

// isRetained reports whether a survivor has the data directory of that Raft ID, and can follow the log of Source.
func (p *RecoveryPlan) isRetained(name string, id uint64) bool {
	survivor, _ := p.findSurvivor(name)
	return survivor.HasData() && survivor.ID == id && survivor.CommitIndex <= p.Source.Last.Index
}

func (p *RecoveryPlan) listMissingMembers(memberships []Membership) {
	for _, membership := range memberships {
		for _, member := range membership.Members {
			if _, isSurvivor := p.findSurvivor(member.Name); !isSurvivor && member.ID != 0 {
				p.MissingNames = appendDistinct(p.MissingNames, member.Name)
			}
		}
	}
}

func appendDistinct[Value comparable](values []Value, additions ...Value) []Value {
	for _, addition := range additions {
		if !slices.Contains(values, addition) {
			values = append(values, addition)
		}
	}
	return values
}

// listRisks relies on this argument. The first committed entry that Source lacks either had a quorum in one of memberships,
// without any survivor, or among the voters of an unfinished seal. A suspended voter was no part of that quorum, unless it
// is resuming in a later membership, or mayCountSuspended reports a recovery under protocol version 2.
func (p *RecoveryPlan) listRisks(memberships []Membership, mayCountSuspended bool) {
	isLostAndCounted := func(member Member) bool {
		return !p.isRetained(member.Name, member.ID) && (mayCountSuspended || slices.ContainsFunc(memberships, func(other Membership) bool {
			current, isMember := other.FindByID(member.ID)
			return isMember && (current.Stage == StageActive || current.Stage == StageResuming)
		}))
	}
	if slices.ContainsFunc(memberships, func(membership Membership) bool { return membership.hasMajority(isLostAndCounted) }) {
		p.Risks = append(p.Risks, "the lost nodes were a majority")
	}
	if position := memberships[0].Position; p.Source.Last.IsBefore(position) {
		p.Risks = append(p.Risks, fmt.Sprintf("no survivor has the committed entry %d of term %d", position.Index, position.Term))
	}
	var lostNames []string
	for _, voters := range p.Seal.VoterSets {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(voters)), func(name string) bool { return p.isRetained(name, voters[name]) })
		if 2*len(names) > len(voters) {
			lostNames = appendDistinct(lostNames, names...)
		}
	}
	if len(lostNames) > 0 {
		p.Risks = append(p.Risks, fmt.Sprintf("every survivor predates a recovery or growth since which only %v may hold writes", lostNames))
	}
	if !slices.ContainsFunc(p.Survivors, func(survivor LogSummary) bool { return survivor.HasData() && !survivor.IsBelowLevel3 }) {
		p.Risks = append(p.Risks, "the survivors are below feature level 3, whose releases keep no record of a recovery")
	}
}

func (p *RecoveryPlan) buildReplacement(committed Membership) {
	p.Replacement.Version = Version
	members, voters := committed.Members, map[string]uint64{}
	if _, isMember := committed.FindByName(p.Source.Name); !isMember {
		source, _ := p.Source.Committed.FindByName(p.Source.Name)
		members = append(slices.Clone(members), source)
	}
	for _, member := range members {
		next := Member{Peer: member.Peer}
		switch {
		case member.Name == p.Source.Name:
			next.ID, next.IsVoter = p.Source.ID, true
		case p.isRetained(member.Name, member.ID):
			next.ID, next.IsVoter = member.ID, member.IsVoter
		case member.ID != 0:
			p.RetiredNames = append(p.RetiredNames, member.Name)
		default:
			next = member
		}
		if p.Replacement.Members = append(p.Replacement.Members, next); next.IsVoter {
			voters[next.Name] = next.ID
		}
	}
	p.Seal.Inherit(Seal{VoterSets: []map[string]uint64{voters}})
}
