package cli

import (
	"errors"
	"fmt"
	"os"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/studio/backup"
)

const newTokenAdvice = "Issue new ones with `studio account reset NAME` and `studio worker add NAME`."

func newStudioRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE",
		Short: "Restore a backup into a new home, or what a home has lost",
		Long: "Restore a backup into --home. If the studio has already joined again in that home, its new key is kept.\n" +
			"The backup is merged into what the home has: a mix takes the later status and generator, and a deleted one is deleted.\n" +
			"An original generator also replaces one that was trained again from the same pairs.\n" +
			"If the backup may be later than the home, only the tokens, workers, models and sharing of both remain.\n" +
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
	printRepairs(command, result)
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
	notice := "The backup's tokens and workers were not restored. " + newTokenAdvice
	if result.IsOrderUnknown {
		restored = "the accounts, mixes, generators, ledger and workspaces, and kept this home's key"
		notice = "The tokens and workers that both the home and the backup have remain. If the old machine is lost and this home " +
			"has not joined since, first run `studio join` with a new invitation, which ends them."
	}
	if result.IsIdentityRestored {
		restored = "the key, accounts, mixes, generators, ledger and workspaces"
	}
	if result.IsStoreKept {
		restored = "what this home lacked, and merged the mixes and the ledger"
	}
	if backup.HasRestoredTokens(getHome(command)) {
		notice = "Tokens and workers are as of the backup. If the old machine is lost, first run `studio join` " +
			"with a new invitation, which ends them."
	}
	_, err = fmt.Fprintf(
		command.OutOrStdout(),
		"Restored %s.\n%s\nStart the agent with:\n  sketchmix studio run --home %s --data DIR\n",
		restored,
		notice,
		getHome(command),
	)
	return err
}

func printRepairs(command *cobra.Command, result backup.RestoreResult) {
	for _, name := range result.RepairedFiles {
		command.PrintErrf("Warning: this home's identity/%s was damaged, and is treated as lost. Check the settings that it held.\n", name)
	}
	for _, name := range result.UnrepairedFiles {
		command.PrintErrf("Warning: this home's identity/%s is damaged, and the restore has not repaired it.\n", name)
	}
	for _, name := range result.RenamedAccounts {
		command.PrintErrf("Warning: an account of this home was removed, and the backup has another of its name. The removed one is now "+
			"%q; delete it and its workspace with `studio account remove`.\n", name)
	}
	if result.IsOrderUnknown {
		command.PrintErrln("Warning: the backup may be later than this home, so the tokens, workers and enabled models that it lacks have " +
			"ended. Check `studio account list`, `studio worker list`, `studio model list`, `studio style list` and `studio limits`.")
	}
	if result.IsConsentRestricted {
		command.PrintErrln("Warning: the backup's consent allows less than this home's and may be the later one, so the studio " +
			"now shares only what both allow. See `studio style list` and `studio policy`.")
	}
	if result.IsConsentWithdrawn {
		command.PrintErrln("Warning: a change of the consent was lost before the coordinator confirmed it. The studio now shares " +
			"nothing, requires approval and forbids requests with unshared styles. See `studio share` and `studio policy`.")
	}
}

// endRestoredTokens precedes the storing of a join's key, so that no token of a lost machine is ever valid together with the studio's new key.
// It also removes a backup history that no longer describes the home's consent.
func endRestoredTokens(command *cobra.Command, home string) error {
	if err := backup.RemoveHistoryWithoutProfile(home); err != nil {
		return err
	}
	hasTokens := backup.HasTokens(home)
	if err := backup.EndRestoredTokens(home); err != nil || !hasTokens {
		return err
	}
	command.PrintErrln("The earlier tokens and workers have ended, because a lost machine may have them. " + newTokenAdvice)
	return nil
}
