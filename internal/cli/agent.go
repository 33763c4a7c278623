package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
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
	command.Flags().String("agent-fingerprint", "", "SHA-256 `fingerprint` of the certificate of an https --agent, which the owner gets from sketchmix studio page")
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
	case url != "" && !strings.HasPrefix(url, "http://") && !strings.HasPrefix(url, "https://"):
		return nil, fmt.Errorf("--agent is %q, expected a URL such as http://127.0.0.1:7460", url)
	case isRemoteCleartext(url):
		return nil, fmt.Errorf("--agent is %q, which would send the token unencrypted to another machine; use https:// and the agent's --lan-listen address", url)
	case url == "":
		url, _, err := agentclient.ReadAddress(getHome(command))
		return agentclient.New(url, token), err
	}
	if fingerprint := command.Flag("agent-fingerprint").Value.String(); fingerprint != "" {
		return agentclient.NewPinned(url, token, fingerprint)
	}
	return agentclient.New(url, token), nil
}

func isRemoteCleartext(url string) bool {
	address, isCleartext := strings.CutPrefix(url, "http://")
	address, _, _ = strings.Cut(address, "/")
	return isCleartext && !agentclient.IsLoopbackHost(address)
}

// describeAgentError removes the status code from an agent's message.
func describeAgentError(err error) error {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return errors.New("the agent's certificate is not trusted; pass --agent-fingerprint, which the owner gets from `sketchmix studio page`")
	}
	if networkErr, isNetwork := errors.AsType[*net.OpError](err); isNetwork {
		return fmt.Errorf("the agent is not reachable; start it with `sketchmix studio run`: %w", networkErr)
	}
	if agentErr, isAgent := errors.AsType[*connect.Error](err); isAgent {
		return errors.New(replaceControlCharacters(strings.Replace(err.Error(), agentErr.Error(), agentErr.Message(), 1)))
	}
	return err
}

func (a agentCall) printsJSON() bool { return a.command.Flag("json").Value.String() == "true" }

func (a agentCall) getStatus() (*apiv1.AgentStatus, error) {
	response, err := a.agent.GetStatus(a.ctx, connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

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
