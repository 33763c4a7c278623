package admin_test

import (
	"context"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// mixFixture is a cluster on which studio-a and studio-b share one running mix.
type mixFixture struct {
	*coordinatortest.Cluster
	t       *testing.T
	layout  *model.Layout
	studios []*coordinatortest.Studio
	clients []*client.Client
	mix     uint64
}

func startMix(t *testing.T, nodeCount int) *mixFixture {
	return startConfiguredMix(t, nodeCount, coordinator.Config{})
}

func startConfiguredMix(t *testing.T, nodeCount int, config coordinator.Config) *mixFixture {
	synthetic, err := loadmodel.NewModel(1000)
	require.NoError(t, err)
	config.Models = []*apiv1.Model{synthetic}
	f := &mixFixture{Cluster: coordinatortest.StartConfiguredCluster(t, nodeCount, config), t: t}
	f.layout, err = model.NewLayout(synthetic)
	require.NoError(t, err)
	// The test drives the rounds by hand, so a slow host must not make a studio offline.
	_, err = f.Admin.UpdateSettings(coordinatortest.NewContext(t), &apiv1.Settings{
		OfflineTimeoutMs: uint64(time.Hour.Milliseconds()),
	})
	require.NoError(t, err)
	for _, id := range []string{"studio-a", "studio-b"} {
		studio := f.EnrollStudio(id)
		f.studios, f.clients = append(f.studios, studio), append(f.clients, studio.NewClient(t))
	}
	f.mix = f.createMix("first")
	return f
}

func (f *mixFixture) createMix(id string) uint64 {
	mix, err := f.clients[0].CreateMix(coordinatortest.NewContext(f.t), &apiv1.MixRequest{
		Id: id, Model: f.layout.GetManifest().GetName(), Designer: "designer",
		Cohort: []*apiv1.Share{{Studio: "studio-a", WeightPpm: 500_000}, {Studio: "studio-b", WeightPpm: 500_000}},
	})
	require.NoError(f.t, err)
	return mix.GetSpec().GetNumber()
}

func (f *mixFixture) getStatus() *apiv1.MixStatus {
	mix, err := f.clients[0].GetMix(coordinatortest.NewContext(f.t), f.mix)
	require.NoError(f.t, err)
	return mix.GetStatus()
}

func (f *mixFixture) commitRound() {
	status := f.getStatus()
	header := &apiv1.DeltaHeader{
		Mix: f.mix, Round: status.GetRound(), BaseVersion: status.GetVersion(), Phase: status.GetPhase(),
	}
	for i, studioClient := range f.clients {
		require.NoError(f.t, studioClient.UploadDelta(coordinatortest.NewContext(f.t), header,
			loadmodel.GenerateDelta(f.layout, header.GetPhase(), uint64(i))))
	}
	require.Equal(f.t, status.GetVersion()+1, f.getStatus().GetVersion())
}

func readTree(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(path)
			contents[path] = string(data)
		}
		return err
	}))
	return contents
}

func parseNodes(t *testing.T, specifications ...string) (nodes []pki.Node) {
	for _, specification := range specifications {
		node, err := admin.ParseNode(specification)
		require.NoError(t, err)
		nodes = append(nodes, node)
	}
	return nodes
}

func TestRepeatedInitializationReplacesNothing(t *testing.T) {
	t.Parallel()
	directory, nodes := t.TempDir(), parseNodes(t, "a=127.0.0.1", "b=[::1]:1:2", "c=localhost:3:4")
	isCreated, err := admin.InitCluster(directory, nodes)
	require.NoError(t, err)
	require.True(t, isCreated)
	require.NoError(t, os.Rename(filepath.Join(directory, "a"), filepath.Join(t.TempDir(), "a")))
	expected := readTree(t, directory)

	slices.Reverse(nodes)
	isCreated, err = admin.InitCluster(directory, nodes)
	require.NoError(t, err)
	require.False(t, isCreated)
	_, err = admin.InitCluster(directory, nodes[:1])
	require.ErrorContains(t, err, "already holds a cluster")
	require.Equal(t, expected, readTree(t, directory))

	require.NoError(t, os.Rename(filepath.Join(directory, admin.AdminHomeName), filepath.Join(t.TempDir(), "moved")))
	expected = readTree(t, directory)
	_, err = admin.InitCluster(directory, nodes)
	require.ErrorContains(t, err, "is never replaced")
	require.Equal(t, expected, readTree(t, directory))
}

