package enrollment

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type fixedIssuer struct {
	apiv1connect.UnimplementedIdentityServiceHandler
	chain [][]byte
}

func (i fixedIssuer) RenewCertificate(
	context.Context, *connect.Request[apiv1.RenewCertificateRequest],
) (*connect.Response[apiv1.CertificateResponse], error) {
	return connect.NewResponse(&apiv1.CertificateResponse{Chain: i.chain}), nil
}

func TestRenewalSkipsNodesWithAWrongClock(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	node, studio := authority.IssueNode("node"), authority.IssueStudio("a")
	var addresses []string
	var chain [][]byte
	for _, offsetDays := range []int{30, -100, 0} {
		nodeTime := time.Now().AddDate(0, 0, offsetDays)
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(nodeTime))
			var err error
			chain, err = node.IssueStudio("a", studio.GetIdentity().PublicKey, pki.StudioLifetime, 0)
			require.NoError(t, err)
		})
		_, handler := apiv1connect.NewIdentityServiceHandler(fixedIssuer{chain: chain})
		server := httptest.NewUnstartedServer(handler)
		server.Listener = tls.NewListener(server.Listener, node.GetServerTLS())
		server.Start()
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	original := studio.GetCertificate()
	require.NoError(t, studio.SetAddresses(addresses[:1]))
	require.ErrorContains(t, RenewStudioCertificate(t.Context(), studio, nil), "the issuer's clock is ahead")
	require.Equal(t, original, studio.GetCertificate())

	require.NoError(t, studio.SetAddresses(addresses))
	require.NoError(t, RenewStudioCertificate(t.Context(), studio, nil))
	require.Equal(t, chain[0], studio.GetCertificate())
}

func TestSessionWithARevokedNodeEndsAfterThePollOfAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		node, err := authority.IssueNode("honest", "localhost")
		require.NoError(t, err)
		caller, err := authority.IssueClient(pki.RoleMonitor, "caller")
		require.NoError(t, err)
		list, err := authority.SignRevocation(pki.RevocationList{}, pki.Revocation{Role: pki.RoleNode, Name: "stolen"})
		require.NoError(t, errors.Join(err, node.InstallRevocationList(list.Signed), caller.SetAddresses([]string{"stolen", "honest"})))
		dial := func(_ context.Context, address string) (net.Conn, error) {
			near, far := net.Pipe()
			if address == "honest" {
				go func() { _, _ = io.Copy(io.Discard, tls.Server(far, node.GetServerTLS())) }()
			}
			return near, nil
		}
		session, err := NewSessionDialer(caller, dial)(t.Context(), "stolen")
		require.NoError(t, err)
		go RunRenewalLoop(t.Context(), caller, dial, slog.New(slog.DiscardHandler))
		require.NoError(t, session.SetReadDeadline(time.Now().Add(revocationPollInterval+time.Minute)))
		_, err = session.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}
