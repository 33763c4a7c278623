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
	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator"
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

func TestChangeOfNodesThatIsInterruptedAfterAnyStepFinishesWhenRepeated(t *testing.T) {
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

func TestAdditionRevokesTheNodeOfThatNameWhichAnotherHomeHasRemoved(t *testing.T) {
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

func TestStalledAdditionDoesNotRevokeTheNodeThatItsRepetitionHasAdded(t *testing.T) {
	t.Parallel()
	var isArmed atomic.Bool
	stalled, resumed := make(chan struct{}), make(chan struct{})
	cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{WrapHandler: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == apiv1connect.AdminServiceSetRevocationListProcedure && isArmed.CompareAndSwap(true, false) {
				close(stalled)
				select {
				case <-resumed:
				case <-t.Context().Done():
				}
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	ctx, node, outputDirectory := coordinatortest.NewContext(t), cluster.ReserveNode("node-2"), t.TempDir()
	home, result := copyHome(t, cluster.GetHome(admin.AdminHomeName)), make(chan error, 1)
	first := openAdministrator(t, home)
	isArmed.Store(true)
	go func() { result <- first.AddNode(ctx, node, outputDirectory) }()
	select {
	case <-stalled:
	case err := <-result:
		require.FailNow(t, "AddNode returned before SetRevocationList", "error: %v", err)
	}
	require.ErrorContains(t, openAdministrator(t, home).AddNode(ctx, node, outputDirectory), "another command is adding")
	require.NoError(t, cluster.Admin.AddNode(ctx, node, cluster.Directory))
	close(resumed)
	require.ErrorContains(t, <-result, "another command has added it")
	require.NoError(t, checkRevocation(t, cluster.GetHome("node-1"), readIdentity(t, cluster.GetHome("node-2"))))
}
