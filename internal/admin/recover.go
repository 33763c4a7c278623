package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// recoveryPollInterval is far below protocol.WaiverDuration.
	recoveryPollInterval    = 250 * time.Millisecond
	recoveriesFormatVersion = 1
	// leaderConfirmationTimeout is far above the time for which a leader outlasts its quorum.
	leaderConfirmationTimeout = 30 * time.Second
	// resumptionTimeout bounds the wait for suspended survivors to become active, from the time at which one survivor serves.
	resumptionTimeout = 30 * time.Second
)

// ErrRecoveryNotNeeded reports that the cluster has a leader.
var ErrRecoveryNotNeeded = errors.New("the cluster has a leader and needs no recovery")

// RecoveryPlan says how the survivors can serve without the missing nodes.
type RecoveryPlan struct {
	protocol.RecoveryPlan
	// nodes holds the addresses of the survivors that have data.
	nodes []pki.Node
}

// recoveriesFile lists every recovery that this home may have started.
type recoveriesFile struct {
	FormatVersion int                       `json:"format_version"`
	Recoveries    []protocol.RecoveryRecord `json:"recoveries"`
}

// survivor is a node that answers.
type survivor struct {
	pki.Node
	status *apiv1.NodeStatus
}

// PlanRecovery inspects a cluster that has no leader. It changes nothing.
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
	records, err := c.readRecoveries()
	if err == nil {
		plan.RecoveryPlan, err = protocol.BuildRecoveryPlan(summaries, records, time.Now())
	}
	if err == nil {
		_, err = c.readRecoveryRosters(plan)
	}
	if err != nil {
		return nil, err
	}
	if plan.Replacement != nil {
		plan.addUnknownNodes(c.credentials.GetProfile().Nodes)
	}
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
	for startTime := time.Now(); ; {
		survivors := c.findSurvivors(ctx)
		if err := c.checkCertificates(survivors); err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(survivors, func(node survivor) bool { return node.status.GetReplica().GetLeader() != "" }) {
			return survivors, nil
		}
		readCtx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
		_, err := c.GetOverview(readCtx)
		cancel()
		if err == nil {
			return nil, cmp.Or(checkUnawareSurvivors(survivors), ErrRecoveryNotNeeded)
		}
		if time.Since(startTime) > leaderConfirmationTimeout || clock.Sleep(ctx, recoveryPollInterval) != nil {
			return nil, fmt.Errorf("the nodes name a leader but answer no read; see `sketchmix cluster status`, "+
				"and repeat the command: %w", err)
		}
	}
}

