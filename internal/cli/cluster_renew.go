package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/admin"
)

func newClusterRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew",
		Short: "Renew the certificates of the administrator and of all nodes",
		Long: `Renew the certificates of the administrator and of all nodes for two years, also after they have expired.
No node restarts. Studios renew their own certificates automatically.`,
		Example: "  sketchmix cluster renew --home consortium/admin",
		Args:    cobra.NoArgs,
	}
	return runWithAdminClient(command, defaultAdminTimeout, func(ctx context.Context, adminClient *admin.Client, _ []string) error {
		names, err := adminClient.RenewCertificates(ctx)
		for _, name := range names {
			fmt.Fprintf(command.OutOrStdout(), "Renewed the certificate of %s.\n", name)
		}
		return err
	})
}
