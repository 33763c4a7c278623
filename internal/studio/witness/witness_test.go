package witness_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/witness"
)

// startAgent runs a session and a Witness in home, as a new process would, until stop is called.
func startAgent(t *testing.T, home string) (stop func()) {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	session, err := client.New(client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = session.RunSession(ctx, idleHandler{}) })
	group.Go(func() {
		witness.New(witness.Config{Credentials: credentials, GetGeneration: session.GetGeneration, Logger: slog.Default()}).Run(ctx)
	})
	stop = sync.OnceFunc(func() {
		cancel()
		group.Wait()
		session.Close()
	})
	t.Cleanup(stop)
	return stop
}

type idleHandler struct{}

func (idleHandler) ListKnownMixes() []client.KnownMix { return nil }
func (idleHandler) HandleEvent(client.Event)          {}
func (idleHandler) HandleSynchronized([]uint64)       {}
func (idleHandler) HandleDisconnect(error)            {}

// pinGeneration runs the agents of homes until each is a witness that has pinned the cluster's generation.
func pinGeneration(t *testing.T, cluster *coordinatortest.Cluster, homes ...string) {
	for _, home := range homes {
		defer startAgent(t, home)()
	}
	for _, home := range homes {
		coordinatortest.WaitUntil(t, "the cluster has recorded the pin", func() bool {
			credentials, err := pki.OpenCredentials(home)
			require.NoError(t, err)
			_, isWitness, _ := credentials.GetPin()
			status := cluster.Admin.GetClusterStatus(t.Context())
			return isWitness && status.IsAvailable && !slices.Contains(status.Generation.UnpinnedStudios, credentials.GetIdentity().Name)
		})
	}
}

// waitForWitnesses returns once both sets of witnesses have count studios on every node.
func waitForWitnesses(t *testing.T, cluster *coordinatortest.Cluster, count int) {
	coordinatortest.WaitUntil(t, "the studios are witnesses", func() bool {
		report := cluster.Admin.GetClusterStatus(t.Context()).Generation
		return report.WitnessCount == count && !report.IsChanging
	})
	cluster.StopNode("node-3")
	cluster.StartNode("node-3")
	cluster.WaitUntilServing("node-3") // It has then stored the last step.
}

// stopBesideSuspendedNode returns a stopped cluster with three witnesses, in which node-3 is suspended.
func stopBesideSuspendedNode(t *testing.T) (cluster *coordinatortest.Cluster, homes []string) {
	cluster = coordinatortest.StartCluster(t, 3)
	for _, id := range []string{"milan", "oslo", "paris"} {
		homes = append(homes, cluster.EnrollStudio(id).Home)
	}
	pinGeneration(t, cluster, homes...)
	waitForWitnesses(t, cluster, len(homes))
	cluster.StopNode("node-3")
	coordinatortest.WaitUntil(t, "node-3 is suspended", func() bool {
		status, _ := cluster.Admin.GetNodeStatus(t.Context(), "node-1")
		return slices.ContainsFunc(status.GetReplica().GetMembers(), (*apiv1.ReplicaMember).GetIsSuspended) &&
			status.GetAppliedIndex() > status.GetReplica().GetMembershipIndex()+5
	})
	cluster.StopNode("node-1")
	cluster.StopNode("node-2")
	return cluster, homes
}

func waitForOutage(t *testing.T, administrator *admin.Client, expected string) {
	coordinatortest.WaitUntil(t, "the status says: "+expected, func() bool {
		status := administrator.GetClusterStatus(t.Context())
		require.False(t, status.IsAvailable)
		return strings.Contains(status.Warnings[0], expected) && strings.Contains(status.Nodes[1].Detail, expected)
	})
}

func copyDirectory(t *testing.T, source string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(source)))
	return copied
}

func copyAdministrator(t *testing.T, cluster *coordinatortest.Cluster, dial client.DialFunc) *admin.Client {
	administrator, err := admin.NewClient(copyDirectory(t, cluster.GetHome(admin.AdminHomeName)), dial)
	require.NoError(t, err)
	t.Cleanup(administrator.Close)
	return administrator
}

func TestColdStartEndsOnceMostStudiosHaveCalledInTurn(t *testing.T) {
	t.Parallel()
	cluster, homes := stopBesideSuspendedNode(t)
	cluster.StartNode("node-1")
	cluster.StartNode("node-2")
	waitForOutage(t, cluster.Admin, "waits for node-3, or for 2 more of 3 studios")
	monitor, err := pki.OpenCredentials(cluster.GetHome(admin.AdminHomeName))
	require.NoError(t, err)
	httpClient := nodepool.NewHTTPClient(monitor.GetClientTLS(), nil)
	defer httpClient.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+cluster.Nodes[0].ClientAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.Contains(t, string(metrics), `sketchmix_node_waiting{cause="witnesses"} 1`)

	require.NoError(t, os.Remove(filepath.Join(pki.GetIdentityDirectory(homes[0]), pki.PinFile)))
	startAgent(t, homes[0]) // A restored home abstains.
	stop := startAgent(t, homes[1])
	waitForOutage(t, cluster.Admin, "1 more of 3 studios")
	stop()
	require.Contains(t, cluster.Admin.GetClusterStatus(t.Context()).Warnings[0], "(milan, paris), or else run `sketchmix cluster recover`")
	pinGeneration(t, cluster, homes[2])
}

