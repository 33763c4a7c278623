package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/admin"
)

func newClusterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE --output DIR --node NAME=HOST ...",
		Short: "Create a new cluster from a backup",
		Long: `Create the homes of 1, 3 or 5 new nodes that hold the state in FILE, and point the administrator's home at them.
Stop the old nodes first. Studios keep their certificates, and reconnect if one client address is unchanged.
Mixes that were unfinished in the backup fail, so that no version history forks.`,
		Example: "  sketchmix cluster restore monday.backup --output restored --node node-1=a.example.org --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	homes := addHomeFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		nodes, err := homes.parseNodes()
		if err != nil {
			return err
		}
		if err := admin.RestoreCluster(getHome(command), arguments[0], homes.outputDirectory, nodes); err != nil {
			return err
		}
		homes.printStartInstructions(command.OutOrStdout(), nodes)
		fmt.Fprintln(command.OutOrStdout(), "Then repeat every revocation, removal and invitation that is newer than the backup.")
		return nil
	}
	return command
}