func TestInitializationRefusesInvalidNodes(t *testing.T) {
	t.Parallel()
	for expected, specifications := range map[string][]string{
		"node count is 2":      {"a=localhost", "b=127.0.0.1"},
		"is already used":      {"a=localhost", "b=localhost", "c=localhost"},
		"occurs twice":         {"a=localhost:1:2", "a=localhost:3:4", "c=localhost"},
		"is reserved":          {"admin=localhost"},
		`"../a" is invalid`:    {"../a=localhost"},
		`port "70000"`:         {"a=localhost:70000:1"},
		"is not a destination": {"a=0.0.0.0"},
	} {
		directory := t.TempDir()
		_, err := admin.InitCluster(directory, parseNodes(t, specifications...))
		require.ErrorContains(t, err, expected)
		require.Empty(t, readTree(t, directory))
	}
	_, err := admin.ParseNode("a=localhost:7400")
	require.ErrorContains(t, err, "CLIENT_PORT:PEER_PORT")
}

func TestCertificatesRenewAndNodesRestartInTheMiddleOfAMix(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 3), coordinatortest.NewContext(t)
	listCertificates := func() (certificates [][]byte) {
		for _, node := range f.Nodes {
			status, err := f.Admin.GetNodeStatus(ctx, node.Name)
			require.NoError(t, err)
			certificates = append(certificates, status.GetCertificate())
		}
		return append(certificates, f.studios[0].Credentials.GetCertificate())
	}
	f.commitRound()
	previous := listCertificates()
	_, err := f.Admin.RenewCertificates(ctx)
	require.NoError(t, err)
	require.NoError(t, enrollment.RenewStudioCertificate(ctx, f.studios[0].Credentials, nil))
	renewed := listCertificates()
	for i := range renewed {
		require.NotEqual(t, previous[i], renewed[i])
	}
	f.commitRound()
	for _, node := range f.Nodes { // a rolling upgrade, which makes every connection use the new certificates
		f.StopNode(node.Name)
		f.commitRound()
		f.StartNode(node.Name)
		f.WaitUntilServing(node.Name)
	}
	require.Equal(t, renewed, listCertificates())

	var records []admin.AuditRecord
	require.NoError(t, f.Admin.VisitAuditRecords(ctx, 0, coordinatortest.Timeout, func(record admin.AuditRecord) error {
		records = append(records, record)
		return nil
	}))
	require.Len(t, records, 1)
	require.Equal(t, "designer", records[0].Designer)
	require.Len(t, records[0].Rounds, 5)
	for _, round := range records[0].Rounds {
		require.Equal(t, "committed", round.Outcome)
		require.Equal(t, "studio-b", round.Deltas[1].Studio)
	}
}

func TestMixSurvivesReplacedAddedRemovedAndWipedNodes(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 3), coordinatortest.NewContext(t)
	waitForMembers := func(expected ...string) {
		t.Helper()
		var status *admin.ClusterStatus
		for status = f.Admin.GetClusterStatus(ctx); !status.IsHealthy() ||
			len(status.Nodes) != len(expected); status = f.Admin.GetClusterStatus(ctx) {
			require.NoError(t, ctx.Err(), "%+v", status.Nodes)
			time.Sleep(20 * time.Millisecond)
		}
		for i, node := range status.Nodes {
			require.Equal(t, expected[i], node.Name)
		}
		f.commitRound()
	}
	f.StopNode("node-1")
	require.NoError(t, os.RemoveAll(f.GetHome("node-1")))
	require.NoError(t, f.Admin.ReplaceNode(ctx, "node-1", f.Nodes[0], f.Directory))
	f.StartNode("node-1")
	waitForMembers("node-1", "node-2", "node-3")

	added := f.ReserveNode("node-4")
	for range 2 {
		require.NoError(t, f.Admin.AddNode(ctx, added, f.Directory))
	}
	require.ErrorContains(t, f.Admin.AddNode(ctx, f.Nodes[1], t.TempDir()), "conflicts with a member")
	f.StartNode("node-4")
	waitForMembers("node-1", "node-2", "node-3", "node-4")
	require.Contains(t, strings.Join(f.Admin.GetClusterStatus(ctx).Warnings, "\n"), "4 nodes survive no more failures than 3")

	f.StopNode("node-2")
	require.NoError(t, f.Admin.RemoveNode(ctx, "node-2"))
	require.ErrorContains(t, f.Admin.RemoveNode(ctx, "node-9"), "is not a member")
	waitForMembers("node-1", "node-3", "node-4")

	f.StopNode("node-3")
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(f.GetHome("node-3"))))
	f.StartNode("node-3")
	waitForMembers("node-1", "node-3", "node-4")
}

