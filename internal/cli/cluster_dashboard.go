package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin/dashboard"
)

func newClusterDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the status page to a browser on this machine",
		Long: `Serve the status page on the loopback address, and print a link that works once.
This process holds the administrator's certificate, so the browser needs none.`,
		Example: "  sketchmix cluster dashboard --home consortium/admin",
		Args:    cobra.NoArgs,
	}
	port := command.Flags().Uint16("port", 0, "loopback `port` to listen on (default: any free port)")
	return runWithAdminClient(command, 0, func(ctx context.Context, adminClient *admin.Client, _ []string) error {
		return dashboard.Serve(ctx, *port, adminClient.GetClusterStatusPage,
			func(link string) { fmt.Fprintln(command.OutOrStdout(), link) })
	})
}
