package protocol

import "slices"

// AcceptedReplacement is what a survivor stores of a plan with a Replacement. Source can start that plan without it, and the
// RecoveryRecord is in one administrator's home only.
type AcceptedReplacement struct {
	Term uint64 `json:"term"`
	// Index is that of the entry that Source commits at the start.
	Index      uint64 `json:"index"`
	SourceName string `json:"source_name"`
	// VoterIDs holds, by name, the Raft IDs of the voters of the Replacement. They include Source.
	VoterIDs map[string]uint64 `json:"voter_ids"`
	// MixNumberBound is that of the plan, which the home of a later recovery may not know.
	MixNumberBound MixNumberBound `json:"mix_number_bound,omitzero"`
	// IsDamaged reports that the stored record fails its checksum, so only Term is known. Any lost node may have been Source.
	IsDamaged bool `json:"is_damaged,omitempty"`
}

// MixNumberBound bounds the mix numbers of a lost history: they are at most RollbackCount skipped ranges above LastMixNumber.
type MixNumberBound struct {
	LastMixNumber uint64 `json:"last_mix_number"`
	RollbackCount uint32 `json:"rollback_count"`
}

// ComputeMixNumberBound covers each rollback after the last entry of Source that records or the survivors show.
func (p *RecoveryPlan) ComputeMixNumberBound(records []RecoveryRecord) (bound MixNumberBound) {
	isCounted := map[uint64]bool{}
	for _, record := range records {
		if record.ClusterID == p.Source.ClusterID && record.Term != p.Term && IsRollbackBetween(p.Source.Last.Term, record.Term) {
			isCounted[record.Term] = true
			bound.RollbackCount++
		}
	}
	for _, accepted := range p.listUnresolvedReplacements() {
		if !isCounted[accepted.Term] && IsRollbackBetween(p.Source.Last.Term, accepted.Term) {
			isCounted[accepted.Term] = true
			bound.RollbackCount += accepted.MixNumberBound.RollbackCount + 1
			bound.LastMixNumber = max(bound.LastMixNumber, accepted.MixNumberBound.LastMixNumber)
		}
	}
	return bound
}

// BuildAcceptedReplacement returns what the named survivor must store before it confirms the plan. Source stores nothing,
// because its log shows whether it has started.
func (p *RecoveryPlan) BuildAcceptedReplacement(name string) (accepted AcceptedReplacement, isNeeded bool) {
	if p.Replacement == nil || name == p.Source.Name {
		return accepted, false
	}
	accepted = AcceptedReplacement{Term: p.Term, Index: p.Source.Last.Index + 1, SourceName: p.Source.Name, VoterIDs: map[string]uint64{}}
	accepted.MixNumberBound = p.MixNumberBound
	for _, member := range p.Replacement.Members {
		if member.IsVoter {
			accepted.VoterIDs[member.Name] = member.ID
		}
	}
	return accepted, true
}

func (a AcceptedReplacement) getVoter(name string) Member {
	return Member{Peer: Peer{Name: name}, ID: a.VoterIDs[name], IsVoter: true}
}

// listUnresolvedReplacements returns the accepted plans that a lost node may have started after the last entry of Source.
func (p *RecoveryPlan) listUnresolvedReplacements() (unresolved []AcceptedReplacement) {
	for _, survivor := range p.Survivors {
		for _, accepted := range survivor.AcceptedReplacements {
			if p.Source.Last.Term < accepted.Term && !p.isRetained(accepted.getVoter(accepted.SourceName)) {
				unresolved = append(unresolved, accepted)
			}
		}
	}
	return unresolved
}

// hasLostQuorumOf reports whether the lost voters of an unresolved plan could commit. No retained survivor has an entry of its epoch.
func (p *RecoveryPlan) hasLostQuorumOf(accepted AcceptedReplacement) bool {
	var membership Membership
	for name := range accepted.VoterIDs {
		membership.Members = append(membership.Members, accepted.getVoter(name))
	}
	return membership.hasMajority(func(member Member) bool { return !p.isRetained(member) })
}

func (c *Core) addAcceptedReplacement(plan RecoveryPlan) {
	isKnown := slices.ContainsFunc(c.acceptedReplacements, func(known AcceptedReplacement) bool { return known.Term == plan.Term })
	if accepted, isNeeded := plan.BuildAcceptedReplacement(c.config.Name); isNeeded && !isKnown {
		c.acceptedReplacements = append(c.acceptedReplacements, accepted)
	}
}

// resolveReplacements deletes each accepted plan whose epoch this node has reached, or which ping shows to have lapsed: its Source
// serves in an earlier epoch, with a log that checkPlan refuses. At a commit index of Index, it may have started and not yet applied.
// It also deletes a plan once all members serve in an earlier epoch, because no member then holds an entry of that plan.
func (c *Core) resolveReplacements(from string, ping *Ping) {
	c.acceptedReplacements = slices.DeleteFunc(c.acceptedReplacements, func(accepted AcceptedReplacement) bool {
		sender, _ := c.latestMembership.FindByName(from)
		hasLapsed := from == accepted.SourceName && sender.ID == accepted.VoterIDs[from] && c.isServingWithout(*ping, accepted)
		if !hasLapsed && c.applied.Term < accepted.Term && !c.areAllMembersServingWithout(accepted) {
			return false
		}
		c.effects.ResolvedReplacementTerms = append(c.effects.ResolvedReplacementTerms, accepted.Term)
		return true
	})
}

// isServingWithout reports whether the sender of ping serves in the latest membership, before the epoch and beyond the index of accepted.
func (c *Core) isServingWithout(ping Ping, accepted AcceptedReplacement) bool {
	return ping.CanServe && Position{ping.MembershipTerm, ping.MembershipIndex} == c.latestMembership.Position &&
		ping.MembershipTerm < accepted.Term && ping.CommitIndex > accepted.Index
}

func (c *Core) areAllMembersServingWithout(accepted AcceptedReplacement) bool {
	return len(c.latestMembership.Members) > 0 && !slices.ContainsFunc(c.latestMembership.Members, func(member Member) bool {
		return !c.isRunning(member.Name) || !c.isServingWithout(c.getLastPing(member.Name), accepted)
	})
}
