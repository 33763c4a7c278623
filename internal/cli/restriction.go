package cli

// This file has what the commands share that restrict the studio's sharing or access.

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
)

var (
	// errNeedsAgent says that a command has nothing to store without an agent.
	errNeedsAgent  = errors.New("the command needs an agent")
	errOlderAgent  = errors.New("the running agent is of an earlier release, which would ignore an option; restart it, and repeat the command")
	errUnconfirmed = errors.New("the change is saved and this home enforces it, but it is not in force for the studio, because the " +
		"coordinator has not confirmed it; until then, partners can still use the deposits, and any other home lacks the change")
	errWideningWithoutAgent = fmt.Errorf("%w, and wider sharing needs one; any restriction is saved. Start it with `sketchmix studio run`",
		agentclient.ErrNotRunning)
)

const confirmationPollInterval = 100 * time.Millisecond

// homeFallbackAnnotation marks a command that stores its restriction in --home instead of waiting for an agent that is off.
const homeFallbackAnnotation = "home_fallback"

// attachRestriction is attachAgentQuery for a command that can restrict. If neither home has an agent that answers, runInHome stores
// the restriction in --home.
func attachRestriction(command *cobra.Command, run, runInHome func(agentCall) error) *cobra.Command {
	attachAgentQuery(command, run).RunE = func(command *cobra.Command, arguments []string) error {
		usesHome := command.Flag("agent").Value.String()+command.Flag("token").Value.String() == ""
		if usesHome {
			command.Annotations = map[string]string{homeFallbackAnnotation: "true"}
		}
		agentErr := runAgentCall(command, arguments, run)
		if !isAgentAbsent(agentErr) || command.Context().Err() != nil || !usesHome {
			return describeAgentError(agentErr)
		}
		service, err := studio.OpenHomeService(getHome(command))
		if err != nil {
			return describeAgentError(agentErr)
		}
		err = runInHome(agentCall{ctx: command.Context(), command: command, arguments: arguments, agent: service, output: command.OutOrStdout()})
		if errors.Is(err, errUnconfirmed) {
			return fmt.Errorf("%w: %w; repeat the command, or start the agent with `sketchmix studio run`", agentclient.ErrNotRunning, errUnconfirmed)
		} else if errors.Is(err, errNeedsAgent) || connect.CodeOf(err) == connect.CodeUnimplemented || isTransportError(err) {
			if err, command.Annotations = agentErr, nil; getAgentErrorCode(err) == apiv1.AgentErrorCode_AGENT_ERROR_CODE_AGENT_OFF {
				err = runAgentCall(command, arguments, run)
			}
		}
		return describeAgentError(err)
	}
	return command
}

func isTransportError(err error) bool {
	_, isCall := errors.AsType[*connect.Error](err)
	return isCall && !connect.IsWireError(err)
}

func isAgentAbsent(err error) bool {
	code := getAgentErrorCode(err)
	return code == apiv1.AgentErrorCode_AGENT_ERROR_CODE_NOT_ACTING || code == apiv1.AgentErrorCode_AGENT_ERROR_CODE_AGENT_OFF ||
		isTransportError(err) || errors.Is(err, agentclient.ErrNotRunning) || errors.Is(err, errAgentUnresponsive)
}

// isOlderAgent reports whether an agent predates terms, offline use, holds and corrections. Any later one sets holds_additions.
func isOlderAgent(settings *apiv1.StudioPolicy) bool {
	return settings == nil || settings.HoldsAdditions == nil
}

// checkConfirmation returns err, or errUnconfirmed if response answers a restriction that is not in force for the studio.
func checkConfirmation(call agentCall, response connect.AnyResponse, err error) error {
	if err != nil {
		return err
	}
	isConfirmed := response.Header().Get(agentclient.ConfirmedHeader)
	// An agent of an earlier release answers without waiting for the coordinator.
	for deadline := time.Now().Add(decisions.ConfirmationTimeout); isConfirmed == ""; {
		if status, err := call.getStatus(); err == nil && !status.GetHasUnconfirmedRestriction() {
			return nil
		} else if err != nil || time.Now().After(deadline) || clock.Sleep(call.ctx, confirmationPollInterval) != nil {
			break
		}
	}
	if isConfirmed != "true" {
		return errUnconfirmed
	}
	return nil
}

// reportRevocation is checkConfirmation for the end of a token, a worker or a model. Only an agent grants such access, so the command
// succeeds without the coordinator.
func reportRevocation(call agentCall, response connect.AnyResponse, err error) error {
	if err == nil && checkConfirmation(call, response, nil) != nil {
		call.printNotice("This agent enforces the change. The coordinator has not confirmed it yet, so any other home of this studio lacks it.")
	}
	return err
}

// attachRevocation is attachRestriction for the end of a token or a worker. run prints nothing but, perhaps, a new token.
func attachRevocation(command *cobra.Command, run func(agentCall) (connect.AnyResponse, error)) *cobra.Command {
	return attachRestriction(command, func(call agentCall) error {
		response, err := run(call)
		return reportRevocation(call, response, err)
	}, func(call agentCall) error {
		response, err := run(call)
		if err == nil && checkConfirmation(call, response, nil) != nil {
			return fmt.Errorf("%w; the change is saved in this home, but is not in force for the studio until this home has run again", agentclient.ErrNotRunning)
		}
		return err
	})
}

// printNothing answers a successful call like attachAgentCall.
func printNothing(call agentCall, err error) error {
	if err != nil || !call.printsJSON() {
		return err
	}
	return writeJSON(call.output, map[string]string{"message": ""})
}
