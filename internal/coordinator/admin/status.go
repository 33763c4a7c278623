package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	nodeStatusTimeout = 4 * time.Second
	overviewTimeout   = 10 * time.Second
	// expiryWarningPeriod is how long before a certificate expires the status warns of it.
	expiryWarningPeriod = 90 * 24 * time.Hour
	// maxNodeClockError is the offset at which a node's clock is reported, because it decides when invitations expire.
	maxNodeClockError = 10 * time.Minute
	// conflictWarningPeriod keeps the warning of a second agent until a daily look at the status.
	conflictWarningPeriod = 24 * time.Hour
)

// ClusterStatus is what `cluster status` and the dashboard show.
type ClusterStatus struct {
	// IsAvailable reports that a majority of the nodes answers. Otherwise only Nodes and Warnings are filled, and the
	// first warning is the cause.
	IsAvailable  bool           `json:"is_available"`
	FeatureLevel uint32         `json:"feature_level"`
	Nodes        []NodeReport   `json:"nodes"`
	Studios      []StudioReport `json:"studios"`
	// NextAfter selects the next page of Studios, if there is one. The two counts are of all pages.
	NextAfter          string           `json:"next_after,omitempty"`
	OnlineStudioCount  uint32           `json:"online_studio_count"`
	OfflineStudioCount uint32           `json:"offline_studio_count"`
	Generation         GenerationReport `json:"generation,omitzero"`
	// MixCounts has an entry for every state.
	MixCounts map[string]uint32 `json:"mix_counts"`
	// LiveMixes lists the waiting mixes, then the running ones, then the queue, each oldest first.
	LiveMixes []MixReport `json:"live_mixes"`
	// EndedMixes are the mixes that ended last, newest first and without their rounds.
	EndedMixes []AuditRecord `json:"ended_mixes"`
	Warnings   []string      `json:"warnings"`
}

