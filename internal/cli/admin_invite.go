package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func newAdminInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "invite STUDIO",
		Short: "Print a single-use token with which a studio joins",
		Long: `Print a single-use token with which a studio joins. Send it over a private channel.
It replaces the studio's earlier invitation. An ID under which a studio has ever joined needs --replace.`,
		Example: "  sketchmix admin invite studio-07 --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	isReplacement := command.Flags().Bool("replace", false, "let the token replace the key of a studio that has joined before")
	lifetime := dayDuration(3 * day)
	command.Flags().Var(&lifetime, "expires-in", "how long the token is valid, such as 2h or 14d")
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
			inviteStudio := adminClient.Invite
			if *isReplacement {
				inviteStudio = adminClient.InviteAgain
			}
			invitation, err := inviteStudio(ctx, arguments[0], time.Duration(lifetime))
			if err != nil {
				return err
			}
			if *isJSON {
				return writeJSON(command.OutOrStdout(), invitation)
			}
			fmt.Fprintf(command.ErrOrStderr(),
				"Until %s, the owner of %s can join with `sketchmix studio join TOKEN --data DIR` and this token:\n",
				invitation.ExpiresAt.Format("2006-01-02 15:04 MST"), invitation.Studio)
			_, err = fmt.Fprintln(command.OutOrStdout(), invitation.Token)
			return err
		})
}
