package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newStudioBackupScheduleCommand() *cobra.Command {
	request, interval := &apiv1.SetBackupScheduleRequest{Schedule: &apiv1.BackupSchedule{}}, dayDuration(0)
	command := attachAgentQuery(&cobra.Command{
		Use:   "backup-schedule [DIR]",
		Short: "Make the agent write encrypted backups to a directory, or show that schedule",
		Long: "Make the agent write a backup now and then regularly to DIR, which should be on another disk.\n" +
			"The command asks for a passphrase, which the agent never sees, and which `studio restore` needs.\n" +
			"Without DIR, it changes or shows the current schedule.",
		Example: "  sketchmix studio backup-schedule /mnt/nas/backups\n  sketchmix studio backup-schedule --every 6h --keep 28",
		Args:    cobra.MaximumNArgs(1),
	}, func(call agentCall) error {
		request.Schedule.IntervalMs = uint64(time.Duration(interval).Milliseconds())
		return runBackupSchedule(call, request)
	})
	flags := command.Flags()
	flags.Var(&interval, "every", "time between two backups (default: as before, or 1d)")
	flags.Uint32Var(&request.Schedule.KeptCount, "keep", 0, "`number` of backups that are kept (default: as before, or 7)")
	flags.BoolVar(&request.IsDisabled, "off", false, "end the schedule, and keep its backups")
	addPassphraseFlag(command)
	return command
}

func runBackupSchedule(call agentCall, request *apiv1.SetBackupScheduleRequest) error {
	schedule := request.GetSchedule()
	hasChange := len(call.arguments) > 0 || schedule.GetIntervalMs() > 0 || schedule.GetKeptCount() > 0
	switch {
	case call.command.Flag("keep").Changed && schedule.GetKeptCount() == 0:
		return errors.New("--keep is 0, expected at least 1")
	case hasChange && request.GetIsDisabled():
		return errors.New("--off takes no directory, --every or --keep")
	case len(call.arguments) == 0 && !request.GetIsDisabled() && isOnCommandLine(call.command, "passphrase-file"):
		return errors.New("--passphrase-file needs DIR, so the passphrase is unchanged; name the schedule's directory to replace it")
	case !hasChange && !request.GetIsDisabled():
		status, err := call.getStatus()
		if err == nil && status.GetBackup() == nil {
			return errors.New("only an owner may see the backups")
		}
		return printResponse(call, connect.NewResponse(status.GetBackup()), err, printBackupStatus)
	case len(call.arguments) > 0:
		passphrase, err := readPassphrase(call.command, "Passphrase: ", "Repeat it: ")
		if err == nil {
			schedule.Directory, err = filepath.Abs(call.arguments[0])
		}
		if err == nil {
			err = passphrase.SetScheduleKey(schedule, scryptWorkFactor)
		}
		if err != nil {
			return err
		}
	}
	response, err := call.agent.SetBackupSchedule(call.ctx, connect.NewRequest(request))
	return printResponse(call, response, err, printBackupStatus)
}

func printBackupStatus(output io.Writer, status *apiv1.BackupStatus) error {
	_, err := fmt.Fprintf(output, "Scheduled backups: %s\n", replaceControlCharacters(describeBackups(status)))
	return err
}

func describeBackups(status *apiv1.BackupStatus) string {
	schedule := status.GetSchedule()
	if schedule == nil {
		return "none, so a lost disk would cost the generators; run `sketchmix studio backup-schedule DIR`"
	}
	description := fmt.Sprintf("every %s, keeping %d; the latest is %s",
		dayDuration(time.Duration(schedule.GetIntervalMs())*time.Millisecond), schedule.GetKeptCount(), status.GetLatestPath())
	if status.GetProblem() != "" {
		description += "; " + status.GetProblem()
	}
	return description
}
