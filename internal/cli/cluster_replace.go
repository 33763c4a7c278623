package cli

import (
	"github.com/spf13/cobra"
)

func newClusterReplaceCommand() *cobra.Command {
	return runNodeAdmission(&cobra.Command{
		Use:   "replace OLD_NAME --node NAME=HOST --output DIR",
		Short: "Remove a lost node and admit a new one",
		Long: `Remove and revoke the node OLD_NAME, admit the new node and create its home DIR/NAME, which must not exist.
The new node may have the old name and addresses. Repeat an interrupted command.
A node that has lost only its state directory needs no replacement: start it, and it copies the state.`,
		Example: "  sketchmix cluster replace node-2 --node node-4=d.example.org --output consortium --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	})
}
