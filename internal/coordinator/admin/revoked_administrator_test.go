package admin_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// announcingBody reports its first read, which follows the handler's check of the caller.
type announcingBody struct {
	io.ReadCloser
	started chan<- struct{}
}

func (b announcingBody) Read(buffer []byte) (int, error) {
	select {
	case b.started <- struct{}{}:
	default:
	}
	return b.ReadCloser.Read(buffer)
}

func TestRevocationEndsACallWhoseBodyHasNotArrived(t *testing.T) {
	t.Parallel()
	started := make(chan struct{}, 1)
	cluster := coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{WrapHandler: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == apiv1connect.AdminServiceInviteProcedure {
				request.Body = announcingBody{ReadCloser: request.Body, started: started}
			}
			next.ServeHTTP(writer, request)
		})
	}})
	ctx, home := coordinatortest.NewContext(t), t.TempDir()
	require.NoError(t, admin.IssueCertificate(cluster.GetHome(admin.AdminHomeName), home, pki.RoleAdmin, "maria"))
	credentials, err := pki.OpenCredentials(home)
	require.NoError(t, err)
	httpClient := nodepool.NewHTTPClient(credentials.GetClientTLS(), nil)
	defer httpClient.CloseIdleConnections()
	body, err := proto.Marshal(&apiv1.InviteRequest{Studio: "studio-a", InvitationFingerprint: []byte{1}, LifetimeMs: 1000})
	require.NoError(t, err)
	bodyReader, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		"https://"+cluster.Nodes[0].ClientAddress+apiv1connect.AdminServiceInviteProcedure, bodyReader)
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/proto")
	revoked := make(chan error, 1)
	go func() {
		defer bodyWriter.Close()
		<-started
		revoked <- cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "maria")
		_, _ = bodyWriter.Write(body)
	}()
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, <-revoked)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusForbidden, response.StatusCode)
	require.Empty(t, cluster.Admin.GetClusterStatus(ctx).Studios)
}

func TestRevocationEndsOnlyThatAdministratorsUnusedInvitations(t *testing.T) {
	t.Parallel()
	cluster, ctx, home := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t), t.TempDir()
	adminHome, studio := cluster.GetHome(admin.AdminHomeName), cluster.EnrollStudio("studio-a")
	require.NoError(t, admin.IssueCertificate(adminHome, home, pki.RoleAdmin, "maria"))
	invite := func() enrollment.JoinRequest {
		invitation, err := openAdministrator(t, home).InviteAgain(ctx, "studio-a", time.Hour)
		require.NoError(t, err)
		return enrollment.JoinRequest{Token: invitation.Token, Home: t.TempDir(), Sharing: &apiv1.Sharing{}}
	}
	stolen, other := invite(), newJoinRequest(t, cluster, "studio-b", time.Hour)
	require.NoError(t, cluster.Admin.RevokeCertificate(ctx, pki.RoleAdmin, "maria"))
	_, err := enrollment.Join(ctx, stolen)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID, err)
	require.NoError(t, callAsStudio(t, studio.Credentials))

	require.NoError(t, admin.IssueCertificate(adminHome, home, pki.RoleAdmin, "maria"))
	for _, valid := range []enrollment.JoinRequest{other, invite()} {
		_, err = enrollment.Join(ctx, valid)
		require.NoError(t, err)
	}
}

func TestStudioWhoseInvitationHasEndedIsNotListedAsInvited(t *testing.T) {
	t.Parallel()
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	for _, studioID := range []string{"ended", "valid"} {
		newJoinRequest(t, cluster, studioID, time.Hour)
	}
	require.NoError(t, cluster.Admin.RevokeStudio(ctx, "ended"))
	studios := cluster.Admin.GetClusterStatus(ctx).Studios
	require.Equal(t, []string{"revoked", "invited"}, []string{studios[0].State, studios[1].State})
}
