package admin_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func readIdentity(t *testing.T, home string) pki.Identity {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	return credentials.GetIdentity()
}

// checkRevocation checks identity against the list in home.
func checkRevocation(t *testing.T, home string, identity pki.Identity) error {
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	return credentials.GetRevocationList().CheckIdentity(identity)
}

func copyHome(t *testing.T, home string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(home)))
	return copied
}

// statusRecorder withholds a response, and reports whether it was a success.
type statusRecorder struct {
	http.ResponseWriter
	hasFailed bool
}

func (r *statusRecorder) WriteHeader(statusCode int) { r.hasFailed = statusCode != http.StatusOK }

func (r *statusRecorder) Write(data []byte) (int, error) { return len(data), nil }

func TestInterruptedChangeOfNodesFinishesWhenRepeated(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ newName, procedure string }{
		{"", apiv1connect.AdminServiceRemoveNodeProcedure},
		{"node-3", apiv1connect.AdminServiceSetRevocationListProcedure},
		{"node-3", apiv1connect.AdminServiceAddNodeProcedure},
		{"node-4", apiv1connect.AdminServiceRemoveNodeProcedure},
		{"node-4", apiv1connect.AdminServiceAddNodeProcedure},
	} {
		t.Run(test.newName+test.procedure, func(t *testing.T) {
			t.Parallel()
			interruptedCtx, interrupt := context.WithCancel(coordinatortest.NewContext(t))
			defer interrupt()
			var isInterrupted atomic.Bool
			cluster := coordinatortest.StartConfiguredCluster(t, 3, coordinator.Config{WrapHandler: func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path != test.procedure || isInterrupted.Load() {
						next.ServeHTTP(writer, request)
						return
					}
					recorder := &statusRecorder{ResponseWriter: writer}
					if next.ServeHTTP(recorder, request); !recorder.hasFailed {
						isInterrupted.Store(true)
						interrupt()
					}
					writer.WriteHeader(http.StatusServiceUnavailable)
				})
			}})
			stolen, ctx := readIdentity(t, cluster.GetHome("node-3")), coordinatortest.NewContext(t)
			cluster.StopNode("node-3")
			require.NoError(t, os.RemoveAll(cluster.GetHome("node-3")))
			change := func(ctx context.Context) error { return cluster.Admin.RemoveNode(ctx, "node-3") }
			if test.newName != "" {
				node := cluster.ReserveNode(test.newName)
				change = func(ctx context.Context) error {
					return cluster.Admin.ReplaceNode(ctx, "node-3", node, cluster.Directory)
				}
			}
			require.ErrorContains(t, change(interruptedCtx), "repeat the command")
			if test.newName == "" {
				require.Contains(t, strings.Join(cluster.Admin.GetClusterStatus(ctx).Warnings, "\n"), "valid certificate")
			}
			require.NoError(t, change(ctx))
			if test.newName != "" {
				cluster.StartNode(test.newName)
				cluster.WaitUntilServing(test.newName)
			}
			require.NotContains(t, strings.Join(cluster.Admin.GetClusterStatus(ctx).Warnings, "\n"), "valid certificate")
			require.ErrorIs(t, checkRevocation(t, cluster.GetHome(admin.AdminHomeName), stolen), pki.ErrRevoked)
		})
	}
}

func TestLeftOverHomeIsNeverTakenForTheNewOne(t *testing.T) {
	t.Parallel()
	cluster, ctx, outputDirectory := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t), t.TempDir()
	node := cluster.ReserveNode("node-2")
	require.NoError(t, cluster.Admin.AddNode(ctx, node, outputDirectory))
	require.ErrorContains(t, cluster.Admin.ReplaceNode(ctx, "node-2", node, outputDirectory), "is never replaced")
	require.NoError(t, cluster.Admin.RemoveNode(ctx, "node-2"))
	require.ErrorContains(t, cluster.Admin.AddNode(ctx, node, outputDirectory), "is never replaced")
}

