package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"strconv"
	"strings"
	"unicode"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// agentCall is one run of a command that calls the studio's agent.
type agentCall struct {
	ctx       context.Context
	command   *cobra.Command
	arguments []string
	agent     apiv1connect.AgentServiceClient
	output    io.Writer
}

// attachAgentCall makes command call the agent, and gives it the flags that select the agent and the account.
func attachAgentCall(command *cobra.Command, run func(agentCall) error) *cobra.Command {
	command.Flags().String("agent", "", "`URL` of the agent's local API (default: that of the agent running in --home)")
	command.Flags().String("token", "", "`token` of an account; prefer the variable SKETCHMIX_TOKEN (default: that of the owner of the agent running in --home)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		agent, err := openAgent(command)
		if err != nil {
			return err
		}
		return describeAgentError(run(agentCall{command.Context(), command, arguments, agent, command.OutOrStdout()}))
	}
	return command
}

// attachAgentQuery is attachAgentCall for a command that prints data, with the flag --json.
func attachAgentQuery(command *cobra.Command, run func(agentCall) error) *cobra.Command {
	command.Flags().Bool("json", false, "print JSON")
	return attachAgentCall(command, run)
}

func openAgent(command *cobra.Command) (apiv1connect.AgentServiceClient, error) {
	url, token := command.Flag("agent").Value.String(), command.Flag("token").Value.String()
	switch {
	case token == "" && url == "":
		return agentclient.Open(getHome(command))
	case token == "":
		return nil, errors.New("--agent needs --token; the studio's owner creates one with `sketchmix studio account add`")
	case url == "":
		url, _, err := agentclient.ReadAddress(getHome(command))
		return agentclient.New(url, token), err
	}
	return agentclient.New(url, token), nil
}

// describeAgentError removes the status code from an agent's message.
func describeAgentError(err error) error {
	if networkErr, isNetwork := errors.AsType[*net.OpError](err); isNetwork {
		return fmt.Errorf("the agent is not reachable; start it with `sketchmix studio run`: %w", networkErr)
	}
	if agentErr, isAgent := errors.AsType[*connect.Error](err); isAgent {
		return errors.New(replaceControlCharacters(strings.Replace(err.Error(), agentErr.Error(), agentErr.Message(), 1)))
	}
	return err
}

func (a agentCall) printsJSON() bool { return a.command.Flag("json").Value.String() == "true" }

// getSelector returns the mix that the first argument names.
func (a agentCall) getSelector() *connect.Request[apiv1.MixSelector] {
	return connect.NewRequest(&apiv1.MixSelector{Mix: a.arguments[0]})
}

// printResponse prints a successful response as JSON or with printText.
func printResponse[T any, P interface {
	*T
	proto.Message
}](call agentCall, response *connect.Response[T], err error, printText func(io.Writer, P) error) error {
	if err != nil {
		return err
	}
	if call.printsJSON() {
		return writeJSON(call.output, P(response.Msg))
	}
	return printText(call.output, response.Msg)
}

// splitList splits text at commas and white space.
func splitList(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return character == ',' || unicode.IsSpace(character) })
}

// parseWeights parses lists of STUDIO or STUDIO=WEIGHT. Either every entry has a weight or none has.
func parseWeights(flag string, lists []string) (weights []*apiv1.StudioWeight, hasWeights bool, err error) {
	for _, item := range strings.Split(strings.Join(lists, ","), ",") {
		if strings.TrimSpace(item) == "" {
			continue
		}
		studio, text, hasWeight := strings.Cut(item, "=")
		if len(weights) > 0 && hasWeight != hasWeights {
			return nil, false, fmt.Errorf("%s has entries with and without a weight (at %q); give every studio a weight or none, and write decimals with a point", flag, item)
		}
		entry := &apiv1.StudioWeight{Studio: strings.ToLower(strings.TrimSpace(studio))}
		if hasWeights = hasWeight; hasWeight {
			number, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
			if entry.Weight, err = strconv.ParseFloat(number, 64); err != nil || !(entry.GetWeight() >= 0) || math.IsInf(entry.GetWeight(), 0) {
				return nil, false, fmt.Errorf("%s: the weight in %q is not a number of at least 0; write STUDIO=2, STUDIO=0.25 or STUDIO=25%%", flag, item)
			}
			if isPercent {
				entry.Weight /= 100
			}
		}
		weights = append(weights, entry)
	}
	return weights, hasWeights, nil
}
