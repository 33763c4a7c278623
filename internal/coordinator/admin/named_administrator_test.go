package admin_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestNodeRefusesANamedAdministratorsAddition(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	ctx, adminHome, home := coordinatortest.NewContext(t), cluster.GetHome(admin.AdminHomeName), t.TempDir()
	require.ErrorContains(t, admin.IssueCertificate(adminHome, home, pki.RoleAdmin, pki.AuthorityHolderName), "is reserved")
	require.NoError(t, admin.IssueCertificate(adminHome, home, pki.RoleAdmin, "maria"))
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	httpClient := nodepool.NewHTTPClient(credentials.GetClientTLS(), nil)
	defer httpClient.CloseIdleConnections()
	node := cluster.ReserveNode("node-2")
	_, err = apiv1connect.NewAdminServiceClient(httpClient, "https://"+cluster.Nodes[0].ClientAddress).AddNode(ctx,
		connect.NewRequest(&apiv1.AddNodeRequest{Name: node.Name, ClientAddress: node.ClientAddress, PeerAddress: node.PeerAddress}))
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, rpc.DecodeRefusal(err).GetCode(), "error: %v", err)
}
