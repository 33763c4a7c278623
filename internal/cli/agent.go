package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
	"unicode"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// defaultAgentTimeout is far above the time in which a busy agent reports its status, and short enough to wait for.
const defaultAgentTimeout = 15 * time.Second

// maxWatchdogInterval bounds the time by which a call to an unresponsive agent outlasts --agent-timeout.
const maxWatchdogInterval = time.Second

// agentCall is one run of a command that calls the studio's agent.
type agentCall struct {
	ctx       context.Context
	command   *cobra.Command
	arguments []string
	agent     apiv1connect.AgentServiceClient
	output    io.Writer
}

// attachAgentQuery makes command call the agent, and gives it the flags that select the agent and the account. run obeys --json.
func attachAgentQuery(command *cobra.Command, run func(agentCall) error) *cobra.Command {
	flags := command.Flags()
	flags.Bool("json", false, "print JSON")
	flags.String("agent", "", "`URL` of the agent's local API, or those of both homes, with a comma (default: that of the agent running in --home)")
	flags.String("agent-fingerprint", "", "SHA-256 `fingerprint` of the certificate of an https --agent, from sketchmix studio page")
	flags.Duration("agent-timeout", defaultAgentTimeout, "how long the agent may be unresponsive; it does not limit a long call")
	flags.String("token", "",
		"`token` of an account; prefer the variable SKETCHMIX_TOKEN (default: the owner of the agent in --home)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return describeAgentError(runAgentCall(command, arguments, run))
	}
	return command
}

// attachAgentCall is attachAgentQuery for a run that prints at most a confirmation, which --json puts in the field "message".
func attachAgentCall(command *cobra.Command, run func(agentCall) error) *cobra.Command {
	return attachAgentQuery(command, func(call agentCall) error {
		if !call.printsJSON() {
			return run(call)
		}
		var message strings.Builder
		call.output = &message
		if err := run(call); err != nil {
			return err
		}
		return writeJSON(command.OutOrStdout(), map[string]string{"message": strings.TrimSpace(message.String())})
	})
}

func getAgentTimeout(command *cobra.Command) time.Duration {
	timeout, _ := command.Flags().GetDuration("agent-timeout") // attachAgentQuery has defined it.
	return timeout
}

// runAgentCall locates the agent and calls run. It cancels run if the agent stops responding.
func runAgentCall(command *cobra.Command, arguments []string, run func(agentCall) error) error {
	agent, err := openAgent(command)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(command.Context())
	call := agentCall{ctx, command, arguments, agent, command.OutOrStdout()}
	var watchdog sync.WaitGroup
	watchdog.Go(func() { cancel(waitUntilUnresponsive(call, getAgentTimeout(command), agent.HasStandby)) })
	err = run(call)
	cancel(nil)
	watchdog.Wait()
	if errors.Is(context.Cause(ctx), errAgentUnresponsive) && errors.Is(err, context.Canceled) {
		return errAgentUnresponsive
	}
	return err
}

// waitUntilUnresponsive returns errAgentUnresponsive once a request for the status times out, or nil when call ends.
func waitUntilUnresponsive(call agentCall, agentTimeout time.Duration, hasStandby func() bool) error {
	for clock.Sleep(call.ctx, min(agentTimeout/2, maxWatchdogInterval)) == nil {
		timeout := agentTimeout
		if hasStandby() {
			timeout += agentclient.TakeoverTimeout
		}
		ctx, cancel := context.WithTimeout(call.ctx, timeout)
		_, err := agentCall{ctx: ctx, agent: call.agent}.getStatus()
		cancel()
		if connect.CodeOf(err) == connect.CodeDeadlineExceeded || isNetworkTimeout(err) {
			return errAgentUnresponsive
		}
	}
	return nil
}

func openAgent(command *cobra.Command) (*agentclient.Client, error) {
	target := agentclient.Target{
		URL: command.Flag("agent").Value.String(), Token: command.Flag("token").Value.String(),
		Fingerprint: command.Flag("agent-fingerprint").Value.String(), ConnectTimeout: getAgentTimeout(command), GuardsWidenings: true,
	}
	if command.Annotations[homeFallbackAnnotation] == "" {
		target.AgentOffTimeout = target.ConnectTimeout
	}
	target.CacheDirectory = getHomeCacheDirectory()
	switch {
	case target.ConnectTimeout <= 0:
		return nil, fmt.Errorf("--agent-timeout is %s, expected a positive duration", target.ConnectTimeout)
	case target.URL == "":
		return openHomeAgent(command, target)
	case target.Token == "":
		return nil, errors.New("--agent needs --token; the studio's owner creates one with `sketchmix studio account add`")
	}
	return target.NewClient()
}

// getHomeCacheDirectory returns "" if the user has no cache directory.
func getHomeCacheDirectory() string {
	directory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(directory, "sketchmix", "homes")
}

// forgetKnownHomes follows a join, after which the homes that commands have cached for --home must get no token of it.
func forgetKnownHomes(command *cobra.Command) {
	agentclient.Target{Home: getHome(command), CacheDirectory: getHomeCacheDirectory()}.ForgetHomes()
}

// openHomeAgent connects to the process in --home or, if there is none, to the studio's other home.
func openHomeAgent(command *cobra.Command, target agentclient.Target) (*agentclient.Client, error) {
	url, token, readErr := agentclient.ReadAddress(getHome(command))
	target.Home, target.IsTokenPublished = getHome(command), target.Token == ""
	target.URL, target.Token, target.Fingerprint = url, cmp.Or(target.Token, token), ""
	if readErr != nil && !target.IsStandbyKnown() {
		return nil, readErr
	}
	agent, err := target.NewClient()
	if err == nil && readErr != nil {
		if _, err := (agentCall{ctx: command.Context(), agent: agent}).getStatus(); isAgentOutage(err) &&
			getAgentErrorCode(err) != apiv1.AgentErrorCode_AGENT_ERROR_CODE_AGENT_OFF {
			return nil, readErr
		}
	}
	return agent, err
}

func (a agentCall) printsJSON() bool { return a.command.Flag("json").Value.String() == "true" }

// printNotice writes one line to standard error.
func (a agentCall) printNotice(format string, arguments ...any) {
	fmt.Fprintln(a.command.ErrOrStderr(), replaceControlCharacters(fmt.Sprintf(format, arguments...)))
}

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

// getOptionalFlag returns value if the named flag was given, and otherwise nil.
func getOptionalFlag[T any](command *cobra.Command, name string, value *T) *T {
	if command.Flag(name).Changed {
		return value
	}
	return nil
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
