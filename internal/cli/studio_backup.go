package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"connectrpc.com/connect"
	"filippo.io/age"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
)

// maxBackupAttemptCount allows a takeover, and a handover back to the first home.
const maxBackupAttemptCount = 3

// scryptWorkFactor is the base-2 logarithm of the passphrase's hashing cost. 18 takes about a second. Tests lower it.
var scryptWorkFactor = 18

func newStudioBackupCommand() *cobra.Command {
	command := attachAgentCall(&cobra.Command{
		Use:   "backup FILE",
		Short: "Write the studio's key, accounts, mixes, generators, ledger and workspaces to a new encrypted file",
		Long: "Write an age-encrypted backup while the agent runs. It holds the photos, sketches and blends that designers keep,\n" +
			"but not the data directory: back that up separately.",
		Example: "  sketchmix studio backup /media/usb/studio-07.age\n" +
			"  sketchmix studio backup studio-07.age --passphrase-file passphrase.txt",
		Args: cobra.ExactArgs(1),
	}, func(call agentCall) error {
		path := call.arguments[0]
		if err := checkFileAbsent(path); err != nil {
			return err
		}
		passphrase, err := readPassphrase(call.command, "Passphrase: ", "Repeat it: ")
		if err != nil {
			return err
		}
		recipient, err := passphrase.NewRecipient(scryptWorkFactor)
		if err != nil {
			return err
		}
		omissions, err := writeBackup(call, path, recipient)
		if err != nil {
			return err
		}
		fmt.Fprintf(call.output, "Wrote %s. Only its passphrase can restore it.\n", path)
		if len(omissions) > 0 {
			return omissions
		}
		return nil
	})
	addPassphraseFlag(command)
	return command
}

// writeBackup starts again if the agent stops during the backup and its standby takes over, unless path is a stream.
func writeBackup(call agentCall, path string, recipient age.Recipient) (omissions backup.OmissionError, err error) {
	for range maxBackupAttemptCount {
		if _, statusErr := call.getStatus(); statusErr != nil { // It waits for a takeover.
			return nil, statusErr
		}
		omissions = nil
		err = atomicfile.WriteStream(path, func(file io.Writer) error { return encryptBackup(call, file, recipient, &omissions) })
		if !isAgentOutage(err) || atomicfile.IsStream(path) {
			break
		}
	}
	return omissions, err
}

func encryptBackup(call agentCall, file io.Writer, recipient age.Recipient, omissions *backup.OmissionError) error {
	stream, err := call.agent.CreateBackup(call.ctx, connect.NewRequest(&apiv1.CreateBackupRequest{}))
	if err != nil {
		return err
	}
	defer stream.Close()
	encrypted, err := age.Encrypt(file, recipient)
	for err == nil && stream.Receive() {
		_, err = encrypted.Write(stream.Msg().GetData())
		*omissions = append(*omissions, stream.Msg().GetOmissions()...)
	}
	if err := cmp.Or(err, stream.Err()); err != nil {
		return err
	}
	return encrypted.Close()
}

func addPassphraseFlag(command *cobra.Command) {
	command.Flags().String("passphrase-file", "", "`file` whose first line is the passphrase (default: ask on the terminal)")
}

// readPassphrase reads --passphrase-file, or asks each prompt on the terminal and requires equal answers.
func readPassphrase(command *cobra.Command, prompts ...string) (backup.Passphrase, error) {
	if path := command.Flag("passphrase-file").Value.String(); path != "" {
		return backup.ReadPassphraseFile(path)
	}
	var answers []string
	for _, prompt := range prompts {
		fmt.Fprint(command.ErrOrStderr(), prompt)
		answer, err := term.ReadPassword(int(os.Stdin.Fd()))
		fmt.Fprintln(command.ErrOrStderr())
		if err != nil {
			return backup.Passphrase{}, fmt.Errorf("read the passphrase from the terminal (or pass --passphrase-file): %w", err)
		}
		answers = append(answers, string(answer))
	}
	if len(slices.Compact(answers)) > 1 {
		return backup.Passphrase{}, errors.New("the two passphrases differ; run the command again")
	}
	return backup.Passphrase{Text: answers[0]}, nil
}
