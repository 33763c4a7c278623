package cli

import (
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func newClusterMoveCommand() *cobra.Command {
	command := addOutcomeFlag(&cobra.Command{
		Use:   "move --node NAME=HOST ...",
		Short: "Store new addresses of nodes in one home, without a running cluster",
		Long: `Store new addresses of nodes in the home of a node, an administrator or a studio.
Run the same command for the home of every node and administrator, and restart the nodes.
A studio needs it only if none of its addresses still works.`,
		Example: "  sketchmix cluster move --node node-1=d.example.org --node node-2=e.example.org --home consortium/node-1",
		Args:    cobra.NoArgs,
	})
	flags := addNodeFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		nodes, err := flags.parseNodes()
		if err == nil {
			err = admin.ChangeAddresses(getHome(command), nodes)
		}
		if err != nil {
			return err
		}
		return printOutcome(command, outcome{"home": getHome(command), "nodes": nodes},
			"Stored the addresses in "+getHome(command)+". A process that runs from this home needs a restart.")
	}
	return command
}
