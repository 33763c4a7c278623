package cli

import "github.com/spf13/cobra"

func newStudioCommand() *cobra.Command {
	return newGroupCommand("studio", "Join a consortium and run a studio's agent",
		"  sketchmix studio run",
		// One line per command.
		newStudioAccountCommand(),
		newStudioApproveCommand(),
		newStudioBackupCommand(),
		newStudioBackupScheduleCommand(),
		newStudioDescribeCommand(),
		newStudioEventsCommand(),
		newStudioForgetCorrectionsCommand(),
		newStudioHistoryCommand(),
		newStudioCreditsCommand(),
		newStudioJoinCommand(),
		newStudioLeaveCommand(),
		newStudioLedgerCommand(),
		newStudioLimitsCommand(),
		newStudioMixesCommand(),
		newStudioModelCommand(),
		newStudioRestoreCommand(),
		newStudioPageCommand(),
		newStudioPauseCommand(),
		newStudioPolicyCommand(),
		newStudioResumeCommand(),
		newStudioRunCommand(),
		newStudioShareCommand(),
		newStudioSidesCommand(),
		newStudioStandbyCommand(),
		newStudioStatusCommand(),
		newStudioStyleCommand(),
		newStudioUsesCommand(),
		newStudioVetoCommand(),
		newStudioWorkerCommand(),
	)
}
