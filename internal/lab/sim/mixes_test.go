package sim

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

func TestRefusedRequestIsRepeatedOnlyAfterAnOverload(t *testing.T) {
	// A client receives the refusal as a detail, and not as the wrapped error.
	receiveRefusal := func(code apiv1.RefusalCode) error {
		return rpc.AddDetail(connect.NewError(connect.CodeNotFound, errors.New("refused")), &apiv1.Refusal{Code: code})
	}
	require.True(t, isPermanentError(receiveRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN)))
	require.False(t, isPermanentError(receiveRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED)))
	require.False(t, isPermanentError(connect.NewError(connect.CodeUnavailable, errors.New("no answer"))))
}
