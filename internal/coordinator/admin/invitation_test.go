package admin_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func requireRefusal(t *testing.T, expected apiv1.RefusalCode, err error) {
	t.Helper()
	require.Equal(t, expected, apiv1.FindRefusal(err).GetCode(), "error: %v", err)
}

func newJoinRequest(
	t *testing.T, cluster *coordinatortest.Cluster, studio string, lifetime time.Duration,
) enrollment.JoinRequest {
	invitation, err := cluster.Admin.InviteAgain(coordinatortest.NewContext(t), studio, lifetime)
	require.NoError(t, err)
	return enrollment.JoinRequest{Token: invitation.Token, Home: t.TempDir(), Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
}

// callAsStudio makes one call over a new connection.
func callAsStudio(t *testing.T, credentials *pki.Credentials) error {
	studioClient, err := client.New(client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()})
	require.NoError(t, err)
	defer studioClient.Close()
	_, err = studioClient.ListPartners(coordinatortest.NewContext(t))
	return err
}

func TestInvitationIsSingleUseButAnInterruptedJoinCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	request := newJoinRequest(t, cluster, "studio-a", time.Hour)
	request.DataDirectory = t.TempDir()
	first, err := enrollment.Join(ctx, request)
	require.NoError(t, err)
	fingerprint := first.GetIdentity().KeyFingerprint

	// This is the home of a process that died after the cluster had enrolled its key.
	require.NoError(t, os.Remove(filepath.Join(pki.GetIdentityDirectory(request.Home), "credentials.pem")))
	_, err = enrollment.Join(ctx, request)
	require.NoError(t, err)
	stored, err := pki.OpenRoleCredentials(request.Home, pki.RoleStudio)
	require.NoError(t, err)
	require.Equal(t, fingerprint, stored.GetIdentity().KeyFingerprint)
	require.Equal(t, request.DataDirectory, stored.GetProfile().DataDirectory)
	require.True(t, stored.GetProfile().Sharing.GetIsSharedWithAll())
	require.NoError(t, callAsStudio(t, stored))

	request.Home = t.TempDir()
	_, err = enrollment.Join(ctx, request)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID, err)
}

func TestExpiredReplacedAndForeignInvitationsAreRefused(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	expired := newJoinRequest(t, cluster, "studio-a", time.Millisecond)
	time.Sleep(2 * time.Millisecond)
	_, err := enrollment.Join(ctx, expired)
	require.ErrorContains(t, err, "has expired")

	replaced := newJoinRequest(t, cluster, "studio-a", time.Hour)
	current := newJoinRequest(t, cluster, "studio-a", time.Hour)
	_, err = enrollment.Join(ctx, replaced)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID, err)

	token, err := pki.ParseToken(current.Token)
	require.NoError(t, err)
	token.Addresses = []string{coordinatortest.StartCluster(t, 1).Nodes[0].ClientAddress}
	current.Token = token.Encode()
	_, err = enrollment.Join(ctx, current)
	require.ErrorContains(t, err, "the server belongs to authority")
}

func TestStudioWithAWrongClockJoinsAndConnects(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	for _, offset := range []time.Duration{-26 * time.Hour, -10 * time.Minute, 10 * time.Minute, 26 * time.Hour} {
		request, wrongTime := newJoinRequest(t, cluster, "studio-a", time.Minute), time.Now().Add(offset)
		// The cluster runs outside the bubble, on the real clock.
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(wrongTime))
			credentials, err := enrollment.Join(t.Context(), request)
			require.NoError(t, err, "offset %s", offset)
			require.NoError(t, enrollment.RenewStudioCertificate(t.Context(), credentials, nil), "offset %s", offset)
		})
		credentials, err := pki.OpenCredentials(request.Home)
		require.NoError(t, err)
		studio := coordinatortest.Studio{
			Config: client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()},
		}
		studio.Config.TLS.Time = func() time.Time { return wrongTime }
		_, err = studio.NewClient(t).ListPartners(coordinatortest.NewContext(t))
		require.NoError(t, err, "offset %s", offset)
	}
}

func TestStudioThatWasOfflinePastExpiryRenewsByItself(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	credentials := cluster.EnrollStudio("studio-a").Credentials
	issuer, err := pki.OpenCredentials(cluster.GetHome("node-1"))
	require.NoError(t, err)
	expiredChain, err := issuer.IssueStudio("studio-a", credentials.GetIdentity().PublicKey, -time.Hour, 0)
	require.NoError(t, err)
	require.NoError(t, credentials.InstallCertificate(expiredChain))
	require.ErrorIs(t, callAsStudio(t, credentials), client.ErrNotAuthorized)

	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { enrollment.RunRenewalLoop(ctx, credentials, nil, slog.New(slog.DiscardHandler)) })
	coordinatortest.WaitUntil(t, "the certificate is renewed", func() bool {
		return credentials.GetRenewalTime().After(time.Now())
	})
	require.NoError(t, callAsStudio(t, credentials))
}

func TestRevocationEndsSessionsAndRenewalUntilANewJoin(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	studio := cluster.EnrollStudio("studio-a")
	stolenHome := t.TempDir()
	require.NoError(t, os.CopyFS(stolenHome, os.DirFS(studio.Home)))
	stolen, err := pki.OpenCredentials(stolenHome)
	require.NoError(t, err)
	studioClient, sessionErr := studio.NewClient(t), make(chan error)
	_, err = studioClient.ListPartners(ctx)
	require.NoError(t, err)
	go func() { sessionErr <- studioClient.RunSession(ctx, nil) }()

	require.NoError(t, cluster.Admin.RevokeStudio(ctx, "studio-a"))
	require.ErrorIs(t, <-sessionErr, client.ErrNotAuthorized)
	require.Equal(t, "revoked", cluster.Admin.GetClusterStatus(ctx).Studios[0].State)

	request := newJoinRequest(t, cluster, "studio-a", time.Hour)
	request.Home = studio.Home
	_, err = enrollment.Join(ctx, request)
	require.NoError(t, err)
	require.NoError(t, callAsStudio(t, studio.Credentials), "open credentials use the new key without a restart")
	require.ErrorIs(t, callAsStudio(t, stolen), client.ErrNotAuthorized)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, enrollment.RenewStudioCertificate(ctx, stolen, nil))
}

// Anyone can present a self-signed certificate, and so reach the identity service.
func TestIdentityRequestWithoutABodyTimesOut(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 1)
	config, err := cluster.EnrollStudio("a").Credentials.GetRenewalTLS()
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	body, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	url := "https://" + cluster.Nodes[0].ClientAddress + apiv1connect.IdentityServiceRenewCertificateProcedure
	request, err := http.NewRequestWithContext(coordinatortest.NewContext(t), http.MethodPost, url, body)
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/proto")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
}
