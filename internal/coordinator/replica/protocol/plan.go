package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	termsPerEpoch = 1 << 20
	// rollbackTermOffset is the first term of an epoch whose recovery may have lost writes. It exceeds the number of elections
	// between two recoveries.
	rollbackTermOffset = termsPerEpoch / 2
	// maxReleaseEpoch separates the epochs of 178d49d, which count from 1, from those that are a Unix time.
	maxReleaseEpoch = 1 << 20
)

// ErrNoSurvivor reports that no node with data takes part in a recovery.
var ErrNoSurvivor = errors.New("no node with data answers: start the nodes, or restore a backup with `sketchmix cluster restore`")

// getEpoch returns the epoch of a term. Each recovery begins one, whose history outranks those of all earlier epochs.
func getEpoch(term uint64) uint64 { return term / termsPerEpoch }

// isReleaseRecoveryTerm reports whether a recovery by 178d49d began the epoch of term.
func isReleaseRecoveryTerm(term uint64) bool {
	return getEpoch(term) > 0 && getEpoch(term) <= maxReleaseEpoch
}

// IsRollbackBetween reports whether term belongs to a recovery after previousTerm that may have lost acknowledged writes.
func IsRollbackBetween(previousTerm, term uint64) bool {
	return getEpoch(term) > getEpoch(previousTerm) && term%termsPerEpoch >= rollbackTermOffset
}

// PredatesRecovery reports whether the sender of p has data, and is unaware of a recovery that membership follows.
func (p *Ping) PredatesRecovery(membership Membership) bool {
	return !p.HasNoData && getEpoch(p.MembershipTerm) < getEpoch(membership.Position.Term)
}

// LogSummary is what one run of a node holds.
type LogSummary struct {
	Name, ClusterID                    string
	ID, Incarnation, Term, CommitIndex uint64
	// Last is zero on a node without data.
	Last, Applied Position
	// Committed is the latest membership that the node knows to be committed. It can be beyond Last.
	Committed Membership
	// Pending are the later memberships in the node's log.
	Pending []Membership `json:",omitempty"`
	// AcceptedTerm is the highest Term of a RecoveryPlan that any run on this data directory has accepted.
	AcceptedTerm uint64 `json:",omitempty"`
	// HasAcceptedWaiver reports that any run on this data directory has accepted a plan without a Replacement.
	HasAcceptedWaiver bool `json:",omitempty"`
	// AcceptedReplacements are those that any run on this data directory has accepted, and that another node may have started.
	AcceptedReplacements []AcceptedReplacement `json:",omitempty"`
	// IsBelowLevel3 reports that the node has not applied feature level 3, so members may have run 178d49d after its last entry.
	// The Core does not know the level, so the node's server sets it.
	IsBelowLevel3 bool `json:",omitempty"`
	// ReleaseLearnerEpochs holds, by Raft ID, the epoch of 178d49d in which the node's committed log promotes a learner.
	ReleaseLearnerEpochs map[uint64]uint64 `json:",omitempty"`
}

// HasData reports whether the node has a log.
func (s LogSummary) HasData() bool { return s.Last.Index > 0 }

func (c *Core) summarizeLog() LogSummary {
	summary := LogSummary{
		Name: c.config.Name, ClusterID: c.identity.ClusterID, ID: c.identity.ID, Incarnation: c.incarnation,
		Term: c.hardState.Term, CommitIndex: c.hardState.Commit, Last: c.last, Applied: c.applied, Committed: c.latestMembership,
		AcceptedTerm: c.acceptedTerm, HasAcceptedWaiver: c.hasAcceptedWaiver,
		AcceptedReplacements: slices.Clone(c.acceptedReplacements), ReleaseLearnerEpochs: c.releaseLearnerEpochs,
	}
	for _, membership := range c.members.unapplied {
		if c.latestMembership.Position.IsBefore(membership.Position) {
			summary.Pending = append(summary.Pending, membership)
		}
	}
	return summary
}

// RecoveryRecord is what the administrator's home keeps of a recovery that may have taken effect.
type RecoveryRecord struct {
	ClusterID string    `json:"cluster_id"`
	Term      uint64    `json:"term"`
	Time      time.Time `json:"time"`
	// SurvivorIDs holds, by name, the Raft IDs of the nodes that could continue its history.
	SurvivorIDs map[string]uint64 `json:"survivor_ids"`
	// ContinuedTerm is the last term in the log of Source if the plan had no Replacement, and otherwise 0.
	ContinuedTerm uint64 `json:"continued_term,omitempty"`
}

