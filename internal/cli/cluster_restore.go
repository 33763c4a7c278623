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
Mixes that were unfinished in the backup fail, so that no version history forks.

With --new-authority, the command needs no --home and creates DIR/admin. No earlier certificate, key or invitation is valid in
the new cluster, so every studio needs a new invitation. Use it when a key of the administrator or of a node is stolen or lost.`,
		Example: `  sketchmix cluster restore monday.backup --output restored --node node-1=a.example.org --home consortium/admin
  sketchmix cluster restore monday.backup --output restored --node node-1=a.example.org --new-authority`,
		Args: cobra.ExactArgs(1),
	}
	homes := addHomeFlags(command)
	hasNewAuthority := command.Flags().Bool("new-authority", false, "replace the authority, which revokes every certificate")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		nodes, err := homes.parseNodes()
		if err != nil {
			return err
		}
		if *hasNewAuthority {
			err = admin.RestoreWithNewAuthority(arguments[0], homes.outputDirectory, nodes)
		} else {
			err = admin.RestoreCluster(getHome(command), arguments[0], homes.outputDirectory, nodes)
		}
		if err != nil {
			return err
		}
		output, nextStep := command.OutOrStdout(), "Then repeat every revocation, removal and invitation that is newer than the backup."
		if *hasNewAuthority {
			homes.printAdminHome(output)
			nextStep = "Then check `sketchmix admin audit --events`, and invite each studio again. Its owner runs `sketchmix studio join --new-authority`."
		}
		homes.printStartInstructions(output, nodes)
		fmt.Fprintln(output, nextStep)
		return nil
	}
	return command
}
