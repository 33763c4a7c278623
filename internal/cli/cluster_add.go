package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func newClusterAddCommand() *cobra.Command {
	return runNodeAdmission(&cobra.Command{
		Use:     "add --node NAME=HOST --output DIR",
		Short:   "Admit a new node and create its home",
		Long:    "Admit the node and create its home DIR/NAME. Once started, it copies the state and then becomes a voter.",
		Example: "  sketchmix cluster add --node node-4=d.example.org --output consortium --home consortium/admin",
		Args:    cobra.NoArgs,
	})
}

// runNodeAdmission makes command admit the node of --node, in place of the node that its argument names, if any.
func runNodeAdmission(command *cobra.Command) *cobra.Command {
	homes := addHomeFlags(command)
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
			nodes, err := homes.parseNodes()
			if err != nil {
				return err
			}
			if len(nodes) != 1 {
				return fmt.Errorf("--node names %d nodes, expected 1: change one node at a time", len(nodes))
			}
			if len(arguments) == 0 {
				err = adminClient.AddNode(ctx, nodes[0], homes.outputDirectory)
			} else {
				err = adminClient.ReplaceNode(ctx, arguments[0], nodes[0], homes.outputDirectory)
			}
			if err != nil && !errors.Is(err, admin.ErrNotRevoked) {
				return err
			}
			result := outcome{"nodes": nodes}
			if len(arguments) > 0 {
				result["is_revoked"] = err == nil
			}
			return errors.Join(err, printOutcome(command, result, homes.describeNodeHomes(nodes)))
		})
}
