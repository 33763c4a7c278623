package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func newStudioJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join TOKEN --data DIR --share-with all|none|LIST",
		Short: "Join a consortium with the administrator's invitation",
		Long: "Join a consortium. The studio's key is generated here and never leaves this machine.\n" +
			"If the command is interrupted, run it again with the same token.\n\n" + sharingNotice,
		Example: "  sketchmix studio join smx1_... --data ~/drawings --share-with studio-07,studio-19",
		Args:    cobra.MinimumNArgs(1), // a token that a mail program has wrapped is several arguments
	}
	dataDirectory := command.Flags().String("data", "", "`directory` that holds the studio's photos/ and sketches/")
	shareWith := command.Flags().String("share-with", "", "who may use the studio's style: all, none, or a `list` of studio IDs (no default: the command asks)")
	requiresApproval := command.Flags().Bool("require-approval", false, "take part in another studio's mix only after the owner approves it (default: as before in this home)")
	acceptsNewAuthority := command.Flags().Bool("new-authority", false, "keep this home's mixes although the administrator has replaced the consortium's authority")
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to keep trying the nodes")
	addProxyFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		request := enrollment.JoinRequest{Token: strings.Join(arguments, ""), Home: getHome(command), DataDirectory: *dataDirectory, AcceptsNewAuthority: *acceptsNewAuthority}
		request.ReportUnknownStudio = func(studio string) {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: --share-with names %s, which is neither a member nor invited. %s\n", studio, unknownStudioAdvice)
		}
		_, err := pki.ParseToken(request.Token)
		if err != nil && len(arguments) > 1 {
			return fmt.Errorf("%w; the %d arguments were read as one token, so check that a list or path with spaces is in quotes", err, len(arguments))
		} else if err != nil {
			return err
		}
		if *acceptsNewAuthority && isAgentRunning(command.Context(), request.Home) {
			return errors.New("stop the agent before you pass --new-authority: it trusts the old authority until it restarts")
		}
		if *dataDirectory != "" {
			if err := dataset.CheckLayout(*dataDirectory); err != nil {
				return fmt.Errorf("--data: %w", err)
			}
		}
		if request.Dial, err = getDialer(command); err != nil {
			return err
		}
		if request.Sharing, err = requestSharing(command, *shareWith); err != nil {
			return err
		}
		request.Sharing.RequiresApproval = *requiresApproval
		if previous, err := pki.OpenCredentials(request.Home); err == nil && !command.Flag("require-approval").Changed {
			request.Sharing.RequiresApproval = previous.GetProfile().Sharing.GetRequiresApproval()
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		credentials, err := enrollment.Join(ctx, request)
		if err != nil {
			return err
		}
		runArguments := "--home " + request.Home
		if credentials.GetProfile().DataDirectory == "" {
			runArguments += " --data DIR"
		}
		fmt.Fprintf(command.OutOrStdout(), "Joined as %s, sharing with %s. Start the agent with:\n  sketchmix studio run %s\n",
			credentials.GetIdentity().Name, enrollment.DescribeSharing(credentials.GetProfile().Sharing), runArguments)
		return nil
	}
	return command
}

func isAgentRunning(ctx context.Context, home string) bool {
	agent, err := agentclient.Open(home)
	if err == nil {
		_, err = agentCall{ctx: ctx, agent: agent}.getStatus()
	}
	return err == nil
}
