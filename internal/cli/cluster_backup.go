package cli

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

var backupSignature = regexp.MustCompile("^sketchmix-state\n")

func newClusterBackupCommand() *cobra.Command {
	command := addOutcomeFlag(&cobra.Command{
		Use:   "backup FILE",
		Short: "Write a consistent copy of the cluster's state",
		Long: `Write a consistent, checksummed copy of the replicated state to FILE. It replaces only an earlier backup, once it is complete.
Unlike the nodes' scheduled backups it is not encrypted, so keep it private. It holds no key.`,
		Example: `  sketchmix cluster backup monday.backup --home consortium/admin
  sketchmix cluster backup survivor.backup --offline --home consortium/node-1`,
		Args: cobra.ExactArgs(1),
	})
	isOffline := command.Flags().Bool("offline", false, "read the --home of a stopped node, which may lack the newest writes")
	runOnline := runWithAdminClient(command, time.Hour,
		func(ctx context.Context, client *admin.Client, arguments []string) error {
			checkCtx, cancel := context.WithTimeout(ctx, defaultAdminTimeout)
			defer cancel()
			if _, err := client.GetShortOverview(checkCtx); err != nil { // report an unavailable cluster before the long timeout
				return err
			}
			if err := client.WriteBackup(ctx, arguments[0]); err != nil {
				return err
			}
			return printOutcome(command, outcome{"path": arguments[0]}, "Wrote "+arguments[0]+".")
		}).RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := outputfile.CheckSignature(arguments[0], "a cluster backup", backupSignature); err != nil {
			return err
		}
		if atomicfile.IsStream(arguments[0]) { // The backup may go to standard output.
			command.SetOut(command.ErrOrStderr())
		}
		if !*isOffline {
			return runOnline(command, arguments)
		}
		lastIndex, err := admin.WriteOfflineBackup(getHome(command), arguments[0])
		if err != nil {
			return err
		}
		return printOutcome(command, outcome{"path": arguments[0], "last_index": lastIndex, "may_lack_newest_writes": true},
			fmt.Sprintf("Wrote %s, up to log index %d. It may lack the newest writes, if this node had not received them.",
				arguments[0], lastIndex))
	}
	return command
}
