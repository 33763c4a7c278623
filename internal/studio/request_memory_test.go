package studio

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestRequestOfManyEmptyEntriesIsRefusedBeforeItIsDecoded(t *testing.T) {
	const entryCount = 300_000
	_, studios := enrollStudios(t, 1)
	startAgents(studios...)
	url, token, err := agentclient.ReadAddress(studios[0].config.Home)
	require.NoError(t, err)
	list := "[" + strings.Repeat("{},", entryCount) + "{}]"
	for _, call := range []struct{ procedure, contentType, body string }{
		{apiv1connect.AgentServiceDrawProcedure, "application/proto", strings.Repeat("\x1a\x00", entryCount)},
		{apiv1connect.AgentServiceDrawProcedure, "application/json; charset=utf-8", `{"weights":` + list + "}"},
		{apiv1connect.ExecutorServiceCompleteTaskProcedure, "application/json", `{"result":{"generator":{"styles":` + list + "}}}"},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+call.procedure, strings.NewReader(call.body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", call.contentType)
		request.Header.Set("Authorization", "Bearer "+token)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		message, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, string(message), "too many entries")
	}
}
