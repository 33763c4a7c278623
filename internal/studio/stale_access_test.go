package studio

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestEarlierCopyEndsAccessOnlyAfterAMissedRevocation(t *testing.T) {
	for name, isRevoked := range map[string]bool{"grants": false, "revocations": true} {
		t.Run(name, func(t *testing.T) {
			studio := startStudiosWithWorkerPort(t, nil, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
			token := callAgent(studio, studio.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken()
			callAgent(studio, studio.api.AddWorker, &apiv1.WorkerSelector{Name: "desk"})
			callAgent(studio, studio.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
			studio.stopAgent()
			earlierHome := copyDirectory(t, studio.config.Home)
			startAgents(studio)
			callAgent(studio, studio.api.AddAccount, &apiv1.Account{Name: "anna"})
			studio.setSharing(&apiv1.Sharing{})
			if isRevoked {
				callAgent(studio, studio.api.RemoveAccount, &apiv1.Account{Name: "maria"})
				callAgent(studio, studio.api.RevokeWorker, &apiv1.WorkerSelector{Name: "desk"})
				callAgent(studio, studio.api.DisableModel, &apiv1.ModelSelector{Name: externalModelName})
			}
			studio.stopAgent()

			studio.config.Home = earlierHome
			startAgents(studio)
			coordinatortest.WaitUntil(t, "the copy has reported", studio.isSynchronized)
			request := connect.NewRequest(&apiv1.GetAgentStatusRequest{})
			request.Header().Set("Authorization", "Bearer "+token)
			httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
			_, err := apiv1connect.NewAgentServiceClient(httpClient, studio.agent.GetURL()).GetStatus(studio.ctx, request)
			require.Equal(t, isRevoked, connect.CodeOf(err) == connect.CodeUnauthenticated)
			require.Equal(t, isRevoked, len(studio.agent.compute.ListWorkers()) == 0)
			require.Equal(t, isRevoked, len(studio.agent.compute.ListModels()) == 1)
			require.True(t, callAgent(studio, studio.api.ListDecisions, &apiv1.ListDecisionsRequest{}).GetIsIncomplete())
		})
	}
}
