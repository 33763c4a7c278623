package protocol

import (
	"fmt"
	"strings"

	"github.com/sketchmix/sketchmix/internal/common/generation"
)

// The values of Wait.Cause.
const (
	WaitForNodes      = "nodes"
	WaitForWitnesses  = "witnesses"
	WaitForGeneration = "generation"
)

// Wait describes why a node does not serve, if no timeout will change that. Otherwise it is zero.
type Wait struct {
	Cause string
	// Description follows the node's name in a sentence, and Remedy is an instruction for the administrator.
	Description, Remedy string
}

func (c *Core) describeWait() Wait {
	if c.isFenced() {
		return Wait{
			WaitForGeneration, fmt.Sprintf("is sealed until it reaches generation %s of the cluster", c.seal.Generation),
			"start the nodes that have that generation, or else run `sketchmix cluster recover`",
		}
	}
	if c.raft == nil || c.leaderID != 0 {
		return Wait{}
	}
	state, names := "is recovering", c.listAwaitedPeers()
	if c.isVerified() && !c.membership.hasMajority(func(member Member) bool { return c.isCounted(member.ID) && c.isRunning(member.Name) }) {
		state = "has no contact with a leader"
		for _, member := range c.membership.Members {
			if c.isCountedVoter(member) && !c.isRunning(member.Name) {
				names = append(names, member.Name)
			}
		}
	}
	if len(names) > 0 {
		return Wait{
			WaitForNodes, state + " and waits for " + strings.Join(names, ", "),
			"start the missing nodes, or if they are lost, run `sketchmix cluster recover`",
		}
	}
	if c.recovery.witnessNonce == 0 {
		return Wait{}
	}
	missingCount, studios := c.recovery.witnesses.CountMissing(c.recovery.testimonies)
	if missingCount == 0 {
		return Wait{}
	}
	_, all := c.recovery.witnesses.CountMissing(nil)
	return Wait{
		WaitForWitnesses,
		fmt.Sprintf("has restarted and waits for %s, or for %d more of %d studios to confirm that its history is current",
			strings.Join(c.summarizeReports().silentNames, ", "), missingCount, len(all)),
		fmt.Sprintf("start those nodes or the studios' agents (%s), or else run `sketchmix cluster recover`", generation.FormatStudios(studios)),
	}
}