func TestStatusReportsASilentNodeOfAnAvailableCluster(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 3)
	adminClient, err := admin.NewClient(cluster.GetHome(admin.AdminHomeName),
		func(ctx context.Context, address string) (net.Conn, error) {
			if address == cluster.Nodes[0].ClientAddress {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
	require.NoError(t, err)
	defer adminClient.Close()
	status := adminClient.GetClusterStatus(t.Context())
	require.True(t, status.IsAvailable, "%+v", status)
	require.False(t, status.IsHealthy())
	require.Equal(t, "unreachable", status.Nodes[0].Health)
}

func TestRemovingAStudioEndsItsMixAndTheStatusCountsItOnce(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 1), coordinatortest.NewContext(t)
	for range f.layout.GetRoundCount() {
		f.commitRound()
	}
	require.EqualValues(t, 1, f.Admin.GetClusterStatus(ctx).MixCounts["running"])
	response, err := f.Admin.RemoveStudio(ctx, "studio-b")
	require.NoError(t, err)
	require.Equal(t, []string{"studio-a"}, response.GetStyleHolders())
	for range 2 {
		status := f.Admin.GetClusterStatus(ctx)
		require.Empty(t, status.LiveMixes)
		require.EqualValues(t, 1, status.MixCounts["failed"])
		require.Equal(t, "removed", status.Studios[1].State)
	}
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN, f.Admin.RevokeStudio(ctx, "studio-c"))
}

func TestEachRoleReachesOnlyItsEndpoints(t *testing.T) {
	t.Parallel()
	f, monitorHome := startMix(t, 1), t.TempDir()
	adminHome := f.GetHome(admin.AdminHomeName)
	require.NoError(t, admin.IssueCertificate(adminHome, monitorHome, pki.RoleMonitor, "monitor"))
	require.ErrorContains(t, admin.IssueCertificate(adminHome, adminHome, pki.RoleMonitor, "monitor"), "holds another identity")
	sendRequest := func(home, method, path string) (int, string) {
		credentials, err := pki.OpenCredentials(home)
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), method, "https://"+f.Nodes[0].ClientAddress+path, nil)
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/proto")
		response, err := (&http.Transport{TLSClientConfig: credentials.GetClientTLS(),
			DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(body)
	}
	for _, endpoint := range []struct {
		method, path   string
		permittedHomes []string
	}{
		{"GET", "/metrics", []string{adminHome, monitorHome}},
		{"GET", "/healthz", []string{adminHome, monitorHome}},
		{"GET", "/readyz", []string{adminHome, monitorHome}},
		{"POST", apiv1connect.AdminServiceGetOverviewProcedure, []string{adminHome}},
		{"POST", apiv1connect.IdentityServiceEnrollProcedure, nil},
	} {
		for _, home := range []string{adminHome, monitorHome, f.GetHome("node-1"), f.studios[0].Home} {
			expected := http.StatusForbidden
			if slices.Contains(endpoint.permittedHomes, home) {
				expected = http.StatusOK
			}
			statusCode, _ := sendRequest(home, endpoint.method, endpoint.path)
			require.Equal(t, expected, statusCode, "%s from %s", endpoint.path, home)
		}
	}
	_, metrics := sendRequest(monitorHome, "GET", "/metrics")
	require.Contains(t, metrics, "sketchmix_node_leader 1\n")
	require.Contains(t, metrics, `sketchmix_live_mixes{state="queued"} 0`)
	require.Contains(t, metrics, `sketchmix_studio_backlog_seconds{studio="studio-b"} 0`)
	require.Contains(t, metrics, `sketchmix_studio_standing_deposits{studio="studio-b"} 0`)
}
