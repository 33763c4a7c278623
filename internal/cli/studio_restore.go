package cli

import (
	"errors"
	"fmt"
	"os"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/shell"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
)

const newTokenAdvice = "Issue new ones with `studio account reset NAME` and `studio worker add NAME`."

func newStudioRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore a backup into a new home, or what a home has lost",
		Long: "Restore a backup into --home. If the studio has already joined again in that home, its new key is kept.\n" +
			"The home becomes the union of both: the later value of each record wins, and a deletion stays.\n" +
			"After losing a machine, also ask for a new invitation and run\n" +
			"`studio join`, which revokes the old key and ends the old tokens and workers.",
		Example: "  sketchmix studio restore /media/usb/studio-07.age",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return restoreStudio(command, arguments[0]) },
	}
	addPassphraseFlag(command)
	command.Flags().Bool("json", false, "print JSON")
	return command
}

func restoreStudio(command *cobra.Command, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	passphrase, err := readPassphrase(command, "Passphrase: ")
	if err != nil {
		return err
	}
	identities, err := passphrase.ListIdentities()
	if err != nil {
		return err
	}
	archive, err := age.Decrypt(file, identities...)
	if _, isWrongKey := errors.AsType[*age.NoIdentityMatchError](err); isWrongKey {
		return fmt.Errorf("the passphrase does not decrypt %s", path)
	} else if err != nil {
		return fmt.Errorf("%s is not a studio backup: %w", path, err)
	}
	result, err := backup.RestoreArchive(archive, getHome(command))
	for _, name := range result.RepairedFiles {
		command.PrintErrf("Warning: this home's identity/%s was damaged, and is treated as lost.\n", name)
	}
	if err != nil {
		return err
	}
	for _, name := range result.DamagedFiles {
		command.PrintErrf("Warning: identity/%s was damaged before the backup, so the restore could not use it.\n", name)
	}
	if printsJSON, _ := command.Flags().GetBool("json"); printsJSON {
		return writeJSON(
			command.OutOrStdout(),
			map[string]any{"home": getHome(command), "is_identity_restored": result.IsIdentityRestored},
		)
	}
	restored := "the accounts, mixes, generators, ledger and workspaces, and kept this home's key and tokens"
	if result.IsIdentityRestored {
		restored = "the key, accounts, mixes, generators, ledger and workspaces"
	}
	notice := "The backup's tokens and workers were not restored. " + newTokenAdvice
	if result.HasArchivedKey {
		notice = "Tokens and workers are as of the backup, or later. If the old machine is lost, first run `studio join` " +
			"with a new invitation, which ends them."
	}
	_, err = fmt.Fprintf(
		command.OutOrStdout(),
		"Restored %s.\n%s\nStart the agent with:\n  sketchmix studio run --home %s --data DIR\n",
		restored,
		notice,
		shell.QuoteArgument(getHome(command)),
	)
	return err
}
