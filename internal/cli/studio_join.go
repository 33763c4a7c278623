package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/shell"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
)

type joinOptions struct {
	request          studio.JoinRequest
	shareWith        string
	requiresApproval bool
	timeout          time.Duration
}

func newStudioJoinCommand() *cobra.Command {
	options := &joinOptions{}
	command := &cobra.Command{
		Use:   "join TOKEN --data DIR --share-with all|none|LIST",
		Short: "Join a consortium with the administrator's invitation",
		Long: "Join a consortium. The studio's key is generated here and is never sent. Only the studio's manual and scheduled\n" +
			"backups copy it, into files that your passphrase encrypts. A standby generates its own.\n" +
			"If the command is interrupted, run it again with the same token before you start the agent.\n" +
			"In a home that has joined before, stop the agent first. The join ends that home's tokens and workers.\n\n" + sharingNotice,
		Example: "  sketchmix studio join smx1_... --data ~/drawings --share-with studio-07,studio-19",
		Args:    cobra.MinimumNArgs(1), // a token that a mail program has wrapped is several arguments
		RunE:    options.joinConsortium,
	}
	flags := command.Flags()
	flags.StringVar(&options.request.DataDirectory, "data", "", "`directory` that holds the studio's photos/ and sketches/")
	flags.StringVar(&options.shareWith, "share-with", "",
		"who may use the studio's default style: all, none, or a `list` of studio IDs (no default: the command asks)")
	flags.BoolVar(&options.requiresApproval, "require-approval", false,
		"take part in another studio's mix only after the owner approves it (default: as before for this studio)")
	flags.BoolVar(&options.request.AcceptsNewAuthority, "new-authority", false,
		"keep this home's mixes although the administrator has replaced the consortium's authority")
	flags.BoolVar(&options.request.IsSameConsortium, "same-consortium", false,
		"with --new-authority: state that the token is of this home's consortium, if the join cannot verify it")
	flags.DurationVar(&options.timeout, "timeout", time.Minute, "how long to keep trying the nodes")
	flags.Bool("json", false, "print JSON")
	addProxyFlag(command)
	return command
}

func (o *joinOptions) joinConsortium(command *cobra.Command, arguments []string) (err error) {
	request := o.request
	request.Token, request.Home = strings.Join(arguments, ""), getHome(command)
	request.ReportUnknownStudio = func(studio string) {
		command.PrintErrf("Warning: --share-with names %s, which is neither a member nor invited. %s\n", studio, unknownStudioAdvice)
	}
	request.ReportEndedTokens = func() {
		command.PrintErrln("The earlier tokens and workers have ended, because a lost machine may have them. " + newTokenAdvice)
	}
	if _, err := pki.ParseToken(request.Token); err != nil && len(arguments) > 1 {
		return fmt.Errorf("%w; the %d arguments were read as one token, so check that a list or path with spaces is in quotes",
			err, len(arguments))
	} else if err != nil {
		return err
	}
	request.ProxyURL = command.Flag("proxy").Value.String()
	if request.Dial, err = getDialer(command); err != nil {
		return err
	}
	if request.Sharing, err = requestSharing(command, o.shareWith); err != nil {
		return err
	}
	request.Sharing.RequiresApproval = o.requiresApproval
	request.EndsApproval = command.Flag("require-approval").Changed && !o.requiresApproval
	ctx, cancel := context.WithTimeout(command.Context(), o.timeout)
	defer cancel()
	credentials, sharing, err := studio.Join(ctx, request)
	if err != nil {
		return err
	}
	forgetKnownHomes(command)
	return printJoinResult(command, credentials, sharing)
}

func printJoinResult(command *cobra.Command, credentials *pki.Credentials, sharing *apiv1.Sharing) error {
	studio, profile := credentials.GetIdentity().Name, credentials.GetProfile()
	if command.Flag("json").Value.String() == "true" {
		return writeJSON(command.OutOrStdout(), map[string]any{"studio": studio, "home": getHome(command), "sharing": sharing})
	}
	runArguments := "--home " + shell.QuoteArgument(getHome(command))
	if profile.DataDirectory == "" {
		runArguments += " --data DIR"
	}
	printSharedStyles(command.OutOrStdout(), sharing)
	_, err := fmt.Fprintf(command.OutOrStdout(), "Joined as %s, sharing with %s. Start the agent with:\n  sketchmix studio run %s\n",
		studio, enrollment.DescribeSharing(sharing), runArguments)
	return err
}
