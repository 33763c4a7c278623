package cli

import "github.com/spf13/cobra"

func newAdminCommand() *cobra.Command {
	return newGroupCommand("admin", "Manage studios, models, limits and the audit trail",
		"  sketchmix admin invite studio-07 --home consortium/admin",
		// One line per command.
		newAdminAuditCommand(),
		newAdminInviteCommand(),
		newAdminModelCommand(),
		newAdminSettingsCommand(),
		newAdminStudioCommand(),
		newAdminUsageCommand(),
	)
}
