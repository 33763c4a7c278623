package cli

import (
	"io"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestFailedTokenProofIsNoOutage(t *testing.T) {
	cause := apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID, "the token belongs to no account")
	require.False(t, isAgentOutage(connect.NewError(connect.CodeUnauthenticated, cause)))
	require.True(t, isAgentOutage(connect.NewError(connect.CodeUnknown, io.ErrUnexpectedEOF)))
}