func TestRetiredNodesNeverServeOnceMostStudiosHavePinned(t *testing.T) {
	t.Parallel()
	cluster, homes := stopBesideSuspendedNode(t)
	unaware := copyAdministrator(t, cluster, nil)
	cluster.StartNode("node-3")
	coordinatortest.WaitUntil(t, "node-3 is recovered", func() bool {
		plan, err := cluster.Admin.PlanRecovery(t.Context())
		return err == nil && cluster.Admin.RecoverCluster(t.Context(), plan) == nil
	})
	for i, isPinned := range []bool{false, true} {
		pinGeneration(t, cluster, homes[i])
		status := cluster.Admin.GetClusterStatus(t.Context())
		require.Equal(t, isPinned, status.Generation.IsPinned)
		require.Equal(t, !isPinned, strings.Contains(strings.Join(status.Warnings, "\n"), "start no retired node"))
	}
	cluster.StopNode("node-3")
	cluster.StartNode("node-1")
	cluster.StartNode("node-2")
	startAgent(t, homes[2])
	waitForOutage(t, unaware, "1 more of 3 studios")
	startAgent(t, homes[0])
	waitForOutage(t, unaware, "is sealed")

	cluster.StartNode("node-3")
	coordinatortest.WaitUntil(t, "the retired nodes have rejoined", func() bool { return unaware.GetClusterStatus(t.Context()).IsHealthy() })
}

func TestPinFencesASoleVoterFromBeforeAGrowth(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	studio, unaware := cluster.EnrollStudio("paris"), copyAdministrator(t, cluster, nil)
	cluster.StopNode("node-1")
	oldHome := copyDirectory(t, cluster.GetHome("node-1"))
	cluster.StartNode("node-1")
	for _, name := range []string{"node-2", "node-3"} {
		require.NoError(t, cluster.Admin.AddNode(ctx, cluster.ReserveNode(name), cluster.Directory))
		cluster.StartNode(name)
		cluster.WaitUntilServing(name)
	}
	pinGeneration(t, cluster, studio.Home)
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		cluster.StopNode(name)
	}
	require.NoError(t, os.RemoveAll(cluster.GetHome("node-1")))
	require.NoError(t, os.CopyFS(cluster.GetHome("node-1"), os.DirFS(oldHome)))
	cluster.StartNode("node-1")

	request := connect.NewRequest(&apiv1.PresentPinRequest{})
	coordinatortest.WaitUntil(t, "the studio refuses the node", func() bool {
		_, err := newService(t, studio, cluster).PresentPin(ctx, request)
		return errors.Is(err, pki.ErrOutdatedNode)
	})
	startAgent(t, studio.Home)
	coordinatortest.WaitUntil(t, "the node is fenced", func() bool {
		status, _ := unaware.GetNodeStatus(ctx, "node-1")
		return !status.GetCanServe() && strings.Contains(status.GetWaitDescription(), "generation 0.2")
	})
}

func newService(t *testing.T, studio *coordinatortest.Studio, cluster *coordinatortest.Cluster) apiv1connect.GenerationServiceClient {
	httpClient := nodepool.NewHTTPClient(studio.Credentials.GetClientTLS(), nil)
	t.Cleanup(httpClient.CloseIdleConnections)
	return apiv1connect.NewGenerationServiceClient(httpClient, "https://"+cluster.Nodes[0].ClientAddress)
}

func TestPinWithoutAProofStopsNoNode(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	studio := cluster.EnrollStudio("paris")
	for _, proof := range [][]byte{nil, []byte("damaged"), studio.Credentials.GetCertificate()} {
		request := connect.NewRequest(&apiv1.PresentPinRequest{Pin: &apiv1.Pin{Epoch: 9, Proof: proof}})
		response, err := newService(t, studio, cluster).PresentPin(t.Context(), request)
		require.NoError(t, err)
		require.Empty(t, response.Msg.GetWaitDescription())
		require.False(t, response.Msg.GetIsRecorded())
	}
}

func TestStudioStopsAReplacedNodeThatNoNewNodeReaches(t *testing.T) {
	t.Parallel()
	refuseDial := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
	cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{Dial: refuseDial})
	studio, restored := cluster.EnrollStudio("paris"), cluster.ReserveNode("restored")
	backupPath := filepath.Join(t.TempDir(), "cluster.backup")
	err := cluster.Admin.WriteBackup(t.Context(), backupPath)
	require.NoError(t, err)
	_, err = copyAdministrator(t, cluster, refuseDial).RestoreCluster(t.Context(), admin.RestoreRequest{
		BackupPath: backupPath, OutputDirectory: cluster.Directory, Nodes: []pki.Node{restored},
	})
	require.NoError(t, err)
	cluster.StartNode("restored")
	require.NoError(t, studio.Credentials.SetAddresses([]string{restored.ClientAddress}))
	startAgent(t, studio.Home)
	require.ErrorIs(t, cluster.WaitForExit("node-1"), pki.ErrRevoked)
}

func TestRunningStudioPinsARestoredClusterOfTheSameGeneration(t *testing.T) {
	t.Parallel()
	cluster, backupPath := coordinatortest.StartCluster(t, 1), filepath.Join(t.TempDir(), "cluster.backup")
	studio, restored := cluster.EnrollStudio("paris"), cluster.Nodes[0]
	require.NoError(t, cluster.Admin.WriteBackup(t.Context(), backupPath))
	waitUntilPinned := func() {
		coordinatortest.WaitUntil(t, "the studio has pinned", func() bool { return cluster.Admin.GetClusterStatus(t.Context()).Generation.IsPinned })
	}
	startAgent(t, studio.Home)
	waitUntilPinned()
	cluster.StopNode(restored.Name)
	restored.Name = "restored"
	_, err := cluster.Admin.RestoreCluster(t.Context(), admin.RestoreRequest{
		BackupPath: backupPath, OutputDirectory: cluster.Directory, Nodes: []pki.Node{restored},
	})
	require.NoError(t, err)
	cluster.StartNode(restored.Name)
	waitUntilPinned()
}