// checkUnawareSurvivors returns an error if a node has accepted a Replacement, and its membership predates that plan while the latest
// membership does not. A retired or empty node has no Raft ID in the latest membership, and causes no error.
func checkUnawareSurvivors(survivors []survivor) error {
	var latest protocol.LogSummary
	var summaries []protocol.LogSummary
	for _, node := range survivors {
		// A node of an earlier release has no summary, and has accepted no plan.
		if summary, err := node.decodeSummary(); err == nil && summary.HasData() {
			if summaries = append(summaries, summary); latest.Committed.Position.IsBefore(summary.Committed.Position) {
				latest = summary
			}
		}
	}
	var unawareNames []string
	for _, summary := range summaries {
		_, isRetained := latest.Committed.FindByID(summary.ID)
		isUnaware := slices.ContainsFunc(summary.AcceptedReplacements, func(accepted protocol.AcceptedReplacement) bool {
			return summary.Committed.Position.Term < accepted.Term && accepted.Term <= latest.Committed.Position.Term
		})
		if isRetained && isUnaware && summary.ClusterID == latest.ClusterID {
			unawareNames = append(unawareNames, summary.Name)
		}
	}
	if len(unawareNames) == 0 {
		return nil
	}
	return newPendingSurvivorsError(unawareNames)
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
	encoded := s.status.GetReplica().GetLogSummary()
	if len(encoded) == 0 {
		return summary, fmt.Errorf("node %q runs the older release %q: restart it with this one, and repeat the command",
			s.Name, s.status.GetRelease())
	}
	if err := json.Unmarshal(encoded, &summary); err != nil {
		return summary, fmt.Errorf("decode the status of node %q: %w", s.Name, err)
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

func (c *Client) getRecoveriesPath() string {
	return filepath.Join(pki.GetIdentityDirectory(c.home), "recoveries.json")
}

func (c *Client) readRecoveries() ([]protocol.RecoveryRecord, error) {
	var stored recoveriesFile
	if err := jsonfile.ReadFile(c.getRecoveriesPath(), recoveriesFormatVersion, &stored); !errors.Is(err, fs.ErrNotExist) {
		return stored.Recoveries, err
	}
	return nil, nil
}

// RecoverCluster asserts that the plan's missing nodes are down and that no survivor's disk is an old copy, and returns once
// a survivor serves. It changes nothing unless every survivor is still as the plan describes it.
func (c *Client) RecoverCluster(ctx context.Context, plan *RecoveryPlan) error {
	err := c.distributePlan(ctx, plan)
	if err == nil {
		err = c.recordRecovery(ctx, plan)
	}
	if err != nil {
		return fmt.Errorf("no node was changed: %w", err)
	}
	if err := c.runPlan(ctx, plan); err != nil && plan.Replacement != nil {
		return fmt.Errorf("the recovery may have taken effect on node %q, so start no missing node until every survivor serves: %w",
			plan.Source.Name, err)
	} else if err != nil {
		return err
	}
	// A later restore must continue above the recovered cluster's mix numbers, even if its disks are lost. The cluster has
	// recovered, so a failure is no error: the next command stores the roster too.
	_, _ = c.refreshRoster(ctx)
	return c.waitForReplacement(ctx, plan)
}

// waitForReplacement returns once every survivor that the Replacement retains has applied it, and no other one answers with its old
// data. A survivor that is unaware of it would help the retired nodes to serve the old history. After resumptionTimeout, it
// suffices that a survivor has learned the new membership: it may be copying a snapshot, or be partitioned from the leader.
func (c *Client) waitForReplacement(ctx context.Context, plan *RecoveryPlan) error {
	if plan.Replacement == nil {
		return nil
	}
	pendingNodes := slices.Clone(plan.nodes)
	for startTime := time.Now(); ; {
		summaries := map[string]protocol.LogSummary{}
		for _, node := range c.listSurvivors(ctx, pendingNodes) {
			summaries[node.Name], _ = node.decodeSummary() // A summary that cannot be decoded counts as no answer.
		}
		pendingNodes = slices.DeleteFunc(pendingNodes, func(node pki.Node) bool {
			member, _ := protocol.Membership{Members: plan.Replacement.Members}.FindByName(node.Name)
			return plan.IsCompleteOn(summaries[node.Name]) || member.ID == 0 && !summaries[node.Name].HasData() && ctx.Err() == nil
		})
		if len(pendingNodes) == 0 {
			return nil
		}
		var pendingNames []string
		hasUnawareNode := false
		for _, node := range pendingNodes {
			pendingNames = append(pendingNames, node.Name)
			hasUnawareNode = hasUnawareNode || summaries[node.Name].Committed.Position.Term < plan.Term
		}
		if !hasUnawareNode && time.Since(startTime) > resumptionTimeout {
			return nil // Each pending survivor announces the new membership to the retired nodes.
		}
		if hasUnawareNode && time.Since(startTime) > resumptionTimeout || clock.Sleep(ctx, recoveryPollInterval) != nil {
			return newPendingSurvivorsError(pendingNames)
		}
	}
}

func newPendingSurvivorsError(names []string) error {
	return fmt.Errorf("the recovery has taken effect, but the survivors %q have not applied it, and can serve the old history "+
		"together with the missing nodes; check that they run and reach the other survivors' peer ports, and start no "+
		"missing node until `sketchmix cluster status` shows them as healthy", names)
}

// distributePlan returns once every survivor with data has accepted the plan, and at least half of the acceptance remains.
func (c *Client) distributePlan(ctx context.Context, plan *RecoveryPlan) error {
	request, err := c.buildAcceptance(plan)
	for isRecent := false; err == nil && !isRecent; {
		startTime := time.Now()
		err = c.callNodes(ctx, plan.nodes, func(ctx context.Context, service apiv1connect.AdminServiceClient) error {
			_, err := service.AcceptRecovery(ctx, connect.NewRequest(request))
			return err
		})
		isRecent = time.Since(startTime) < protocol.AcceptanceDuration/2
	}
	return err
}

// buildAcceptance adds to the plan what the home knows of the history beyond the survivors' logs.
func (c *Client) buildAcceptance(plan *RecoveryPlan) (*apiv1.AcceptRecoveryRequest, error) {
	encoded, err := json.Marshal(plan.RecoveryPlan)
	records, readErr := c.readRecoveries()
	bound := plan.ComputeMixNumberBound(records)
	request := &apiv1.AcceptRecoveryRequest{Plan: encoded, LastMixNumber: bound.LastMixNumber, RollbackCount: bound.RollbackCount}
	rosters, rostersErr := c.readRecoveryRosters(plan)
	var ownRosters []*apiv1.Roster
	for _, roster := range rosters {
		request.LastMixNumber = max(request.LastMixNumber, roster.GetLastMixNumber())
		request.AuditEventCount = max(request.AuditEventCount, roster.GetAuditEventCount())
		if !hasAnotherAuthority(roster, c.credentials) {
			ownRosters = append(ownRosters, roster)
		}
	}
	request.EndedAccesses, request.StyleHolders = listEndedAccesses(ownRosters), uniteStyleHolders(ownRosters)
	request.Version1Rosters = slices.DeleteFunc(selectHeads(ownRosters), func(head *apiv1.Roster) bool { return head.FormatVersion >= 2 })
	return request, errors.Join(err, readErr, rostersErr)
}

// readRecoveryRosters returns the rosters of the home. An unreadable one is an error only if plan may lose acknowledged writes.
func (c *Client) readRecoveryRosters(plan *RecoveryPlan) (map[string]*apiv1.Roster, error) {
	rosters, failures := backup.ReadRosters(pki.GetIdentityDirectory(c.home), c.home)
	if len(failures) > 0 && len(plan.Risks) > 0 {
		return nil, fmt.Errorf("%w\nan unreadable roster may hold revocations and removals of studios that the survivors lack: replace it "+
			"with another administrator's or a node's backups/NODE.roster, or move it away and repeat those after the recovery",
			errors.Join(failures...))
	}
	return rosters, nil
}

// listEndedAccesses returns the removals that rosters show, and each key with which a studio has joined and which it no longer has.
func listEndedAccesses(rosters []*apiv1.Roster) (accesses []*apiv1.EndedAccess) {
	for _, roster := range selectHeads(rosters) {
		for _, studio := range roster.GetStudios() {
			history := roster.GetHistories()[studio.GetId()]
			endedKeys := slices.DeleteFunc(slices.Clone(history.GetKeyFingerprints()), func(fingerprint []byte) bool {
				return bytes.Equal(fingerprint, studio.GetKeyFingerprint())
			})
			if len(endedKeys) > 0 || history.GetRemovalUnixMs() != 0 {
				accesses = append(accesses, &apiv1.EndedAccess{
					Studio: studio.GetId(), KeyFingerprints: endedKeys, RemovalUnixMs: history.GetRemovalUnixMs(),
					RosterAuditEventCount: roster.GetAuditEventCount(), RosterUnixMs: roster.GetUnixMs(),
					RemovedKeyFingerprint: history.GetRemovedKeyFingerprint(),
				})
			}
		}
	}
	return accesses
}

// recordRecovery stores the record of plan and renews the acceptance, which the write may have outlasted. If the renewal
// fails, the plan never starts, so it deletes the record.
func (c *Client) recordRecovery(ctx context.Context, plan *RecoveryPlan) error {
	record := plan.BuildRecord(time.Now())
	err := c.updateRecoveries(func(records []protocol.RecoveryRecord) []protocol.RecoveryRecord { return append(records, record) })
	if err != nil {
		return fmt.Errorf("record the recovery in the administrator's home, which must be writable: %w", err)
	}
	if err = c.distributePlan(ctx, plan); err == nil {
		return nil
	}
	return errors.Join(err, c.updateRecoveries(func(records []protocol.RecoveryRecord) []protocol.RecoveryRecord {
		// A concurrent command can have started a plan with the same Term.
		return slices.DeleteFunc(records, func(stored protocol.RecoveryRecord) bool {
			return stored.Term == record.Term && stored.Time.Equal(record.Time)
		})
	}))
}

func (c *Client) updateRecoveries(update func([]protocol.RecoveryRecord) []protocol.RecoveryRecord) error {
	return c.credentials.RunWithHomeLock(func() error {
		records, err := c.readRecoveries()
		if err != nil {
			return err
		}
		return jsonfile.WriteFile(c.getRecoveriesPath(), recoveriesFile{recoveriesFormatVersion, update(records)})
	})
}

// startPlan starts plan, or renews its waiver.
func (c *Client) startPlan(ctx context.Context, plan *RecoveryPlan) error {
	starters := slices.DeleteFunc(slices.Clone(plan.nodes), func(node pki.Node) bool {
		return !slices.Contains(plan.ListStarters(), node.Name)
	})
	return c.callNodes(ctx, starters, func(ctx context.Context, service apiv1connect.AdminServiceClient) error {
		_, err := service.StartRecovery(ctx, connect.NewRequest(&apiv1.StartRecoveryRequest{Term: plan.Term}))
		return err
	})
}

func (c *Client) runPlan(ctx context.Context, plan *RecoveryPlan) error {
	for {
		if err := c.startPlan(ctx, plan); err != nil {
			return err
		}
		for _, node := range c.listSurvivors(ctx, plan.nodes) {
			if summary, err := node.decodeSummary(); err == nil && plan.IsCompleteOn(summary) && node.status.GetCanServe() {
				return c.waitForResumption(ctx, plan)
			}
		}
		if err := clock.Sleep(ctx, recoveryPollInterval); err != nil {
			return fmt.Errorf("no survivor serves yet; check that they reach each other's peer ports, "+
				"and repeat the command: %w", err)
		}
	}
}

// waitForResumption renews the waiver until every survivor that serves has applied a membership in which all survivors are active.
// Before that, the election of another leader may need the waiver. A Replacement makes every survivor active itself.
func (c *Client) waitForResumption(ctx context.Context, plan *RecoveryPlan) error {
	if plan.Replacement != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, resumptionTimeout)
	defer cancel()
	needsWaiver := func(node survivor) bool {
		summary, err := node.decodeSummary()
		return err != nil || !plan.AreSurvivorsActiveOn(summary)
	}
	for {
		serving := slices.DeleteFunc(c.listSurvivors(ctx, plan.nodes), func(node survivor) bool { return !node.status.GetCanServe() })
		// With two, a node that counts all survivors remains after the leader's crash.
		if len(serving) >= min(2, plan.CountRetainedVoters()) && len(serving) > 0 && !slices.ContainsFunc(serving, needsWaiver) {
			return nil
		}
		if err := clock.Sleep(ctx, recoveryPollInterval); err != nil {
			return fmt.Errorf("the recovery has taken effect, but not every survivor is active; see `sketchmix cluster status`, "+
				"and repeat the command if the cluster has no leader: %w", err)
		}
		// A survivor that has restarted refuses the renewal, and can still become active.
		_ = c.startPlan(ctx, plan)
	}
}

// callNodes calls all nodes at once, and returns the first error.
func (c *Client) callNodes(
	ctx context.Context, nodes []pki.Node, call func(context.Context, apiv1connect.AdminServiceClient) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.WaiverDuration)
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
