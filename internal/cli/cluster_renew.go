package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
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
	addOutcomeFlag(command)
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, _ []string) error {
			names, err := adminClient.RenewCertificates(ctx)
			if len(names) == 0 {
				return err
			}
			var lines []string
			for _, name := range names {
				lines = append(lines, "Renewed the certificate of "+name+".")
			}
			return errors.Join(err, printOutcome(command, outcome{"renewed_nodes": names}, lines...))
		})
}