func TestRemovalWithoutTheAuthoritysKeyFailsUntilTheNodeIsRevoked(t *testing.T) {
	t.Parallel()
	cluster, ctx, home := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t), t.TempDir()
	require.NoError(t, admin.IssueCertificate(cluster.GetHome(admin.AdminHomeName), home, pki.RoleAdmin, "maria"))
	require.NoError(t, cluster.Admin.AddNode(ctx, cluster.ReserveNode("node-2"), cluster.Directory))
	maria := openAdministrator(t, home)
	require.ErrorIs(t, maria.RemoveNode(ctx, "node-2"), admin.ErrNotRevoked)
	require.Contains(t, strings.Join(maria.GetClusterStatus(ctx).Warnings, "\n"), "valid certificate")
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleNode, "node-2"))
	require.NotContains(t, strings.Join(maria.GetClusterStatus(ctx).Warnings, "\n"), "valid certificate")
}

func TestNodeJoinsThatAHomeAddsWhichHasMissedAMove(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 3), coordinatortest.NewContext(t)
	moved := []pki.Node{cluster.ReserveNode("node-2"), cluster.ReserveNode("node-3")}
	for _, node := range cluster.Nodes {
		cluster.StopNode(node.Name)
		require.NoError(t, admin.ChangeAddresses(cluster.GetHome(node.Name), moved))
	}
	for _, node := range cluster.Nodes {
		cluster.StartNode(node.Name)
	}
	require.NoError(t, cluster.Admin.AddNode(ctx, cluster.ReserveNode("node-4"), cluster.Directory))
	credentials, err := pki.OpenCredentials(filepath.Join(cluster.Directory, "node-4"))
	require.NoError(t, err)
	require.Equal(t, moved[0], credentials.GetProfile().ResolveNode(cluster.Nodes[1]))
	cluster.StartNode("node-4")
	cluster.WaitUntilServing("node-4")
}

func TestOldCopyOfTheHomeRenewsEveryMember(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	secondCopy := openAdministrator(t, copyHome(t, cluster.GetHome(admin.AdminHomeName)))
	require.NoError(t, cluster.Admin.AddNode(ctx, cluster.ReserveNode("node-2"), cluster.Directory))
	cluster.StartNode("node-2")
	cluster.WaitUntilServing("node-2")
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "admin"))
	names, err := secondCopy.RenewCertificates(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"node-1", "node-2"}, names)
}

func TestAdditionRevokesANamesakeThatAnotherHomeRemoved(t *testing.T) {
	t.Parallel()
	cluster, ctx, home := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t), t.TempDir()
	require.NoError(t, admin.IssueCertificate(cluster.GetHome(admin.AdminHomeName), home, pki.RoleAdmin, "maria"))
	node, stolenDirectory := cluster.ReserveNode("node-2"), t.TempDir()
	require.NoError(t, cluster.Admin.AddNode(ctx, node, stolenDirectory))
	require.ErrorIs(t, openAdministrator(t, home).RemoveNode(ctx, "node-2"), admin.ErrNotRevoked)
	require.NoError(t, cluster.Admin.AddNode(ctx, node, cluster.Directory))
	stolen := readIdentity(t, filepath.Join(stolenDirectory, "node-2"))
	require.ErrorIs(t, checkRevocation(t, cluster.GetHome("node-1"), stolen), pki.ErrRevoked)
	require.NoError(t, checkRevocation(t, cluster.GetHome("node-1"), readIdentity(t, cluster.GetHome("node-2"))))
}

// additionStaller stalls one request at a time of the cluster whose handlers it wraps.
type additionStaller struct {
	next atomic.Pointer[stalledRequest]
}

type stalledRequest struct {
	procedure        string
	stalled, resumed chan struct{}
}

