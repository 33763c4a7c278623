package protocol

import "cmp"

// Two histories can both hold committed entries: after an administrator's recovery without a majority, and after the nodes
// of an old, smaller membership have returned with copies of their whole homes and reached no other node.

// isOrdered reports whether one log can contain both positions.
func isOrdered(left, right Position) bool {
	termOrder := cmp.Compare(left.Term, right.Term)
	return termOrder == 0 || termOrder == cmp.Compare(left.Index, right.Index)
}

// isOfAnotherHistory reports that a committed membership can never be in this node's log.
func (c *Core) isOfAnotherHistory(position Position) bool {
	own := c.membership.Position
	switch {
	case position.Index == 0 || c.last.Index == 0:
		return false
	case !isOrdered(position, own) || !isOrdered(position, c.applied):
		return true
	case position.Index <= c.applied.Index:
		term, err := c.log.Term(position.Index)
		return position.Index > own.Index || err == nil && term != position.Term && !c.applies.isInstalling
	}
	// Nothing commits without a sole voter, and a leader has all entries of its term.
	isSoleVoter := c.membership.countVoters() == 1 && len(c.members.unapplied) == 0
	return c.isLeader() && (isSoleVoter && position.Index > own.Index || position.Term == c.last.Term && position.Index > c.last.Index)
}

// compareHistories returns a positive number if this node's history outranks the other one, to which membership belongs,
// and 0 if neither does. Within an epoch the larger membership is the true one: a minority of it was a majority of the other.
func (c *Core) compareHistories(membership Membership) int {
	return cmp.Or(
		cmp.Compare(getEpoch(c.membership.Position.Term), getEpoch(membership.Position.Term)),
		cmp.Compare(c.membership.countJoinedMembers(), membership.countJoinedMembers()),
	)
}

// lacksLatestMembership reports that this node knows of a committed entry beyond its log. It then neither leads nor serves.
func (c *Core) lacksLatestMembership() bool { return c.last.IsBefore(c.latestMembership.Position) }

// detectFork ends this Core if a leader of the latest membership lacks an entry that this node has committed.
func (c *Core) detectFork(previous Position) {
	if c.lacksLatestMembership() && previous.Index <= c.applied.Index && !c.applies.isInstalling {
		if term, err := c.log.Term(previous.Index); err == nil && term != previous.Term {
			c.effects.Err = ErrForked
		}
	}
}