// NodeReport describes one node.
type NodeReport struct {
	pki.Node
	// Health is "healthy", "degraded" (much slower than its peers), "unavailable" (the node answers but cannot serve)
	// or "unreachable".
	Health string `json:"health"`
	// Detail says why the node is not healthy.
	Detail string `json:"detail"`
	// Remedy is what ends the wait of a node that will not serve by itself.
	Remedy            string    `json:"remedy,omitempty"`
	Role              string    `json:"role"`
	Release           string    `json:"release"`
	AppliedIndex      uint64    `json:"applied_index"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	LastBackupTime    time.Time `json:"last_backup_time,omitzero"`
	// ClockOffsetMs is the node's wall clock minus this machine's.
	ClockOffsetMs int64 `json:"clock_offset_ms"`
	// IsSuspended reports that the other nodes restart without this one, and do not count it until it has returned.
	IsSuspended bool `json:"is_suspended"`
	replica     *apiv1.ReplicaStatus
	warnings    []string
	// validityErr is the result of checkNodeValidity.
	validityErr error
}

// StudioReport describes one studio.
type StudioReport struct {
	ID string `json:"id"`
	// State is "online", "stalled", "offline", "invited", "revoked" (also after an unused invitation has ended) or "removed".
	State              string `json:"state"`
	Sharing            string `json:"sharing"`
	BacklogMs          uint32 `json:"backlog_ms"`
	AcceptedDeltaBytes uint64 `json:"accepted_delta_bytes"`
	LiveMixCount       int    `json:"live_mix_count"`
	// BlockedMixes are the numbers of the mixes that cannot proceed without the studio.
	BlockedMixes []string `json:"blocked_mixes"`
	// PendingMixes are the numbers of the running mixes that expect a delta or a generator of the studio.
	PendingMixes []string `json:"pending_mixes"`
	// The remaining fields describe the agent, and are empty or 0 if they are unknown. Standby is "none", "synchronized" or "behind".
	Release              string `json:"release"`
	LastContactUnixMs    int64  `json:"last_contact_unix_ms"`
	StandingDepositCount uint32 `json:"standing_deposit_count"`
	Standby              string `json:"standby"`
	LastBackupUnixMs     int64  `json:"last_backup_unix_ms"`
}

// MixReport describes one live mix.
type MixReport struct {
	Number            uint64   `json:"number,string"`
	ID                string   `json:"id"`
	Designer          string   `json:"designer"`
	Cohort            []string `json:"cohort"` // begins with the requester
	State             string   `json:"state"`
	Version           uint32   `json:"version"`
	PlannedRoundCount uint32   `json:"planned_round_count"`
	// Cause says what the mix's next step depends on.
	Cause     string    `json:"cause"`
	CreatedAt time.Time `json:"created_at"`
}

// IsHealthy reports whether the cluster is available and every node is a voter that serves.
func (s *ClusterStatus) IsHealthy() bool {
	return s.IsAvailable && !slices.ContainsFunc(s.Nodes, func(node NodeReport) bool {
		return node.Health != "healthy" || node.Role == "learner"
	})
}

// GetClusterStatus asks every node for its status, and any node for the replicated state. A failure is part of the result.
func (c *Client) GetClusterStatus(ctx context.Context) *ClusterStatus {
	return c.GetClusterStatusPage(ctx, nil)
}

// GetClusterStatusPage is GetClusterStatus for the studios that page selects.
func (c *Client) GetClusterStatusPage(ctx context.Context, page *apiv1.StudioPage) *ClusterStatus {
	nodes := c.credentials.GetProfile().Nodes
	reports := c.inspectNodes(ctx, nodes)
	overview, err := c.getOverviewFromHealthyNode(ctx, reports, page)
	status := SummarizeOverview(overview)
	if status.IsAvailable = err == nil; status.IsAvailable {
		err = c.storeMembers(overview.GetMembers())
		status.describePins(overview.GetPins())
		if status.FeatureLevel = overview.GetFeatureLevel(); status.FeatureLevel < apiv1.MaxFeatureLevel {
			status.addWarning("the cluster stays at feature level %d until every node is upgraded and running",
				status.FeatureLevel)
		}
	}
	if err != nil {
		status.Warnings = append(status.Warnings, err.Error())
	}
	if members := c.credentials.GetProfile().Nodes; !slices.Equal(members, nodes) {
		reports = c.inspectNodes(ctx, members)
	}
	status.Nodes = reports
	status.describeReplicas()
	if count := len(reports); count%2 == 0 {
		status.addWarning(
			"%d nodes survive no more failures than %d: "+
				"finish the change with `sketchmix cluster add` or `sketchmix cluster remove`", count, count-1)
	}
	status.Warnings = append(status.Warnings, c.listPendingRevocationWarnings()...)
	status.checkExpiry("the administrator", c.credentials.GetExpiry())
	for _, node := range status.Nodes {
		status.checkExpiry("node "+node.Name, node.CertificateExpiry)
		if node.Remedy != "" && status.IsAvailable {
			status.addWarning("node %s %s: %s", node.Name, node.Detail, node.Remedy)
		}
		for _, warning := range node.warnings {
			status.addWarning("node %s %s", node.Name, warning)
		}
		if offset := time.Duration(node.ClockOffsetMs) * time.Millisecond; offset.Abs() > maxNodeClockError {
			status.addWarning("the clock of node %s differs from this machine's by %s", node.Name, offset.Round(time.Second))
		}
	}
	return status
}

func (s *ClusterStatus) addWarning(format string, arguments ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, arguments...))
}

func checkAnyNodeHasState(reports []NodeReport) error {
	if !slices.ContainsFunc(reports, func(node NodeReport) bool {
		return node.replica == nil || node.replica.GetLastIndex() > 0
	}) {
		return errors.New("no node has state: mount the state/ directories that `sketchmix cluster init` created, " +
			"or run `sketchmix cluster restore`")
	}
	return nil
}

func explainOutage(reports []NodeReport) error {
	for _, node := range reports {
		if node.Remedy != "" {
			return fmt.Errorf("no node can serve, and %s %s: %s", node.Name, node.Detail, node.Remedy)
		}
	}
	if !slices.ContainsFunc(reports, func(node NodeReport) bool { return node.Health == "unreachable" }) {
		return errors.New("no node can serve, although all answer: if that lasts, check the network between them and their logs")
	}
	return errors.New("no node can serve: start the unreachable nodes, or else run `sketchmix cluster recover`")
}

func findValidityError(reports []NodeReport) (err error) {
	for _, report := range reports {
		err = cmp.Or(err, report.validityErr)
	}
	return err
}

func (s *ClusterStatus) checkExpiry(owner string, expiry time.Time) {
	if !expiry.IsZero() && time.Until(expiry) < expiryWarningPeriod {
		s.addWarning("the certificate of %s is valid until %s: run `sketchmix cluster renew`", owner,
			expiry.Format(time.DateOnly))
	}
}

// getOverviewFromHealthyNode begins with a healthy node, so that a silent one does not use up the timeout.
func (c *Client) getOverviewFromHealthyNode(ctx context.Context, reports []NodeReport, page *apiv1.StudioPage) (*apiv1.Overview, error) {
	if err := cmp.Or(c.credentials.CheckOwnRevocation(), c.checkOwnExpiry(), checkAnyNodeHasState(reports)); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(reports, func(report NodeReport) bool { return report.Health == "healthy" })
	if index < 0 {
		return nil, cmp.Or(findValidityError(reports), explainOutage(reports))
	}
	c.pool.PreferAddress(reports[index].ClientAddress)
	if !c.hasRecentRoster() {
		// A busy node can need the whole timeout for a large roster, so only the overview decides whether the cluster is available.
		refreshCtx, cancel := context.WithTimeout(ctx, overviewTimeout)
		_, _ = c.refreshRoster(refreshCtx)
		cancel()
	}
	ctx, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	return c.GetOverviewPage(ctx, page)
}

func (c *Client) inspectNodes(ctx context.Context, nodes []pki.Node) []NodeReport {
	reports := make([]NodeReport, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() { reports[i] = c.inspectNode(ctx, node) })
	}
	group.Wait()
	return reports
}

func (c *Client) inspectNode(ctx context.Context, node pki.Node) NodeReport {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	status, err := c.GetNodeStatus(ctx, node.Name)
	if err != nil {
		return NodeReport{Node: node, Health: "unreachable", Detail: rpc.DescribeError(err)}
	}
	report := NodeReport{
		Node: node, Health: "healthy", Role: status.GetRole(), Release: status.GetRelease(),
		AppliedIndex:  status.GetAppliedIndex(),
		ClockOffsetMs: status.GetUnixMs() - time.Now().UnixMilli(), replica: status.GetReplica(), warnings: status.GetWarnings(),
	}
	if unixMs := status.GetLastBackupUnixMs(); unixMs != 0 {
		report.LastBackupTime = time.UnixMilli(unixMs).UTC()
	}
	if certificate, err := x509.ParseCertificate(status.GetCertificate()); err == nil {
		report.CertificateExpiry = certificate.NotAfter
	}
	if report.validityErr = checkNodeValidity(status); report.validityErr != nil {
		report.Health, report.Detail = "unavailable", report.validityErr.Error()
	} else if !status.GetCanServe() {
		report.Health, report.Detail, report.Remedy = "unavailable", describeWait(status), status.GetWaitRemedy()
	}
	return report
}

// describeWait says why a node does not serve. status is nil if it does not answer.
func describeWait(status *apiv1.NodeStatus) string {
	switch {
	case status == nil:
		return "does not answer"
	case status.GetWaitDescription() != "":
		return status.GetWaitDescription()
	case len(status.GetAwaitedNodes()) > 0:
		return "is recovering and waits for " + strings.Join(status.GetAwaitedNodes(), ", ")
	}
	return "has no leader or has not caught up"
}
