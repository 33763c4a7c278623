package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// resumptionStartCount is the number of calls of StartRecovery after which a fakeSurvivor has applied the resumption.
const resumptionStartCount = 3

// fakeSurvivor is one of three nodes, of which node-3 is suspended. The other two serve from the first StartRecovery.
type fakeSurvivor struct {
	apiv1connect.UnimplementedAdminServiceHandler
	id                   uint64
	planTerm, startCount atomic.Uint64
}

func (*fakeSurvivor) AcceptRecovery(
	context.Context, *connect.Request[apiv1.AcceptRecoveryRequest],
) (*connect.Response[apiv1.RecoveryResponse], error) {
	return connect.NewResponse(&apiv1.RecoveryResponse{}), nil
}

func (s *fakeSurvivor) StartRecovery(
	_ context.Context, request *connect.Request[apiv1.StartRecoveryRequest],
) (*connect.Response[apiv1.RecoveryResponse], error) {
	s.planTerm.Store(request.Msg.GetTerm())
	s.startCount.Add(1)
	return connect.NewResponse(&apiv1.RecoveryResponse{}), nil
}

func (s *fakeSurvivor) GetNodeStatus(
	context.Context, *connect.Request[apiv1.GetNodeStatusRequest],
) (*connect.Response[apiv1.NodeStatus], error) {
	position := protocol.Position{Term: s.planTerm.Load() + 1, Index: 20}
	membership := protocol.Membership{Position: position}
	for id := uint64(1); id <= 3; id++ {
		member := protocol.Member{Peer: protocol.Peer{Name: fmt.Sprint("node-", id)}, ID: id, IsVoter: true}
		if id == 3 && s.startCount.Load() < resumptionStartCount {
			member.Stage = protocol.StageSuspended
		}
		membership.Members = append(membership.Members, member)
	}
	summary, err := json.Marshal(protocol.LogSummary{ID: s.id, Term: position.Term, Last: position, Applied: position, Committed: membership})
	canServe := s.startCount.Load() > 0 && membership.Members[s.id-1].Stage == protocol.StageActive
	return connect.NewResponse(&apiv1.NodeStatus{CanServe: canServe, Replica: &apiv1.ReplicaStatus{LogSummary: summary}}), err
}

// startFakeSurvivors serves survivors as node-1, node-2 and so on, and returns the administrator's client.
func startFakeSurvivors[Handler apiv1connect.AdminServiceHandler](t *testing.T, survivors []Handler) *admin.Client {
	directory := t.TempDir()
	var servers []*httptest.Server
	var nodes []pki.Node
	for i, survivor := range survivors {
		_, handler := apiv1connect.NewAdminServiceHandler(survivor)
		server := httptest.NewUnstartedServer(handler)
		t.Cleanup(server.Close)
		servers, nodes = append(servers, server), append(nodes, pki.Node{
			Name: fmt.Sprint("node-", i+1), ClientAddress: server.Listener.Addr().String(),
			PeerAddress: fmt.Sprint("peer.invalid:", i+1),
		})
	}
	_, err := admin.InitCluster(directory, nodes)
	require.NoError(t, err)
	for i, server := range servers {
		credentials, err := pki.OpenCredentials(filepath.Join(directory, nodes[i].Name))
		require.NoError(t, err)
		server.TLS, server.EnableHTTP2 = credentials.GetServerTLS(), true
		server.StartTLS()
	}
	client, err := admin.NewClient(filepath.Join(directory, admin.AdminHomeName), nil)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func TestRecoveryRenewsItsWaiverUntilTheResumptionIsApplied(t *testing.T) {
	t.Parallel()
	survivors := []*fakeSurvivor{{id: 1}, {id: 2}, {id: 3}}
	client, ctx := startFakeSurvivors(t, survivors), coordinatortest.NewContext(t)
	plan, err := client.PlanRecovery(ctx)
	require.NoError(t, err)
	require.Len(t, plan.Survivors, 3)
	require.NoError(t, client.RecoverCluster(ctx, plan))
	for _, survivor := range survivors {
		require.GreaterOrEqual(t, survivor.startCount.Load(), uint64(resumptionStartCount))
	}
}
