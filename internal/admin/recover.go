package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// recoveryPollInterval is far below the 30 s after which a node forgets an override.
const recoveryPollInterval = 250 * time.Millisecond

// ErrRecoveryNotNeeded reports that the cluster has a leader.
var ErrRecoveryNotNeeded = errors.New("the cluster has a leader and needs no recovery")

// Survivor is a node that answers, with what it holds.
type Survivor struct {
	pki.Node
	Replica *apiv1.ReplicaStatus
	members []*apiv1.NodeAddress
}

// RecoveryPlan says how the survivors can serve without the missing nodes.
type RecoveryPlan struct {
	Survivors    []Survivor
	MissingNames []string
	// RetiredNames are the voters that leave the quorum, because the survivors with data are no majority.
	RetiredNames []string
	// MayLoseWrites reports that the retired voters could have committed entries without any survivor.
	MayLoseWrites bool
	retiredIDs    []uint64
}

// PlanRecovery inspects a cluster that has no leader. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context) (*RecoveryPlan, error) {
	survivors := c.listSurvivors(ctx, c.credentials.GetProfile().Nodes)
	if len(survivors) > 0 {
		// The profile can predate a change of membership.
		survivors = c.listSurvivors(ctx, decodeNodes(findLatestMembership(survivors).members))
	}
	return buildRecoveryPlan(survivors)
}

func (c *Client) listSurvivors(ctx context.Context, nodes []pki.Node) []Survivor {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	survivors := make([]Survivor, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() {
			_ = c.callNode(node, c.credentials.GetNodeClientTLS(node.Name), func(service apiv1connect.AdminServiceClient) error {
				status, err := getNodeStatus(ctx, service)
				survivors[i] = Survivor{Node: node, Replica: status.GetReplica(), members: status.GetMembers()}
				return err
			})
		})
	}
	group.Wait()
	return slices.DeleteFunc(survivors, func(survivor Survivor) bool { return survivor.Replica == nil })
}

func findLatestMembership(survivors []Survivor) Survivor {
	return slices.MaxFunc(survivors, func(left, right Survivor) int {
		return cmp.Compare(left.Replica.GetMembershipIndex(), right.Replica.GetMembershipIndex())
	})
}

func findReplicaMember(replica *apiv1.ReplicaStatus, name string) *apiv1.ReplicaMember {
	for _, member := range replica.GetMembers() {
		if member.GetName() == name {
			return member
		}
	}
	return nil
}

func buildRecoveryPlan(survivors []Survivor) (*RecoveryPlan, error) {
	errNoData := errors.New("no voter with data answers: start the nodes, or restore a backup with `sketchmix cluster restore`")
	if len(survivors) == 0 {
		return nil, errNoData
	}
	if slices.ContainsFunc(survivors, func(survivor Survivor) bool { return survivor.Replica.GetLeader() != "" }) {
		return nil, ErrRecoveryNotNeeded
	}
	plan := &RecoveryPlan{Survivors: survivors}
	voterCount, lostActiveCount := 0, 0
	for _, member := range findLatestMembership(survivors).Replica.GetMembers() {
		index := slices.IndexFunc(survivors, func(survivor Survivor) bool { return survivor.Name == member.GetName() })
		if index < 0 && member.GetRaftId() != 0 {
			plan.MissingNames = append(plan.MissingNames, member.GetName())
		}
		if !member.GetIsVoter() {
			continue
		}
		if voterCount++; index < 0 || survivors[index].Replica.GetLastIndex() == 0 {
			plan.RetiredNames, plan.retiredIDs = append(plan.RetiredNames, member.GetName()), append(plan.retiredIDs,
				member.GetRaftId())
			if !member.GetIsSuspended() {
				lostActiveCount++
			}
		}
	}
	switch survivingCount := voterCount - len(plan.retiredIDs); {
	case survivingCount == 0:
		return nil, errNoData
	case survivingCount > voterCount/2:
		plan.RetiredNames, plan.retiredIDs = nil, nil
	}
	plan.MayLoseWrites = lostActiveCount > voterCount/2
	return plan, nil
}

// RecoverCluster asserts that the plan's missing nodes are down and that no survivor's disk is an old copy, and returns once
// a survivor serves. It fails if a survivor has restarted since the plan was made.
func (c *Client) RecoverCluster(ctx context.Context, plan *RecoveryPlan) error {
	for {
		for _, survivor := range plan.Survivors {
			if survivor.Replica.GetLastIndex() == 0 {
				continue
			}
			if canServe, err := c.overrideRecovery(ctx, survivor, plan); err != nil {
				return fmt.Errorf("recover node %q: %w", survivor.Name, err)
			} else if canServe {
				return nil
			}
		}
		if err := clock.Sleep(ctx, recoveryPollInterval); err != nil {
			return fmt.Errorf("no survivor serves yet; check that they reach each other's peer ports, "+
				"and repeat the command: %w", err)
		}
	}
}

func (c *Client) overrideRecovery(ctx context.Context, survivor Survivor, plan *RecoveryPlan) (canServe bool, err error) {
	request := connect.NewRequest(&apiv1.OverrideRecoveryRequest{
		Incarnation: survivor.Replica.GetIncarnation(), MissingNodes: plan.MissingNames, RetiredRaftIds: plan.retiredIDs,
	})
	config := c.credentials.GetNodeClientTLS(survivor.Name)
	err = c.callNode(survivor.Node, config, func(service apiv1connect.AdminServiceClient) error {
		status, err := getNodeStatus(ctx, service)
		if canServe = status.GetCanServe(); err == nil && !canServe {
			_, err = service.OverrideRecovery(ctx, request)
		}
		return err
	})
	return canServe, err
}
