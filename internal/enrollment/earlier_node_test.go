package enrollment

import (
	"context"
	"crypto/tls"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

// earlierIssuer enrolls every caller, and ignores requires_restored_cluster until isUpgraded is set.
type earlierIssuer struct {
	apiv1connect.UnimplementedIdentityServiceHandler
	node       *pki.Credentials
	isUpgraded atomic.Bool
}

func (i *earlierIssuer) Enroll(
	_ context.Context, request *connect.Request[apiv1.EnrollRequest],
) (*connect.Response[apiv1.CertificateResponse], error) {
	chain, err := i.node.IssueStudio("a", request.Msg.GetPublicKey(), pki.StudioLifetime, 0)
	return connect.NewResponse(&apiv1.CertificateResponse{Chain: chain, HasCheckedRestore: i.isUpgraded.Load()}), err
}

func TestNewAuthorityNeedsANodeThatChecksTheRestore(t *testing.T) {
	home, previous := t.TempDir(), pkitest.NewAuthority(t).IssueStudio("a")
	require.NoError(t, previous.Save(home, pki.Profile{}))
	issuer := &earlierIssuer{node: pkitest.NewAuthority(t).IssueNode("node")}
	_, handler := apiv1connect.NewIdentityServiceHandler(issuer)
	server := httptest.NewUnstartedServer(handler)
	server.Listener = tls.NewListener(server.Listener, issuer.node.GetServerTLS())
	server.Start()
	t.Cleanup(server.Close)
	token := issuer.node.NewToken("a", []string{server.Listener.Addr().String()})
	request := JoinRequest{Token: token.Encode(), Home: home, Sharing: &apiv1.Sharing{}, AcceptsNewAuthority: true}

	_, err := Join(t.Context(), request)
	require.ErrorContains(t, err, "earlier release")
	require.ErrorContains(t, err, "another --home needs a new one from `sketchmix admin invite a --replace`")
	kept, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	require.Equal(t, previous.GetCertificate(), kept.GetCertificate())

	issuer.isUpgraded.Store(true)
	joined, err := Join(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, issuer.node.GetAuthorityID(), joined.GetAuthorityID())
}
