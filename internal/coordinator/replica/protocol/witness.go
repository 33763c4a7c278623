package protocol

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/sketchmix/sketchmix/internal/common/generation"
)

// A suspended or retired member that is silent may have recovered the cluster without this node, and no node that answers
// would know. The studios would: once a quorum of them has pinned the later generation, no quorum testifies to this one.

// HandleTestimony records that the studio's home with key has pinned no generation above this node's. It must have read its pin
// after it received Status.WitnessNonce, and so after the last report: a recovery can take place while an active voter is missing.
func (c *Core) HandleTestimony(studio, key string, pinned Generation, nonce uint64) {
	if nonce != 0 && nonce == c.recovery.witnessNonce && !c.latestMembership.getGeneration().IsBefore(pinned) {
		c.recovery.testimonies[studio] = generation.AddKey(c.recovery.testimonies[studio], key)
	}
}

// isReplaying loads the witnesses of this node's log once that is applied, and reports whether it is not yet.
func (c *Core) isReplaying() bool {
	if c.recovery.witnesses == nil && c.applied.Index >= c.hardState.Commit {
		if c.recovery.witnesses = new(generation.Witnesses); c.config.GetWitnesses != nil {
			*c.recovery.witnesses = c.config.GetWitnesses()
		}
	}
	return c.recovery.witnesses == nil
}

// hasWitnessQuorum begins to collect testimonies, and reports whether they suffice. They do if there is no witness. This node's
// disk may be old, so the latest step that any member reports decides who counts.
func (c *Core) hasWitnessQuorum(summary reportSummary) bool {
	if c.isReplaying() || summary.isReplaying {
		return false
	}
	if c.recovery.witnesses.Step < summary.witnesses.Step {
		c.recovery.witnesses = &summary.witnesses
	}
	if c.recovery.witnessNonce == 0 {
		c.recovery.testimonies, c.recovery.witnessNonce = map[string]string{}, c.config.Random.Uint64()|1
	}
	missingCount, _ := c.recovery.witnesses.CountMissing(c.recovery.testimonies)
	return missingCount == 0
}

// WaitForAllMembers completes request on the leader once every member has stored a later entry, and with it the present commit
// index. That never happens while a member is down or retired, and the next step of the witnesses must wait for it.
func (c *Core) WaitForAllMembers(request *Request) {
	term, lastIndex := c.hardState.Term, c.last.Index
	c.startOperation(request, func() (*Message, error) {
		if !c.isLeader() || c.hardState.Term != term {
			return nil, ErrOutcomeUnknown
		}
		missingCount := len(c.membership.Members)
		c.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			if progress.Match > lastIndex {
				missingCount--
			}
		})
		if missingCount > 0 {
			return nil, errUndecided
		}
		return nil, nil
	})
}

func (c *Core) listFormerNames() (names []string) {
	for _, member := range c.config.KnownMembership.Membership.Members {
		names = append(names, member.Name)
	}
	return names
}

func (c *Core) isMember(name string) bool {
	_, isMember := c.latestMembership.FindByName(name)
	return isMember
}
