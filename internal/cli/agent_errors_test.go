package cli

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestFailedTokenProofIsNoOutage(t *testing.T) {
	cause := apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID, "the token belongs to no account")
	require.False(t, isAgentOutage(connect.NewError(connect.CodeUnauthenticated, cause)))
	require.True(t, isAgentOutage(connect.NewError(connect.CodeUnknown, io.ErrUnexpectedEOF)))
}

func TestStandbyThatCannotTakeOverIsAnOutage(t *testing.T) {
	cause := &apiv1.AgentError{Code: apiv1.AgentErrorCode_AGENT_ERROR_CODE_AGENT_OFF}
	require.True(t, isAgentOutage(rpc.AddDetail(connect.NewWireError(connect.CodeFailedPrecondition, errors.New("the agent is off")), cause)))
}

func TestFailedTokenProofIsRepeatedOnlyAfterANewTokenIsPublished(t *testing.T) {
	cluster, dataDirectory := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...), t.TempDir()
	home := testHome{t, cluster.EnrollStudio("a").Home}
	require.NoError(t, dataset.WritePairs(dataDirectory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+8, 16)))
	home.startQuickAgent(dataDirectory)
	published, err := os.ReadFile(agentclient.GetAddressPath(home.path))
	require.NoError(t, err)
	for _, isPublished := range []bool{false, true} {
		staleHome := t.TempDir()
		addressPath := agentclient.GetAddressPath(staleHome)
		// Like a restarted agent, this server cannot prove the token of the previous process.
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if isPublished {
				if err := os.WriteFile(addressPath, published, 0o600); err != nil {
					t.Error(err)
				}
			}
		}))
		t.Cleanup(server.Close)
		require.NoError(t, os.WriteFile(addressPath, []byte(server.URL+"\nstale-token\n"), 0o600))
		command := &cobra.Command{}
		command.SetContext(t.Context())
		command.Flags().Duration("agent-timeout", time.Minute, "")
		for name, value := range map[string]string{"home": staleHome, "agent": "", "token": "", "agent-fingerprint": ""} {
			command.Flags().String(name, value, "")
		}
		err := repeatAcrossOutages(agentCall{command: command}, func(agentCall) error { return nil })
		if isPublished {
			require.NoError(t, err)
		} else {
			require.Equal(t, apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID, getAgentErrorCode(err))
		}
	}
}
