package localapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

const (
	codeTokenInvalid             = apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID
	codeOwnerRequired            = apiv1.AgentErrorCode_AGENT_ERROR_CODE_OWNER_REQUIRED
	codeMixUnknown               = apiv1.AgentErrorCode_AGENT_ERROR_CODE_MIX_UNKNOWN
	codeMixAmbiguous             = apiv1.AgentErrorCode_AGENT_ERROR_CODE_MIX_AMBIGUOUS
	codeMixForeign               = apiv1.AgentErrorCode_AGENT_ERROR_CODE_MIX_FOREIGN
	codeForeignMixUnknown        = apiv1.AgentErrorCode_AGENT_ERROR_CODE_FOREIGN_MIX_UNKNOWN
	codeMixNotEnded              = apiv1.AgentErrorCode_AGENT_ERROR_CODE_MIX_NOT_ENDED
	codeGeneratorAbsent          = apiv1.AgentErrorCode_AGENT_ERROR_CODE_GENERATOR_ABSENT
	codeStyleUnknown             = apiv1.AgentErrorCode_AGENT_ERROR_CODE_STYLE_UNKNOWN
	codeDataUnusable             = apiv1.AgentErrorCode_AGENT_ERROR_CODE_DATA_UNUSABLE
	codeUnsharedRequestForbidden = apiv1.AgentErrorCode_AGENT_ERROR_CODE_UNSHARED_REQUEST_FORBIDDEN
	codeSharingChanged           = apiv1.AgentErrorCode_AGENT_ERROR_CODE_SHARING_CHANGED
	codeSharingWouldWiden        = apiv1.AgentErrorCode_AGENT_ERROR_CODE_SHARING_WOULD_WIDEN
	codeCoordinatorUnavailable   = apiv1.AgentErrorCode_AGENT_ERROR_CODE_COORDINATOR_UNAVAILABLE
	codeOutcomeUnknown           = apiv1.AgentErrorCode_AGENT_ERROR_CODE_OUTCOME_UNKNOWN
	codeAgentOff                 = apiv1.AgentErrorCode_AGENT_ERROR_CODE_AGENT_OFF
	codeNotActing                = apiv1.AgentErrorCode_AGENT_ERROR_CODE_NOT_ACTING
)

// statusCodes holds the errors that are not refusals.
var statusCodes = map[apiv1.AgentErrorCode]connect.Code{
	codeTokenInvalid:           connect.CodeUnauthenticated,
	codeCoordinatorUnavailable: connect.CodeUnavailable,
	codeOutcomeUnknown:         connect.CodeUnavailable,
	codeNotActing:              connect.CodeUnavailable,
	codeAgentOff:               connect.CodeFailedPrecondition,
}

// refusalCodes holds the Refusal that accompanies any other error. The default is REFUSAL_CODE_INVALID_REQUEST.
var refusalCodes = map[apiv1.AgentErrorCode]apiv1.RefusalCode{
	codeOwnerRequired:            apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED,
	codeMixUnknown:               apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN,
	codeMixForeign:               apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED,
	codeForeignMixUnknown:        apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN,
	codeUnsharedRequestForbidden: apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED,
	codeSharingChanged:           apiv1.RefusalCode_REFUSAL_CODE_CONFLICT,
}

// encodeError gives an AgentError or a Refusal its status code and its details.
func encodeError(err error) error {
	if coded, isCoded := errors.AsType[*apiv1.AgentError](err); isCoded {
		if status, hasStatus := statusCodes[coded.GetCode()]; hasStatus {
			encoded := connect.NewError(status, coded)
			if _, isUnconfirmed := errors.AsType[unconfirmedError](err); isUnconfirmed || coded.GetCode() == codeNotActing {
				encoded.Meta().Set(agentclient.NotActingHeader, agentclient.MaybeExecuted)
			}
			return rpc.AddDetail(encoded, coded)
		}
		code := cmp.Or(refusalCodes[coded.GetCode()], apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
		return rpc.AddDetail(rpc.EncodeRefusal(&apiv1.Refusal{Code: code, Message: coded.GetMessage()}), coded)
	}
	if refusal := apiv1.FindRefusal(err); refusal != nil {
		return rpc.EncodeRefusal(refusal)
	}
	return err
}

func hasErrorCode(err error, code apiv1.AgentErrorCode) bool {
	coded, _ := errors.AsType[*apiv1.AgentError](err)
	return coded.GetCode() == code
}

// writeError answers a request that has not reached a Connect handler.
func writeError(writer http.ResponseWriter, request *http.Request, err error) {
	encoded := encodeError(err)
	if coded, isCoded := errors.AsType[*connect.Error](encoded); isCoded && hasErrorCode(err, codeNotActing) {
		coded.Meta().Del(agentclient.NotActingHeader)
		writer.Header().Set(agentclient.NotActingHeader, agentclient.NotExecuted)
	}
	if hasErrorCode(err, codeAgentOff) {
		writer.Header().Set(agentclient.AgentOffHeader, "true")
		if strings.HasPrefix(request.URL.Path, "/"+apiv1connect.ExecutorServiceName) { // A trainer waits only for an unavailable agent.
			coded, _ := errors.AsType[*apiv1.AgentError](err)
			encoded = rpc.AddDetail(connect.NewError(connect.CodeUnavailable, coded), coded)
		}
	}
	_ = connect.NewErrorWriter().Write(writer, request, encoded) // It fails only if the client has disconnected.
}

// coordinatorTimeout bounds a coordinator call that a user waits for. It covers an election and a reconnection.
const coordinatorTimeout = 30 * time.Second

// isUnanswered tells the errors of a coordinator call from those of the local work around it, such as a failed write.
func isUnanswered(err error) bool {
	_, isConnectError := errors.AsType[*connect.Error](err)
	return isConnectError || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) ||
		errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrWrongAuthority)
}

// callCoordinator returns an error with timeoutCode if call gets no answer. timeout is Config.CoordinatorTimeout.
func callCoordinator[T any](
	ctx context.Context, timeout time.Duration, timeoutCode apiv1.AgentErrorCode, call func(context.Context) (T, error),
) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(timeout, coordinatorTimeout))
	defer cancel()
	result, err := call(ctx)
	switch {
	case errors.Is(err, client.ErrNotAuthorized):
		// The error holds an unauthenticated status, which on the local API would refer to the caller's token.
		err = connect.NewError(connect.CodeFailedPrecondition, errors.New(err.Error()))
	case err == nil || apiv1.FindRefusal(err) != nil:
	case !isUnanswered(err):
		err = connect.NewError(connect.CodeInternal, fmt.Errorf("the studio's agent failed: %w", err))
	case timeoutCode == codeOutcomeUnknown:
		err = apiv1.NewAgentError(timeoutCode, "the coordinator did not answer, so the request may or may not have taken effect (%v)",
			err)
	default:
		err = apiv1.NewAgentError(timeoutCode, "the coordinator did not answer (%v)", err)
	}
	return result, err
}
