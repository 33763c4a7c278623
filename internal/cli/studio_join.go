package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// sharingNotice tells an owner what consent means, before the owner gives it.
const sharingNotice = `Your photos, sketches and generators stay on your machines.

When you share your style with other studios, their designers can request mixes that include you. In each such mix
your studio sends a learned summary of how you draw. The consortium's coordinator and the requesting studio can read
that summary. With it the requesting studio can draw new sketches in your style, also unmixed, and it can keep doing
so after you stop sharing or leave. A mix includes you only if you share with every other studio in it.
`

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
	requiresApproval := command.Flags().Bool("require-approval", false, "take part in another studio's mix only after the owner approves it")
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to keep trying the nodes")
	addProxyFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		request := admin.JoinRequest{Token: strings.Join(arguments, ""), Home: getHome(command), DataDirectory: *dataDirectory}
		_, err := pki.ParseToken(request.Token)
		if err != nil && len(arguments) > 1 {
			return fmt.Errorf("%w; the %d arguments were read as one token, so check that a list or path with spaces is in quotes", err, len(arguments))
		} else if err != nil {
			return err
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
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		credentials, err := admin.Join(ctx, request)
		if err != nil {
			return err
		}
		runArguments := "--home " + request.Home
		if credentials.GetProfile().DataDirectory == "" {
			runArguments += " --data DIR"
		}
		fmt.Fprintf(command.OutOrStdout(), "Joined as %s, sharing with %s. Start the agent with:\n  sketchmix studio run %s\n",
			credentials.GetIdentity().Name, admin.DescribeSharing(credentials.GetProfile().Sharing), runArguments)
		return nil
	}
	return command
}

// requestSharing shows the notice and parses answer. If answer is empty, it reads one from standard input.
func requestSharing(command *cobra.Command, answer string) (*apiv1.Sharing, error) {
	fmt.Fprint(command.ErrOrStderr(), sharingNotice, "\n")
	if answer == "" {
		fmt.Fprint(command.ErrOrStderr(), "Share your style with (all, none, or studio IDs separated by commas): ")
		lines := make(chan string, 1)
		go func() {
			line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
			lines <- line
		}()
		select {
		case answer = <-lines:
		case <-command.Context().Done():
			return nil, context.Cause(command.Context())
		}
	}
	return parseSharing(answer)
}

// parseSharing parses "all", "none" or a list of studio IDs.
func parseSharing(text string) (*apiv1.Sharing, error) {
	studios := splitList(strings.ToLower(text))
	slices.Sort(studios)
	studios = slices.Compact(studios)
	if len(studios) == 0 {
		return nil, errors.New("sharing has no default: pass --share-with all, none or a list of studio IDs")
	}
	for _, studio := range studios {
		if studio == "all" || studio == "none" {
			if len(studios) > 1 {
				return nil, fmt.Errorf("--share-with %q combines %q with other values: pass either it or a list of studio IDs", text, studio)
			}
			return &apiv1.Sharing{IsSharedWithAll: studio == "all"}, nil
		}
		if err := pki.ValidateName("--share-with: studio ID", studio); err != nil {
			return nil, err
		}
	}
	return &apiv1.Sharing{Studios: studios}, nil
}
