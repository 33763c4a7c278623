package admin_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// reportReplay makes the next remainingCount statuses those of a node that has started without a checkpoint, and has applied no entry yet.
func reportReplay(t *testing.T, remainingCount *atomic.Int32) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != apiv1connect.AdminServiceGetNodeStatusProcedure || remainingCount.Add(-1) < 0 {
				next.ServeHTTP(writer, request)
				return
			}
			request.Header.Del("Accept-Encoding")
			response, status, summary := httptest.NewRecorder(), new(apiv1.NodeStatus), new(protocol.LogSummary)
			next.ServeHTTP(response, request)
			body := response.Body.Bytes()
			if proto.Unmarshal(body, status) == nil && json.Unmarshal(status.GetReplica().GetLogSummary(), summary) == nil {
				var err error
				summary.Applied, summary.IsBelowLevel3 = protocol.Position{}, true
				status.Replica.LogSummary, err = json.Marshal(summary)
				assert.NoError(t, err)
				body, err = proto.Marshal(status)
				assert.NoError(t, err)
			}
			maps.Copy(writer.Header(), response.Header())
			writer.Header().Del("Content-Length")
			writer.WriteHeader(response.Code)
			_, _ = writer.Write(body)
		})
	}
}

func TestRecoveryPlanWaitsForTheReplayOfTheLog(t *testing.T) {
	t.Parallel()
	cluster := coordinatortest.StartCluster(t, 3)
	_, err := cluster.Admin.UpdateSettings(coordinatortest.NewContext(t), &apiv1.Settings{OfflineTimeoutMs: 12_345})
	require.NoError(t, err)
	stopNodesAtLevel3(t, cluster)
	var remainingCount atomic.Int32
	cluster.ConfigureNode = func(_ string, config *coordinator.Config) { config.WrapHandler = reportReplay(t, &remainingCount) }
	cluster.StartNode("node-1")
	cluster.StartNode("node-2")
	waitForPlan(t, cluster, 2)
	remainingCount.Store(4)
	require.Empty(t, waitForPlan(t, cluster, 2).Risks)
}
