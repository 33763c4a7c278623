package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/admin"
)

func newClusterRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a node from the cluster and revoke its certificate",
		Example: "  sketchmix cluster remove node-2 --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	addOutcomeFlag(command)
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
			if err := adminClient.RemoveNode(ctx, arguments[0]); err != nil {
				return err
			}
			isRevoked := revokeRemovedNode(ctx, command, adminClient, arguments[0], "")
			return printOutcome(command, outcome{"name": arguments[0], "is_revoked": isRevoked},
				"Removed "+arguments[0]+". Stop its process and delete its home, which holds its keys and a copy of the state.")
		})
}

// revokeRemovedNode only warns of a failure, because the removal has succeeded and needs no authority key.
func revokeRemovedNode(
	ctx context.Context, command *cobra.Command, adminClient *admin.Client, name, outputDirectory string,
) bool {
	err := adminClient.RevokeRemovedNode(ctx, name, outputDirectory)
	if err != nil {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: the certificate of the removed node is still valid: %v\n"+
			"Revoke it with `sketchmix cluster certificate revoke node %s --unlisted`.\n", err, name)
	}
	return err == nil
}
