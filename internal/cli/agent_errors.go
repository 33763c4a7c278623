package cli

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// reconnectInterval separates the attempts to reach an agent that restarts.
const reconnectInterval = 500 * time.Millisecond

var errAgentUnresponsive = errors.New("the agent did not answer within --agent-timeout; " +
	"its machine may be asleep or cut off, or its process may be suspended")

// adviceByCode follows an agent's message on the command line.
var adviceByCode = map[apiv1.AgentErrorCode]string{
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID:           "check that the agent runs, or ask the owner for a token",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_ACCOUNT_UNKNOWN:         "see `sketchmix studio account list`",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_MIX_UNKNOWN:             "see `sketchmix mix list`",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_MIX_AMBIGUOUS:           "use an ID that `sketchmix mix list` shows, or a number in quotes, such as '#12'",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_MIX_FOREIGN:             "to withdraw from it, use `sketchmix studio veto`",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_FOREIGN_MIX_UNKNOWN:     "see `sketchmix studio mixes`",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_MIX_NOT_ENDED:           "wait, or use `sketchmix mix cancel`",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_STYLE_UNKNOWN:           "see `sketchmix studio style list`",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_DATA_UNUSABLE:           "see `sketchmix dataset check`",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_SHARING_CHANGED:         "see `sketchmix studio style list`",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_SHARING_WOULD_WIDEN:     "to accept that, add --allow-wider-sharing",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_COORDINATOR_UNAVAILABLE: "check `sketchmix studio status` and repeat the request",
	apiv1.AgentErrorCode_AGENT_ERROR_CODE_OUTCOME_UNKNOWN:         "check `sketchmix studio status` and repeat the request",
}

func getAgentErrorCode(err error) apiv1.AgentErrorCode {
	if local, isLocal := errors.AsType[*apiv1.AgentError](err); isLocal {
		return local.GetCode()
	}
	return rpc.FindDetail[*apiv1.AgentError](err).GetCode()
}

func isNetworkTimeout(err error) bool {
	networkErr, isNetwork := errors.AsType[net.Error](err)
	return isNetwork && networkErr.Timeout()
}

// describeAgentError replaces the status code of an agent's message with advice.
func describeAgentError(err error) error {
	agentErr, isAgent := errors.AsType[*connect.Error](err)
	if !isAgent {
		return err
	}
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return errors.New("the agent's certificate is not trusted; pass --agent-fingerprint, which `sketchmix studio page` prints")
	}
	message := agentErr.Message()
	if networkErr, isNetwork := errors.AsType[*net.OpError](err); isNetworkTimeout(err) {
		message = errAgentUnresponsive.Error()
	} else if isNetwork {
		message = "the agent is not reachable; start it with `sketchmix studio run`: " + networkErr.Error()
	} else if !connect.IsWireError(err) && strings.Contains(message, "invalid UTF-8") { // Protobuf exports no such error.
		message = "an argument is not UTF-8; rename the file or directory, or write its path with ?, as `sketchmix studio style list` prints it"
	} else if advice := adviceByCode[getAgentErrorCode(err)]; advice != "" {
		message += "; " + advice
	}
	return errors.New(replaceControlCharacters(strings.Replace(err.Error(), agentErr.Error(), message, 1)))
}

// isAgentOutage reports whether err can be the result of an agent that stops, sleeps or restarts.
func isAgentOutage(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if isUntrusted || connect.CodeOf(err) == connect.CodeUnauthenticated {
		return false // The client creates the error of a failed proof or a wrong certificate, so it is no wire error.
	} else if getAgentErrorCode(err) == apiv1.AgentErrorCode_AGENT_ERROR_CODE_AGENT_OFF {
		return true
	}
	if _, isCall := errors.AsType[*connect.Error](err); isCall {
		code := connect.CodeOf(err)
		return !connect.IsWireError(err) || code == connect.CodeCanceled || code == connect.CodeUnavailable
	}
	return errors.Is(err, agentclient.ErrNotRunning) || errors.Is(err, errAgentUnresponsive)
}

// repeatAcrossOutages calls run until it ends for another reason than an outage of the agent, and reports each outage.
// The agent must have answered once, so that a wrong address or token is not mistaken for an outage.
func repeatAcrossOutages(first agentCall, run func(agentCall) error) error {
	ctx, isReported := first.command.Context(), false
	for {
		_, earlierToken, _ := agentclient.ReadAddress(getHome(first.command))
		err := runAgentCall(first.command, first.arguments, func(call agentCall) error {
			if _, err := call.getStatus(); err != nil {
				return err
			}
			isReported = false
			return run(call)
		})
		if _, token, _ := agentclient.ReadAddress(getHome(first.command)); token != earlierToken &&
			getAgentErrorCode(err) == apiv1.AgentErrorCode_AGENT_ERROR_CODE_TOKEN_INVALID {
			continue // A restarted agent has published another token during the call.
		}
		if !isAgentOutage(err) || ctx.Err() != nil {
			return err
		}
		if !isReported {
			first.printNotice("Waiting until the agent answers again: %v", describeAgentError(err))
			isReported = true
		}
		if err := clock.Sleep(ctx, reconnectInterval); err != nil {
			return err
		}
	}
}
