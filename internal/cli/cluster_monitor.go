package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func newClusterMonitorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "monitor DIR",
		Short:   "Issue or renew a certificate that can only read metrics and health",
		Example: "  sketchmix cluster monitor consortium/monitor --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := admin.IssueMonitor(getHome(command), arguments[0]); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Use authority.pem as the CA file, and credentials.pem as both the certificate and the key file.\n", pki.GetIdentityDirectory(arguments[0]))
		return nil
	}
	return command
}
