package protocol

import (
	"maps"
	"slices"
)

// A suspended or retired member that is silent may have recovered the cluster without this node, and no node that answers
// would know. The studios would: once a majority of them has pinned the later generation, no majority testifies to this one.

// HandleTestimony records that the named studio has pinned no generation above this node's. It must have read its pin after it
// received Status.WitnessNonce, and so after the last report: a recovery can take place while an active voter is missing.
func (c *Core) HandleTestimony(studio string, pinned Generation, nonce uint64) {
	_, isWitness := c.recovery.testimonies[studio]
	if isWitness && nonce == c.recovery.witnessNonce && !c.latestMembership.getGeneration().IsBefore(pinned) {
		c.recovery.testimonies[studio] = true
	}
}

// hasWitnessMajority begins to collect testimonies, and reports whether they suffice. They do if there is no witness.
func (c *Core) hasWitnessMajority() bool {
	if c.recovery.testimonies == nil {
		if c.applied.Index < c.hardState.Commit {
			return false // The replay of the log may add witnesses.
		}
		c.recovery.testimonies, c.recovery.witnessNonce = map[string]bool{}, c.config.Random.Uint64()|1
		if c.config.ListWitnesses != nil {
			for _, studio := range c.config.ListWitnesses() {
				c.recovery.testimonies[studio] = false
			}
		}
	}
	return c.countMissingTestimonies() == 0
}

func (c *Core) countMissingTestimonies() int {
	count := min(len(c.recovery.testimonies), len(c.recovery.testimonies)/2+1)
	for _, hasTestified := range c.recovery.testimonies {
		if hasTestified && count > 0 {
			count--
		}
	}
	return count
}

func (c *Core) listSilentWitnesses() []string {
	testimonies := c.recovery.testimonies
	return slices.DeleteFunc(slices.Sorted(maps.Keys(testimonies)), func(studio string) bool { return testimonies[studio] })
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
