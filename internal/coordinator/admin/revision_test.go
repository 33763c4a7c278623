package admin_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
)

// interceptFirstRequest starts a cluster that answers the first request for procedure as an unavailable node. It passes
// intercept a function that handles this request, as a paused node does once it resumes.
func interceptFirstRequest(t *testing.T, procedure string, intercept func(handleRequest func())) *coordinatortest.Cluster {
	var isIntercepted atomic.Bool
	return coordinatortest.StartConfiguredCluster(t, 1, coordinator.Config{WrapHandler: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != procedure || isIntercepted.Swap(true) {
				next.ServeHTTP(writer, request)
				return
			}
			body, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
			held := request.Clone(context.Background())
			held.Body = io.NopCloser(bytes.NewReader(body))
			intercept(func() { next.ServeHTTP(httptest.NewRecorder(), held) })
			writer.WriteHeader(http.StatusServiceUnavailable)
		})
	}})
}

func delayFirstRequest(t *testing.T, procedure string) (cluster *coordinatortest.Cluster, handleRequest func()) {
	held := make(chan func(), 1)
	return interceptFirstRequest(t, procedure, func(handle func()) { held <- handle }), func() { (<-held)() }
}

func TestLateInvitationDoesNotReadmitARemovedStudio(t *testing.T) {
	t.Parallel()
	cluster, handleRequest := delayFirstRequest(t, apiv1connect.AdminServiceInviteProcedure)
	request := newJoinRequest(t, cluster, "studio-a", time.Hour)
	_, err := cluster.Admin.RemoveStudio(coordinatortest.NewContext(t), "studio-a")
	require.NoError(t, err)
	handleRequest()
	_, err = enrollment.Join(coordinatortest.NewContext(t), request)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID, err)
}

func TestLateRemovalDoesNotRemoveAStudioThatJoinedAgain(t *testing.T) {
	t.Parallel()
	cluster, handleRequest := delayFirstRequest(t, apiv1connect.AdminServiceRemoveStudioProcedure)
	cluster.EnrollStudio("studio-a")
	_, err := cluster.Admin.RemoveStudio(coordinatortest.NewContext(t), "studio-a")
	require.NoError(t, err)
	studio := cluster.EnrollStudio("studio-a")
	handleRequest()
	require.NoError(t, callAsStudio(t, studio.Credentials))
}

func TestLateSettingsDoNotReplaceNewerOnes(t *testing.T) {
	t.Parallel()
	cluster, handleRequest := delayFirstRequest(t, apiv1connect.AdminServiceUpdateSettingsProcedure)
	for _, retentionMs := range []uint64{1000, 2000} {
		_, err := cluster.Admin.UpdateSettings(coordinatortest.NewContext(t), &apiv1.Settings{WeightRetentionMs: retentionMs})
		require.NoError(t, err)
	}
	handleRequest()
	overview, err := cluster.Admin.GetOverview(coordinatortest.NewContext(t))
	require.NoError(t, err)
	require.EqualValues(t, 2000, overview.GetSettings().GetWeightRetentionMs())
}

func TestChangeWhoseResponseIsLostSucceeds(t *testing.T) {
	t.Parallel()
	cluster := interceptFirstRequest(t, apiv1connect.AdminServiceInviteProcedure, func(handleRequest func()) { handleRequest() })
	require.NoError(t, callAsStudio(t, cluster.EnrollStudio("studio-a").Credentials))
}
