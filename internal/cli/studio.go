package cli

import "github.com/spf13/cobra"

func newStudioCommand() *cobra.Command {
	return newGroupCommand("studio", "Join a consortium and run a studio's agent",
		"  sketchmix studio run",
		// One line per command.
		newStudioAccountCommand(),
		newStudioApproveCommand(),
		newStudioBackupCommand(),
		newStudioJoinCommand(),
		newStudioLeaveCommand(),
		newStudioLedgerCommand(),
		newStudioMixesCommand(),
		newStudioModelCommand(),
		newStudioRestoreCommand(),
		newStudioPageCommand(),
		newStudioRunCommand(),
		newStudioShareCommand(),
		newStudioStatusCommand(),
		newStudioVetoCommand(),
		newStudioWorkerCommand(),
	)
}
