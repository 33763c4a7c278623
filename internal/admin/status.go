package admin

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	nodeStatusTimeout = 4 * time.Second
	overviewTimeout   = 10 * time.Second
	// expiryWarningPeriod is how long before a certificate expires the status warns of it.
	expiryWarningPeriod = 90 * 24 * time.Hour
	// maxNodeClockError is the offset at which a node's clock is reported, because it decides when invitations expire.
	maxNodeClockError = 10 * time.Minute
)

// ClusterStatus is what `cluster status` and the dashboard show.
type ClusterStatus struct {
	// IsAvailable reports that a majority of the nodes answers. Otherwise only Nodes and Warnings are filled.
	IsAvailable bool           `json:"is_available"`
	Nodes       []NodeReport   `json:"nodes"`
	Studios     []StudioReport `json:"studios"`
	// MixCounts has an entry for every state.
	MixCounts map[string]uint32 `json:"mix_counts"`
	// LiveMixes lists the waiting mixes, then the running ones, then the queue, each oldest first.
	LiveMixes []MixReport `json:"live_mixes"`
	Warnings  []string    `json:"warnings"`
}

// NodeReport describes one node.
type NodeReport struct {
	pki.Node
	// Health is "healthy", "unavailable" (the node answers but cannot serve) or "unreachable".
	Health string `json:"health"`
	// Detail says why the node is not healthy.
	Detail            string    `json:"detail"`
	Role              string    `json:"role"`
	Release           string    `json:"release"`
	AppliedIndex      uint64    `json:"applied_index"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// ClockOffsetMs is the node's wall clock minus this machine's.
	ClockOffsetMs int64 `json:"clock_offset_ms"`
}

// StudioReport describes one studio.
type StudioReport struct {
	ID string `json:"id"`
	// State is "online", "stalled", "offline", "invited", "revoked" or "removed".
	State              string `json:"state"`
	Sharing            string `json:"sharing"`
	BacklogMs          uint32 `json:"backlog_ms"`
	AcceptedDeltaBytes uint64 `json:"accepted_delta_bytes"`
	LiveMixCount       int    `json:"live_mix_count"`
	// BlockedMixes are the numbers of the mixes that cannot proceed without the studio.
	BlockedMixes []string `json:"blocked_mixes"`
	// PendingMixes are the numbers of the running mixes that expect a delta or a generator of the studio.
	PendingMixes []string `json:"pending_mixes"`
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
	return s.IsAvailable && !slices.ContainsFunc(s.Nodes, func(node NodeReport) bool { return node.Health != "healthy" || node.Role == "learner" })
}

// GetClusterStatus asks every node for its status, and any node for the replicated state. A failure is part of the result.
func (c *Client) GetClusterStatus(ctx context.Context) *ClusterStatus {
	nodes := c.credentials.GetProfile().Nodes
	reports := c.inspectNodes(ctx, nodes)
	overview, err := c.getOverviewFromHealthyNode(ctx, reports)
	status := SummarizeOverview(overview)
	if status.IsAvailable = err == nil; status.IsAvailable {
		err = c.storeMembers(overview.GetMembers())
	}
	if err != nil {
		status.Warnings = append(status.Warnings, err.Error())
	}
	if members := c.credentials.GetProfile().Nodes; !slices.Equal(members, nodes) {
		reports = c.inspectNodes(ctx, members)
	}
	status.Nodes = reports
	if count := len(reports); count%2 == 0 {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"%d nodes survive no more failures than %d: finish the change with `sketchmix cluster add` or `sketchmix cluster remove`", count, count-1))
	}
	status.checkExpiry("the administrator", c.credentials.GetExpiry())
	for _, node := range status.Nodes {
		status.checkExpiry("node "+node.Name, node.CertificateExpiry)
		if offset := time.Duration(node.ClockOffsetMs) * time.Millisecond; offset.Abs() > maxNodeClockError {
			status.Warnings = append(status.Warnings, fmt.Sprintf("the clock of node %s differs from this machine's by %s", node.Name, offset.Round(time.Second)))
		}
	}
	return status
}

func (s *ClusterStatus) checkExpiry(owner string, expiry time.Time) {
	if !expiry.IsZero() && time.Until(expiry) < expiryWarningPeriod {
		s.Warnings = append(s.Warnings, fmt.Sprintf("the certificate of %s is valid until %s: run `sketchmix cluster renew`", owner, expiry.Format(time.DateOnly)))
	}
}

// getOverviewFromHealthyNode begins with a healthy node, so that a silent one does not use up the timeout.
func (c *Client) getOverviewFromHealthyNode(ctx context.Context, reports []NodeReport) (*apiv1.Overview, error) {
	index := slices.IndexFunc(reports, func(report NodeReport) bool { return report.Health == "healthy" })
	if index < 0 {
		return nil, errors.New("no node can serve: a majority of the nodes must run and reach each other, and a recovering node also needs the nodes that it waits for")
	}
	c.pool.preferAddress(reports[index].ClientAddress)
	ctx, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	return c.GetOverview(ctx)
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
		return NodeReport{Node: node, Health: "unreachable", Detail: err.Error()}
	}
	report := NodeReport{
		Node: node, Health: "healthy", Role: status.GetRole(), Release: status.GetRelease(), AppliedIndex: status.GetAppliedIndex(),
		ClockOffsetMs: status.GetUnixMs() - time.Now().UnixMilli(),
	}
	if certificate, err := x509.ParseCertificate(status.GetCertificate()); err == nil {
		report.CertificateExpiry = certificate.NotAfter
	}
	if !status.GetCanServe() {
		report.Health, report.Detail = "unavailable", "has no leader or has not caught up"
		if awaited := status.GetAwaitedNodes(); len(awaited) > 0 {
			report.Detail = "is recovering and waits for " + strings.Join(awaited, ", ")
		}
	}
	return report
}

// SummarizeOverview returns the part of a status that describes studios and mixes.
func SummarizeOverview(overview *apiv1.Overview) *ClusterStatus {
	status := &ClusterStatus{Studios: []StudioReport{}, LiveMixes: []MixReport{}, Warnings: []string{}, MixCounts: map[string]uint32{}}
	for state := apiv1.MixState_MIX_STATE_QUEUED; state <= apiv1.MixState_MIX_STATE_CANCELLED; state++ {
		status.MixCounts[state.GetName()] = overview.GetEndedMixCounts()[state.GetName()]
	}
	studios, roundCounts := map[string]*StudioReport{}, map[string]uint32{}
	for _, studio := range overview.GetStudios() {
		studios[studio.GetId()] = &StudioReport{
			ID: studio.GetId(), State: describeStudioState(studio), Sharing: DescribeSharing(studio.GetSharing()),
			BacklogMs: studio.GetBacklogMs(), AcceptedDeltaBytes: studio.GetAcceptedDeltaBytes(), BlockedMixes: []string{}, PendingMixes: []string{},
		}
	}
	for _, manifest := range overview.GetManifests() {
		roundCounts[manifest.GetName()] = CountRounds(manifest)
	}
	mixes := slices.SortedFunc(slices.Values(overview.GetLiveMixes()), func(left, right *apiv1.Mix) int {
		return cmp.Or(cmp.Compare(right.GetStatus().GetState(), left.GetStatus().GetState()), cmp.Compare(left.GetSpec().GetNumber(), right.GetSpec().GetNumber()))
	})
	for _, mix := range mixes {
		report := summarizeMix(mix, studios)
		report.PlannedRoundCount = roundCounts[mix.GetSpec().GetRequest().GetModel()]
		status.LiveMixes = append(status.LiveMixes, report)
		status.MixCounts[report.State]++
	}
	for _, id := range slices.Sorted(maps.Keys(studios)) {
		status.Studios = append(status.Studios, *studios[id])
	}
	return status
}

// summarizeMix also records the mix in the reports of its members.
func summarizeMix(mix *apiv1.Mix, studios map[string]*StudioReport) MixReport {
	request, status := mix.GetSpec().GetRequest(), mix.GetStatus()
	report := MixReport{
		Number: mix.GetSpec().GetNumber(), ID: request.GetId(), Designer: request.GetDesigner(), State: status.GetState().GetName(),
		Version: status.GetVersion(), CreatedAt: time.UnixMilli(mix.GetSpec().GetCreatedUnixMs()).UTC(),
	}
	number := strconv.FormatUint(report.Number, 10)
	var blocking, pending []string
	for i, member := range status.GetMembers() {
		studio := studios[request.GetCohort()[i].GetStudio()]
		report.Cohort = append(report.Cohort, studio.ID)
		if member.IsActive() {
			studio.LiveMixCount++
		}
		switch {
		case member.GetIsAwaited():
			studio.BlockedMixes = append(studio.BlockedMixes, number)
			blocking = append(blocking, fmt.Sprintf("%s (%s)", studio.ID, describeAbsence(member, studio)))
		case member.GetRole() == apiv1.MemberRole_MEMBER_ROLE_EXPECTED, i == 0 && status.GetHasFinishedRounds():
			studio.PendingMixes = append(studio.PendingMixes, number)
			pending = append(pending, studio.ID)
		}
	}
	switch {
	case status.GetState() == apiv1.MixState_MIX_STATE_QUEUED:
		report.Cause = report.Cohort[0] + " is at its limit of concurrent mixes"
	case len(blocking) > 0:
		report.Cause = "cannot proceed without " + strings.Join(blocking, ", ")
	case status.GetHasFinishedRounds():
		report.Cause = report.Cohort[0] + " is training the generator"
	default:
		report.Cause = fmt.Sprintf("round %d expects %s", status.GetRound(), cmp.Or(strings.Join(pending, ", "), "no further delta"))
	}
	return report
}

func describeAbsence(member *apiv1.MemberStatus, studio *StudioReport) string {
	if member.GetNeedsApproval() {
		return "has not approved"
	}
	return studio.State
}

func describeStudioState(studio *apiv1.Studio) string {
	switch hasKey := len(studio.GetKeyFingerprint()) > 0; {
	case studio.GetIsRemoved():
		return "removed"
	case !hasKey && studio.GetSharing() == nil:
		return "invited"
	case !hasKey:
		return "revoked"
	case !studio.GetIsOnline():
		return "offline"
	case studio.GetIsStalled():
		return "stalled"
	default:
		return "online"
	}
}

// DescribeSharing returns a consent in the syntax of --share-with, followed by any need for approval.
func DescribeSharing(sharing *apiv1.Sharing) string {
	description := cmp.Or(strings.Join(sharing.GetStudios(), ","), "none")
	if sharing.GetIsSharedWithAll() {
		description = "all"
	}
	if sharing.GetRequiresApproval() {
		description += " (after approval)"
	}
	return description
}

// CountRounds returns the number of rounds in a model's plan.
func CountRounds(manifest *apiv1.Manifest) (roundCount uint32) {
	for _, phase := range manifest.GetPhases() {
		roundCount += phase.GetRoundCount()
	}
	return roundCount
}
