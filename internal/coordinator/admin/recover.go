package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	recoveryPollInterval = 250 * time.Millisecond
	// leaderTimeout is far above the time for which a leader outlasts its quorum, and above that of an election.
	leaderTimeout = 30 * time.Second
)

// ErrRecoveryNotNeeded reports that the cluster has a leader.
var ErrRecoveryNotNeeded = errors.New("the cluster has a leader and needs no recovery")

// RecoveryPlan says how the survivors can serve without the missing nodes.
type RecoveryPlan struct {
	protocol.RecoveryPlan
	// nodes holds the addresses of the survivors that have data.
	nodes []pki.Node
}

// survivor is a node that answers.
type survivor struct {
	pki.Node
	status *apiv1.NodeStatus
}

// PlanRecovery inspects a cluster that has no leader, or has a sealed node. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) (*RecoveryPlan, error) {
	survivors, err := c.findLeaderlessSurvivors(ctx)
	if err != nil {
		return nil, err
	}
	plan := new(RecoveryPlan)
	var summaries []protocol.LogSummary
	for _, node := range survivors {
		summary, err := node.decodeSummary()
		if err != nil {
			return nil, err
		}
		if summaries = append(summaries, summary); summary.HasData() {
			plan.nodes = append(plan.nodes, node.Node)
		}
	}
	seals, err := c.readSeals()
	if err == nil {
		plan.RecoveryPlan, err = protocol.BuildRecoveryPlan(summaries, seals, time.Now())
	}
	if err == nil {
		_, err = c.readRecoveryRosters(plan)
	}
	if err != nil {
		return nil, err
	}
	plan.addUnknownNodes(c.credentials.GetProfile().Nodes)
	return plan, nil
}

// addUnknownNodes lists as missing and retired each of nodes that neither answers nor is a member. It may have joined while
// the survivors were down.
func (p *RecoveryPlan) addUnknownNodes(nodes []pki.Node) {
	for _, node := range nodes {
		_, isMember := protocol.Membership{Members: p.Replacement.Members}.FindByName(node.Name)
		isSurvivor := slices.ContainsFunc(p.Survivors, func(summary protocol.LogSummary) bool { return summary.Name == node.Name })
		if !isMember && !isSurvivor && !slices.Contains(p.MissingNames, node.Name) {
			p.MissingNames, p.RetiredNames = append(p.MissingNames, node.Name), append(p.RetiredNames, node.Name)
		}
	}
}

// findLeaderlessSurvivors returns ErrRecoveryNotNeeded only after a linearizable read, because a node keeps naming a leader
// for some seconds after that has lost its quorum.
func (c *Client) findLeaderlessSurvivors(ctx context.Context) ([]survivor, error) {
	c.reportProgress("Asking the nodes for their state.")
	for startTime := time.Now(); ; {
		survivors := c.findSurvivors(ctx)
		if err := c.checkCertificates(survivors); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(survivors, survivor.hasLeader) || slices.ContainsFunc(survivors, survivor.isFenced) {
			if slices.ContainsFunc(survivors, survivor.hasUnknownLevel) && time.Since(startTime) < leaderTimeout && clock.Sleep(ctx, recoveryPollInterval) == nil {
				continue
			}
			return survivors, nil
		}
		c.reportProgress("Checking that the leader has a quorum.")
		readCtx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
		_, err := c.GetShortOverview(readCtx)
		cancel()
		if err == nil {
			return nil, ErrRecoveryNotNeeded
		}
		if time.Since(startTime) > leaderTimeout || clock.Sleep(ctx, recoveryPollInterval) != nil {
			return nil, fmt.Errorf("the nodes name a leader but answer no read; see `sketchmix cluster status`, "+
				"and repeat the command: %w", err)
		}
	}
}

func (s survivor) hasLeader() bool { return s.status.GetReplica().GetLeader() != "" }

func (s survivor) isFenced() bool {
	summary, _ := s.decodeSummary() // A node of an older release has no seal.
	return summary.IsFenced()
}

// hasUnknownLevel reports whether the node has just started, and may yet apply the committed entry of feature level 3.
func (s survivor) hasUnknownLevel() bool {
	summary, _ := s.decodeSummary() // A node of an older release reports no level.
	return summary.IsBelowLevel3 && summary.Applied.Index < summary.CommitIndex
}

// checkCertificates refuses a recovery while a certificate of the home or a survivor makes running nodes appear stopped.
func (c *Client) checkCertificates(survivors []survivor) error {
	err := cmp.Or(c.credentials.CheckOwnRevocation(), c.checkOwnExpiry())
	for _, node := range survivors {
		err = cmp.Or(err, checkNodeValidity(node.status))
	}
	return err
}

// findSurvivors asks the nodes of the profile, which can predate a change of membership, and all that those know of.
func (c *Client) findSurvivors(ctx context.Context) (survivors []survivor) {
	isAsked := map[pki.Node]bool{}
	for candidates := c.credentials.GetProfile().Nodes; len(candidates) > 0; {
		for _, node := range candidates {
			isAsked[node] = true
		}
		survivors, candidates = append(survivors, c.listSurvivors(ctx, candidates)...), nil
		for _, known := range survivors {
			for _, node := range decodeNodes(known.status.GetMembers()) {
				isSurvivor := slices.ContainsFunc(survivors, func(other survivor) bool { return other.Name == node.Name })
				if !isAsked[node] && !isSurvivor && findNode(candidates, node.Name) < 0 {
					candidates = append(candidates, node)
				}
			}
		}
	}
	slices.SortFunc(survivors, func(left, right survivor) int { return strings.Compare(left.Name, right.Name) })
	return survivors
}

func (c *Client) listSurvivors(ctx context.Context, nodes []pki.Node) (survivors []survivor) {
	for i, status := range c.probeNodes(ctx, nodes, c.credentials.GetExpiredNodeClientTLS) {
		if status != nil {
			survivors = append(survivors, survivor{Node: nodes[i], status: status})
		}
	}
	return survivors
}

func (s survivor) decodeSummary() (summary protocol.LogSummary, err error) {
	if json.Unmarshal(s.status.GetReplica().GetLogSummary(), &summary) != nil || summary.Version != protocol.Version {
		return summary, fmt.Errorf("node %q runs release %q: restart it with the release of this command, and repeat the command",
			s.Name, s.status.GetRelease())
	}
	summary.Name = s.Name
	return summary, nil
}

func findReplicaMember(replica *apiv1.ReplicaStatus, name string) *apiv1.ReplicaMember {
	for _, member := range replica.GetMembers() {
		if member.GetName() == name {
			return member
		}
	}
	return nil
}
