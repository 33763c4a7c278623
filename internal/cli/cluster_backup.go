package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/admin"
)

func newClusterBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Write a consistent copy of the live cluster's state",
		Long: `Write a consistent, checksummed copy of the replicated state to FILE. FILE is replaced only by a complete backup.
It holds the studios' style heads, so keep it private. It holds no key: back up the administrator's home as well.`,
		Example: "  sketchmix cluster backup monday.backup --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	return runWithAdminClient(command, time.Hour, func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
		checkCtx, cancel := context.WithTimeout(ctx, defaultAdminTimeout)
		defer cancel()
		if _, err := adminClient.GetOverview(checkCtx); err != nil { // report an unavailable cluster before the long timeout
			return err
		}
		if err := adminClient.WriteBackup(ctx, arguments[0]); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s.\n", arguments[0])
		return nil
	})
}