// RecoveryPlan says how the survivors serve without the missing nodes. It rests on the administrator's assertion that those
// are down and that no survivor's disk is an old copy, which no node can verify.
type RecoveryPlan struct {
	// Term begins the recovery's epoch, and identifies the plan among those that a node has accepted.
	Term uint64
	// CreationTime distinguishes the plans of concurrent commands, which can have the same Term.
	CreationTime time.Time `json:",omitzero"`
	// Survivors are all nodes that answer, with or without data.
	Survivors []LogSummary
	// Source is the survivor with the most current log.
	Source LogSummary
	// MissingNames are the members that have a Raft ID and do not answer.
	MissingNames []string
	// Replacement is nil if the survivors are a majority with every write, and only waive the reports of the missing nodes.
	// Otherwise Source commits it without a quorum.
	Replacement *MemberChange
	// RetiredNames are the members that Replacement leaves without a Raft ID. They discard their data if they return.
	RetiredNames []string
	// Risks are the reasons for which Source may lack acknowledged writes. Without one, the assertion proves that it has all.
	Risks []string
	// MixNumberBound is that of the request with which a node accepts the plan. The node's server sets it.
	MixNumberBound MixNumberBound `json:",omitzero"`
}

// BuildRecoveryPlan plans the recovery of a cluster without a leader. records are those of earlier recoveries.
func BuildRecoveryPlan(survivors []LogSummary, records []RecoveryRecord, now time.Time) (RecoveryPlan, error) {
	// The time ranks a recovery above one that neither the survivors nor the records know of.
	plan, epoch := RecoveryPlan{CreationTime: now, Survivors: survivors}, uint64(max(now.Unix(), 0))
	var committed Membership
	for _, survivor := range survivors {
		epoch = max(epoch, getEpoch(max(survivor.Term, survivor.AcceptedTerm, survivor.Committed.Position.Term))+1)
		for _, accepted := range survivor.AcceptedReplacements {
			epoch = max(epoch, getEpoch(accepted.Term)+1)
		}
		if survivor.HasData() && committed.Position.IsBefore(survivor.Committed.Position) {
			committed = survivor.Committed
		}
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
	for _, record := range records {
		if record.ClusterID == plan.Source.ClusterID {
			epoch = max(epoch, getEpoch(record.Term)+1)
		}
	}
	plan.Term = epoch * termsPerEpoch
	// A leader may have counted its quorums in any of these memberships.
	memberships := append([]Membership{committed}, slices.DeleteFunc(slices.Clone(plan.Source.Pending), func(pending Membership) bool {
		return !committed.Position.IsBefore(pending.Position)
	})...)
	plan.listMissingMembers(memberships)
	if plan.listRisks(memberships, records); len(plan.Risks) > 0 {
		plan.Term += rollbackTermOffset
	}
	needsReplacement := func(membership Membership) bool {
		source, _ := membership.FindByID(plan.Source.ID)
		return !source.IsVoter || !membership.hasMajority(plan.isRetained)
	}
	// A missing node that may hold another history must be retired, even if the survivors are a majority.
	if len(plan.Risks) > 0 || len(plan.listUnresolvedReplacements()) > 0 || slices.ContainsFunc(memberships, needsReplacement) {
		plan.buildReplacement(committed)
	}
	return plan, nil
}

func (p *RecoveryPlan) findSurvivor(name string) (LogSummary, bool) {
	if i := slices.IndexFunc(p.Survivors, func(survivor LogSummary) bool { return survivor.Name == name }); i >= 0 {
		return p.Survivors[i], true
	}
	return LogSummary{}, false
}

// isRetained reports whether a survivor has the member's data directory, and can follow the log of Source.
func (p *RecoveryPlan) isRetained(member Member) bool {
	survivor, _ := p.findSurvivor(member.Name)
	return survivor.HasData() && survivor.ID == member.ID && survivor.CommitIndex <= p.Source.Last.Index
}

func (p *RecoveryPlan) listMissingMembers(memberships []Membership) {
	for _, membership := range memberships {
		for _, member := range membership.Members {
			if _, isSurvivor := p.findSurvivor(member.Name); !isSurvivor && member.ID != 0 && !slices.Contains(p.MissingNames, member.Name) {
				p.MissingNames = append(p.MissingNames, member.Name)
			}
		}
	}
}

// mayFollowRelease reports whether a recovery by 178d49d, which stores no record, may have affected an entry that Source lacks.
// Such a recovery ends with the process, and the entry that raises the feature level to 3 follows every member's upgrade.
func (p *RecoveryPlan) mayFollowRelease() bool {
	return !slices.ContainsFunc(p.Survivors, func(survivor LogSummary) bool { return survivor.HasData() && !survivor.IsBelowLevel3 })
}

// mayHaveLostReleaseQuorum reports whether a survivor has the term of a recovery by 178d49d without a majority, and the lost nodes
// may have been a quorum in it. That release kept at most half of the members as voters, before any log showed which.
// It retired only voters, so each quorum also counts the voters that were promoted since.
func (p *RecoveryPlan) mayHaveLostReleaseQuorum(membership Membership) bool {
	lostCount := 0
	for _, member := range membership.Members {
		if member.ID != 0 && !p.isRetained(member) {
			lostCount++
		}
	}
	return p.mayFollowRelease() && slices.ContainsFunc(p.Survivors, func(survivor LogSummary) bool {
		if !isReleaseRecoveryTerm(survivor.Term) || lostCount <= p.countPromotedSurvivors(membership, getEpoch(survivor.Term)) {
			return false
		}
		if member, _ := membership.FindByID(survivor.ID); !member.IsVoter {
			return lostCount >= 1
		}
		// The smallest quorum that excludes a voter is 2 of 3.
		return lostCount >= 2 && len(membership.Members)/2 >= 3
	})
}

// countPromotedSurvivors returns the number of retained voters of membership that were learners in epoch or a later one.
func (p *RecoveryPlan) countPromotedSurvivors(membership Membership, epoch uint64) (count int) {
	for _, member := range membership.Members {
		wasLearner := slices.ContainsFunc(p.Survivors, func(survivor LogSummary) bool { return survivor.ReleaseLearnerEpochs[member.ID] >= epoch })
		if wasLearner && member.IsVoter && p.isRetained(member) {
			count++
		}
	}
	return count
}

// mayFollowWaiver reports whether records or the survivors show a recovery that may have been a waiver. Neither a log nor
// the time proves that a waiver has ended on a lost node.
func (p *RecoveryPlan) mayFollowWaiver(records []RecoveryRecord) bool {
	return p.mayFollowRelease() || slices.ContainsFunc(p.Survivors, func(survivor LogSummary) bool {
		return survivor.HasAcceptedWaiver || getEpoch(max(survivor.Term, survivor.Committed.Position.Term)) > 0
	}) || slices.ContainsFunc(records, func(record RecoveryRecord) bool {
		return record.ClusterID == p.Source.ClusterID && record.ContinuedTerm != 0
	})
}

// listRisks relies on this argument. The first committed entry that Source lacks had a quorum in one of memberships, without
// any survivor. A suspended voter was no part of it, unless it is resuming in a later one or a waiver counted it.
// Only a Replacement commits without a quorum, so the argument covers an earlier plan without one, wherever that has started.
func (p *RecoveryPlan) listRisks(memberships []Membership, records []RecoveryRecord) {
	hasLostMajority := func(isCounted func(Member) bool) bool {
		return slices.ContainsFunc(memberships, func(membership Membership) bool {
			return membership.hasMajority(func(member Member) bool { return !p.isRetained(member) && isCounted(member) })
		})
	}
	mayHaveCounted := func(member Member) bool {
		return slices.ContainsFunc(memberships, func(membership Membership) bool {
			current, isMember := membership.FindByID(member.ID)
			return isMember && (current.Stage == StageActive || current.Stage == StageResuming)
		}) || p.mayFollowWaiver(records)
	}
	if hasLostMajority(mayHaveCounted) {
		p.Risks = append(p.Risks, "the lost nodes were a majority")
	}
	if position := memberships[0].Position; p.Source.Last.IsBefore(position) {
		p.Risks = append(p.Risks, fmt.Sprintf("no survivor has the committed entry %d of term %d", position.Index, position.Term))
	}
	if slices.ContainsFunc(p.listUnresolvedReplacements(), p.hasLostQuorumOf) {
		p.Risks = append(p.Risks, "the lost nodes were a majority in an earlier recovery that a survivor has accepted")
	}
	if slices.ContainsFunc(p.listUnresolvedReplacements(), func(accepted AcceptedReplacement) bool { return accepted.IsDamaged }) {
		p.Risks = append(p.Risks, "the lost nodes may have been a majority in an earlier recovery whose record on a survivor is damaged")
	}
	if slices.ContainsFunc(memberships, p.mayHaveLostReleaseQuorum) {
		p.Risks = append(p.Risks, "the lost nodes may have been a majority in a recovery by an earlier release")
	}
	for _, record := range records {
		// Another epoch in ContinuedTerm may have begun with a Replacement. A waiver counts a voter in any stage.
		hasSameQuorums := record.ContinuedTerm != 0 && getEpoch(record.ContinuedTerm) == getEpoch(p.Source.Last.Term)
		if hasSameQuorums && !hasLostMajority(func(Member) bool { return true }) {
			continue
		}
		var lostNames []string
		for name, id := range record.SurvivorIDs {
			if !p.isRetained(Member{Peer: Peer{Name: name}, ID: id}) {
				lostNames = append(lostNames, name)
			}
		}
		if slices.Sort(lostNames); record.ClusterID == p.Source.ClusterID && p.Source.Last.Term < record.Term && len(lostNames) > 0 {
			p.Risks = append(p.Risks, fmt.Sprintf("every survivor predates the recovery of %s, since which only %v may hold writes",
				record.Time.UTC().Format(time.RFC3339), lostNames))
		}
	}
}

func (p *RecoveryPlan) buildReplacement(committed Membership) {
	p.Replacement = &MemberChange{Version: committed.Version}
	members := committed.Members
	if _, isMember := committed.FindByName(p.Source.Name); !isMember {
		source, _ := p.Source.Committed.FindByName(p.Source.Name)
		members = append(slices.Clone(members), source)
	}
	for _, member := range members {
		next := Member{Peer: member.Peer}
		switch {
		case member.Name == p.Source.Name:
			next.ID, next.IsVoter = p.Source.ID, true
		case p.isRetained(member):
			next.ID, next.IsVoter = member.ID, member.IsVoter
		case member.ID != 0:
			p.RetiredNames = append(p.RetiredNames, member.Name)
		default:
			next = member
		}
		p.Replacement.Members = append(p.Replacement.Members, next)
	}
}

// BuildRecord returns what the administrator's home must store before the plan starts.
func (p *RecoveryPlan) BuildRecord(now time.Time) RecoveryRecord {
	record := RecoveryRecord{ClusterID: p.Source.ClusterID, Term: p.Term, Time: now, SurvivorIDs: map[string]uint64{}}
	if p.Replacement == nil {
		record.ContinuedTerm = p.Source.Last.Term
	}
	for _, survivor := range p.Survivors {
		isReplaced := false
		if p.Replacement != nil {
			_, isMember := Membership{Members: p.Replacement.Members}.FindByID(survivor.ID)
			isReplaced = !isMember
		}
		if survivor.HasData() && !isReplaced {
			record.SurvivorIDs[survivor.Name] = survivor.ID
		}
	}
	return record
}

// ListStarters returns the names of the survivors on which the plan is started, once all with data have accepted it.
func (p *RecoveryPlan) ListStarters() (names []string) {
	for _, survivor := range p.Survivors {
		if survivor.HasData() && (p.Replacement == nil || survivor.Name == p.Source.Name) {
			names = append(names, survivor.Name)
		}
	}
	return names
}

// IsCompleteOn reports whether a node has applied an entry that a leader committed after the plan started.
func (p *RecoveryPlan) IsCompleteOn(summary LogSummary) bool { return summary.Applied.Term > p.Term }

// AreSurvivorsActiveOn reports whether the plan is complete on a node, and every survivor that is a member is active in its applied
// membership. The node then counts them without a waiver.
func (p *RecoveryPlan) AreSurvivorsActiveOn(summary LogSummary) bool {
	isInactive := func(survivor LogSummary) bool {
		member, isMember := summary.Committed.FindByID(survivor.ID)
		return survivor.HasData() && isMember && member.Stage != StageActive
	}
	return p.IsCompleteOn(summary) && !summary.Applied.IsBefore(summary.Committed.Position) && !slices.ContainsFunc(p.Survivors, isInactive)
}

// CountRetainedVoters returns the number of survivors that are voters in the committed membership of Source.
func (p *RecoveryPlan) CountRetainedVoters() (count int) {
	for _, member := range p.Source.Committed.Members {
		if member.IsVoter && p.isRetained(member) {
			count++
		}
	}
	return count
}
