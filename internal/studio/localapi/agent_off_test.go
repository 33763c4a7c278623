package localapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestAgentThatIsOffIsUnavailableToATrainer(t *testing.T) {
	for procedure, expectedCode := range map[string]string{
		apiv1connect.ExecutorServiceAcquireTaskProcedure: "unavailable", apiv1connect.AgentServiceListMixesProcedure: "failed_precondition",
	} {
		recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, procedure, nil)
		request.Header.Set("Content-Type", "application/json")
		writeError(recorder, request, apiv1.NewAgentError(codeAgentOff, "the agent is off"))
		require.Contains(t, recorder.Body.String(), `"code":"`+expectedCode)
		require.NotEmpty(t, recorder.Header().Get(agentclient.AgentOffHeader))
	}
}
