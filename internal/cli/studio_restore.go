package cli

import (
	"errors"
	"fmt"
	"os"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/studio/backup"
)

func newStudioRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore a backup into a home that has no state",
		Long: "Restore a backup into --home. No existing file is replaced: if the studio has already joined again\n" +
			"in that home, its new key is kept. After losing a machine, also ask for a new invitation and run\n" +
			"`studio join`, which revokes the old key.",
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
	isIdentityRestored, err := backup.RestoreArchive(archive, getHome(command))
	if err != nil {
		return err
	}
	if printsJSON, _ := command.Flags().GetBool("json"); printsJSON {
		return writeJSON(
			command.OutOrStdout(),
			map[string]any{"home": getHome(command), "is_identity_restored": isIdentityRestored},
		)
	}
	restored := "the mixes, generators, ledger and workspaces, and kept this home's key and accounts"
	if isIdentityRestored {
		restored = "the key, accounts, mixes, generators, ledger and workspaces"
	}
	_, err = fmt.Fprintf(
		command.OutOrStdout(),
		"Restored %s. Start the agent with:\n  sketchmix studio run --home %s --data DIR\n",
		restored,
		getHome(command),
	)
	return err
}
