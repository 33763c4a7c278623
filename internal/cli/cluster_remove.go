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
		Short:   "Remove a node from the cluster",
		Example: "  sketchmix cluster remove node-2 --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	return runWithAdminClient(command, defaultAdminTimeout, func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
		if err := adminClient.RemoveNode(ctx, arguments[0]); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Removed %s. Stop its process and delete its home, which holds its keys and a copy of the state.\n", arguments[0])
		return nil
	})
}
