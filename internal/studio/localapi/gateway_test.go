package localapi

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestClosedGatewayCancelsARequestThatWaitsForABackend(t *testing.T) {
	home, contextErrors := t.TempDir(), make(chan error, 1)
	require.NoError(t, os.MkdirAll(filepath.Dir(agentclient.GetAddressPath(home)), 0o700))
	var gateway *Gateway
	gateway = NewGateway(GatewayConfig{
		Home: home, Logger: slog.New(slog.DiscardHandler),
		GetPeer: func() *apiv1.StudioHome { // The request calls it before its wait, and ExplainMissingAgent after it.
			gateway.Close()
			return nil
		},
		ExplainMissingAgent: func(ctx context.Context) string {
			contextErrors <- ctx.Err()
			return ""
		},
	})
	require.NoError(t, gateway.beginRole("", nil))
	gateway.startServing()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.apiURL, strings.NewReader("{}"))
	require.NoError(t, err)
	_, err = http.DefaultClient.Do(request) //nolint:bodyclose // There is no response.
	require.Error(t, err)
	require.ErrorIs(t, <-contextErrors, context.Canceled)
}
