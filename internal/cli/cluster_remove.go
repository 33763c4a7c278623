package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func newClusterRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a node from the cluster and revoke its certificate",
		Long: `Remove a node from the cluster and revoke its certificate. Repeat an interrupted command.
The exit status is 1 while the certificate stays valid, as with a home that lacks the authority's key.`,
		Example: "  sketchmix cluster remove node-2 --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	addOutcomeFlag(command)
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
			err := adminClient.RemoveNode(ctx, arguments[0])
			if err != nil && !errors.Is(err, admin.ErrNotRevoked) {
				return err
			}
			return errors.Join(err, printOutcome(command, outcome{"name": arguments[0], "is_revoked": err == nil},
				"Removed "+arguments[0]+". Stop its process and delete its home, which holds its keys and a copy of the state."))
		})
}
