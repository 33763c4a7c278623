package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// RecoverCluster asserts that the plan's missing nodes are down and that no survivor's disk is an old copy, and returns once
// the survivors serve. It changes nothing unless every survivor is still as the plan describes it.
func (c *Client) RecoverCluster(ctx context.Context, plan *RecoveryPlan) error {
	request, err := c.checkPlan(ctx, plan)
	if err != nil {
		return fmt.Errorf("no node was changed: %w", err)
	}
	if err := c.runPlan(ctx, plan, request); err != nil {
		return fmt.Errorf("the recovery is unfinished; repeat the command before you start a missing node: %w", err)
	}
	// A later restore must continue above the recovered cluster's mix numbers, even if its disks are lost. The cluster has
	// recovered, so a failure is no error: the next command stores the roster too.
	ctx, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	_, _ = c.refreshRoster(ctx)
	return nil
}

// checkPlan finds every refusal that it can before the first seal, and returns the request that starts plan.
func (c *Client) checkPlan(ctx context.Context, plan *RecoveryPlan) (*apiv1.StartRecoveryRequest, error) {
	request, err := c.describeLostHistory(plan)
	if err != nil {
		return nil, err
	}
	if err := c.storeSeals(plan.Source.ClusterID); err != nil {
		return nil, fmt.Errorf("the administrator's home must be writable: %w", err)
	}
	plan.Seal.LastMixNumber = request.LastMixNumber
	if request.Plan, err = json.Marshal(plan.RecoveryPlan); err == nil {
		_, err = c.sealNodes(ctx, plan.nodes, &apiv1.SealRecoveryRequest{Plan: request.Plan, IsDryRun: true})
	}
	return request, err
}

func (c *Client) runPlan(ctx context.Context, plan *RecoveryPlan, request *apiv1.StartRecoveryRequest) error {
	c.reportProgress("Sealing %s.", strings.Join(listNames(plan.nodes), ", "))
	if isLogChanged, err := c.sealNodes(ctx, plan.nodes, &apiv1.SealRecoveryRequest{Plan: request.Plan}); err != nil {
		return err
	} else if isLogChanged {
		return c.runRebuiltPlan(ctx, plan)
	}
	if err := c.storeSeals(plan.Source.ClusterID, plan.Seal); err != nil {
		return err
	}
	c.reportProgress("Continuing the log of %s.", plan.Source.Name)
	source := plan.nodes[findNode(plan.nodes, plan.Source.Name)]
	err := c.callNodes(ctx, []pki.Node{source}, func(ctx context.Context, service apiv1connect.AdminServiceClient) error {
		_, err := service.StartRecovery(ctx, connect.NewRequest(request))
		return err
	})
	if err != nil {
		return err
	}
	return c.waitForSurvivors(ctx, plan)
}

// runRebuiltPlan recovers survivors whose logs advanced until they were sealed, unless that needs another confirmation.
func (c *Client) runRebuiltPlan(ctx context.Context, confirmed *RecoveryPlan) error {
	plan, err := c.PlanRecovery(ctx)
	if err != nil {
		return err
	}
	if !slices.Equal(plan.nodes, confirmed.nodes) || len(plan.Risks) > 0 && len(confirmed.Risks) == 0 {
		return errors.New("the survivors have changed since their state was shown")
	}
	request, err := c.checkPlan(ctx, plan)
	if err != nil {
		return err
	}
	return c.runPlan(ctx, plan, request)
}

func (c *Client) sealNodes(ctx context.Context, nodes []pki.Node, request *apiv1.SealRecoveryRequest) (isLogChanged bool, err error) {
	var changeCount atomic.Int32
	err = c.callNodes(ctx, nodes, func(ctx context.Context, service apiv1connect.AdminServiceClient) error {
		response, err := service.SealRecovery(ctx, connect.NewRequest(request))
		if err == nil && response.Msg.GetIsLogChanged() {
			changeCount.Add(1)
		}
		return err
	})
	return changeCount.Load() > 0, err
}

// waitForSurvivors returns once every survivor that keeps its data serves. After leaderTimeout it suffices that one serves and the
// others have learned of the recovery. It fails if the survivors have no leader for that long.
func (c *Client) waitForSurvivors(ctx context.Context, plan *RecoveryPlan) error {
	retained := slices.DeleteFunc(slices.Clone(plan.nodes), func(node pki.Node) bool {
		member, _ := protocol.Membership{Members: plan.Replacement.Members}.FindByName(node.Name)
		return member.ID == 0
	})
	for deadline := time.Now().Add(leaderTimeout); ; {
		progress := c.summarizeProgress(retained, c.probeNodes(ctx, retained, c.credentials.GetNodeClientTLS), plan.Term)
		isOverdue, waits := time.Now().After(deadline), strings.Join(progress.waits, "; ")
		if progress.isComplete(isOverdue) {
			return nil
		} else if progress.hasLeader && !progress.isServing {
			deadline = time.Now().Add(leaderTimeout) // A survivor may be copying a snapshot.
		}
		c.reportProgress("Waiting: %s.", waits)
		if isOverdue || clock.Sleep(ctx, recoveryPollInterval) != nil {
			return fmt.Errorf("%s; check that the survivors run and reach each other's peer ports", waits)
		}
	}
}

type recoveryProgress struct {
	// waits has a sentence for each survivor that does not serve.
	waits                                []string
	hasLeader, isServing, hasUnawareNode bool
}

func (p recoveryProgress) isComplete(isOverdue bool) bool {
	return len(p.waits) == 0 || isOverdue && p.isServing && !p.hasUnawareNode
}

// summarizeProgress evaluates the status of each of nodes, which is nil without an answer, after the start of a recovery in term.
func (c *Client) summarizeProgress(nodes []pki.Node, statuses []*apiv1.NodeStatus, term uint64) (progress recoveryProgress) {
	for i, status := range statuses {
		progress.hasLeader = progress.hasLeader || status.GetReplica().GetLeader() != ""
		progress.hasUnawareNode = progress.hasUnawareNode || status == nil || survivor{status: status}.isFenced()
		if status.GetCanServe() && status.GetTerm() > term {
			progress.isServing = true
			c.pool.PreferAddress(nodes[i].ClientAddress)
		} else {
			progress.waits = append(progress.waits, nodes[i].Name+" "+describeWait(status))
		}
	}
	return progress
}

// callNodes calls all nodes at once, and returns the first error.
func (c *Client) callNodes(
	ctx context.Context, nodes []pki.Node, call func(context.Context, apiv1connect.AdminServiceClient) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			err := c.callNode(node, c.credentials.GetNodeClientTLS(node.Name), func(service apiv1connect.AdminServiceClient) error {
				return call(ctx, service)
			})
			if err != nil {
				return fmt.Errorf("recover node %q: %w", node.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