func (s *additionStaller) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		stall := s.next.Load()
		if stall == nil || request.URL.Path != stall.procedure || !s.next.CompareAndSwap(stall, nil) {
			next.ServeHTTP(writer, request)
			return
		}
		close(stall.stalled)
		select {
		case <-stall.resumed:
		case <-request.Context().Done():
		}
		writer.WriteHeader(http.StatusServiceUnavailable) // The client repeats the request.
	})
}

// startAddition runs AddNode with home until it calls procedure. finish returns its result.
func (s *additionStaller) startAddition(t *testing.T, home string, node pki.Node, outputDirectory, procedure string) (finish func() error) {
	stall, result := &stalledRequest{procedure, make(chan struct{}), make(chan struct{})}, make(chan error, 1)
	s.next.Store(stall)
	administrator, ctx := openAdministrator(t, home), coordinatortest.NewContext(t)
	go func() { result <- administrator.AddNode(ctx, node, outputDirectory) }()
	select {
	case <-stall.stalled:
	case err := <-result:
		require.FailNow(t, "AddNode returned before "+procedure, "error: %v", err)
	}
	return func() error {
		close(stall.resumed)
		return <-result
	}
}

func TestStalledAdditionKeepsTheNodeOfItsRepetition(t *testing.T) {
	t.Parallel()
	var staller additionStaller
	cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{WrapHandler: staller.wrapHandler})
	ctx, node, home := coordinatortest.NewContext(t), cluster.ReserveNode("node-2"), copyHome(t, cluster.GetHome(admin.AdminHomeName))
	finish := staller.startAddition(t, home, node, t.TempDir(), apiv1connect.AdminServiceSetRevocationListProcedure)
	require.ErrorContains(t, openAdministrator(t, home).AddNode(ctx, node, t.TempDir()), "another command is adding")
	require.NoError(t, cluster.Admin.AddNode(ctx, node, cluster.Directory))
	require.ErrorContains(t, finish(), "another command has added it")
	require.NoError(t, checkRevocation(t, cluster.GetHome("node-1"), readIdentity(t, cluster.GetHome("node-2"))))
}

func TestOnlyOneOfTwoCopiesOfTheHomeAddsANode(t *testing.T) {
	const addition, revocation = apiv1connect.AdminServiceAddNodeProcedure, apiv1connect.AdminServiceSetRevocationListProcedure
	// The commands start, stall at their procedures, and finish, each time in this order.
	for name, testCase := range map[string]struct {
		procedures  [2]string
		winnerIndex int
	}{
		"a revocation follows the other's admission": {[2]string{addition, revocation}, 0},
		"both have revoked the name":                 {[2]string{addition, addition}, 1},
		"an admission follows the other's home":      {[2]string{revocation, addition}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var staller additionStaller
			cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{WrapHandler: staller.wrapHandler})
			node, ctx := cluster.ReserveNode("node-2"), coordinatortest.NewContext(t)
			var homes, outputDirectories [2]string
			var finishers [2]func() error
			for i, procedure := range testCase.procedures {
				homes[i], outputDirectories[i] = copyHome(t, cluster.GetHome(admin.AdminHomeName)), t.TempDir()
				finishers[i] = staller.startAddition(t, homes[i], node, outputDirectories[i], procedure)
			}
			errs, loserIndex := [2]error{finishers[0](), finishers[1]()}, 1-testCase.winnerIndex
			require.NoError(t, errs[testCase.winnerIndex])
			require.ErrorContains(t, errs[loserIndex], "another command has added it")
			require.NoDirExists(t, filepath.Join(outputDirectories[loserIndex], node.Name))
			require.Error(t, openAdministrator(t, homes[loserIndex]).AddNode(ctx, node, t.TempDir()))
			identity := readIdentity(t, filepath.Join(outputDirectories[testCase.winnerIndex], node.Name))
			require.NoError(t, checkRevocation(t, cluster.GetHome("node-1"), identity))
		})
	}
}
