package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/shell"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/mirror"
	"github.com/sketchmix/sketchmix/internal/studio/pendingtraffic"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
)

// standbyJoinTimeout covers two elections.
const standbyJoinTimeout = time.Minute

func newStudioStandbyCommand() *cobra.Command {
	return newGroupCommand("standby", "Keep a second home that takes over when the agent is off",
		"  sketchmix studio standby add desk-1             # on the agent's machine\n"+
			"  sketchmix studio standby join TOKEN --data DIR  # on the workstation, and then: sketchmix studio run",
		newStandbyAddCommand(), newStandbyJoinCommand(), newStandbyListCommand(), newStandbyPromoteCommand(), newStandbyRemoveCommand())
}

func newStandbyAddCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "add NAME",
		Short:   "Print a token for one standby, which is valid for a day and gives the studio's sealing keys, tokens and data",
		Example: "  sketchmix studio standby add desk-1",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		response, err := call.agent.AddStandby(call.ctx, connect.NewRequest(&apiv1.StandbySelector{Name: call.arguments[0]}))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.AddStandbyResponse) error {
			_, err := fmt.Fprintln(output, response.GetToken())
			return err
		})
	})
}

func newStandbyJoinCommand() *cobra.Command {
	var request standby.JoinRequest
	var proxyURL string
	command := &cobra.Command{
		Use:     "join TOKEN",
		Short:   "Make an empty home the standby, which `sketchmix studio run` then starts",
		Example: "  sketchmix studio standby join sms1_... --data /mnt/studio/pairs",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Token, request.Home, request.ProxyURL = arguments[0], getHome(command), getOptionalFlag(command, "proxy", &proxyURL)
			ctx, cancel := context.WithTimeout(command.Context(), standbyJoinTimeout)
			defer cancel()
			lease, err := standby.Join(ctx, request)
			if err != nil {
				return err
			}
			forgetKnownHomes(command)
			return printConfirmation(command, "Joined as the standby %s. This home will hold all of the studio's keys and "+
				"generators, so keep it on an encrypted disk.\nStart it with `sketchmix studio run`.", lease.GetStandby().GetName())
		},
	}
	command.Flags().StringVar(&request.DataDirectory, "data", "", "`directory` at which this machine reads the agent's photos/ and sketches/")
	command.Flags().StringVar(&proxyURL, "proxy", "", "`URL` of an HTTP CONNECT proxy through which to reach the coordinator nodes (default: the agent's)")
	command.Flags().Bool("json", false, "print JSON")
	_ = command.MarkFlagRequired("data") // The flag exists.
	return command
}

// printConfirmation puts its text in the field "message" under --json, as attachAgentCall does.
func printConfirmation(command *cobra.Command, format string, arguments ...any) error {
	if isJSONRequested(command) {
		return writeJSON(command.OutOrStdout(), map[string]string{"message": fmt.Sprintf(format, arguments...)})
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	return err
}

func newStandbyRemoveCommand() *cobra.Command {
	return attachAgentCall(&cobra.Command{
		Use:     "remove NAME",
		Short:   "Revoke the key of the home that is the standby now, or its unused token",
		Example: "  sketchmix studio standby remove desk-1",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		name := call.arguments[0]
		removesOwnHome := matchesSummary(call.command, func(summary standby.Summary) bool {
			return summary.ReadErr == nil && summary.OwnIndex >= 0 && summary.Lease.GetStandby() == summary.Lease.GetHomes()[summary.OwnIndex] &&
				summary.Lease.GetStandby().GetName() == name
		})
		_, err := call.agent.RemoveStandby(call.ctx, connect.NewRequest(&apiv1.StandbySelector{Name: name}))
		// The agent sends a removed home nothing, not even this response, so the coordinator's refusal of the key confirms the removal.
		if err != nil && removesOwnHome && matchesSummary(call.command, standby.Summary.CanDetach) {
			return nil
		}
		return err
	})
}

// matchesSummary returns false if the command's home is not a studio's, or is unreadable.
func matchesSummary(command *cobra.Command, predicate func(standby.Summary) bool) (isMatch bool) {
	err := useStandbyHome(command, func(_ *standby.Home, summary standby.Summary) error {
		isMatch = predicate(summary)
		return nil
	})
	return err == nil && isMatch
}

// useStandbyHome needs no running agent.
func useStandbyHome(command *cobra.Command, use func(*standby.Home, standby.Summary) error) error {
	credentials, err := pki.OpenRoleCredentials(getHome(command), pki.RoleStudio)
	if err != nil {
		return err
	}
	traffic := pendingtraffic.NewCounter(getHome(command))
	defer traffic.Close()
	dial, err := traffic.NewDialer(credentials.GetProfile().GetAgentProxyURL())
	if err != nil {
		return err
	}
	home, err := standby.Inspect(standby.Config{Home: getHome(command), Credentials: credentials, Dial: dial})
	if err != nil {
		return err
	}
	defer home.Close()
	return use(home, home.Summarize(command.Context()))
}

// homeRow is one element of `studio standby list --json`.
type homeRow struct {
	Name string `json:"name"`
	// Role is "agent" or "standby", or after a restore or recovery of the cluster "undecided".
	Role string `json:"role"`
	// State is "running" or "off" for the agent, "in sync", "out of sync" or "invited" for the standby, or "reported", "unreported" or "unknown".
	State           string   `json:"state"`
	IsThisHome      bool     `json:"is_this_home"`
	WorkerAddresses []string `json:"worker_addresses"`
	PageAddresses   []string `json:"page_addresses"`
}

func listHomeRows(summary standby.Summary) []homeRow {
	rows, lease := []homeRow{}, summary.Lease
	for index, home := range lease.GetHomes() {
		row := homeRow{home.GetName(), "standby", "out of sync", index == summary.OwnIndex && !summary.IsCopy, home.GetWorkerAddresses(), home.GetPageAddresses()}
		if home == lease.GetHolder() {
			row.Role = "agent"
		}
		switch {
		case summary.ReadErr != nil:
			row.State = "unknown"
		case lease.GetAwaitsReports() && home.GetReport() == nil:
			row.Role, row.State = "undecided", "unreported"
		case lease.GetAwaitsReports():
			row.Role, row.State = "undecided", "reported"
		case row.Role == "agent" && lease.GetIsExpired():
			row.State = "off"
		case row.Role == "agent":
			row.State = "running"
		case lease.GetIsSynchronized():
			row.State = "in sync"
		}
		rows = append(rows, row)
	}
	if summary.InvitedName != "" {
		rows = append(rows, homeRow{Name: summary.InvitedName, Role: "standby", State: "invited"})
	}
	return rows
}

func newStandbyListCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:     "list",
		Short:   "Show which home is the agent, and whether the standby is in sync",
		Example: "  sketchmix studio standby list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return useStandbyHome(command, func(_ *standby.Home, summary standby.Summary) error {
				if summary.ReadErr != nil {
					fmt.Fprintln(command.ErrOrStderr(), "These are the roles that this home has stored:", summary.ReadErr)
				}
				if printsJSON {
					return writeJSON(command.OutOrStdout(), listHomeRows(summary))
				}
				var cells [][]any
				for _, row := range listHomeRows(summary) {
					if row.IsThisHome {
						row.Name += " (this home)"
					}
					cells = append(cells, []any{row.Name, row.Role, row.State, strings.Join(row.WorkerAddresses, " ")})
				}
				return writeTable(command.OutOrStdout(), "NAME\tROLE\tSTATE\tWORKER PORT", cells)
			})
		},
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

func newStandbyPromoteCommand() *cobra.Command {
	var acceptsLoss bool
	command := &cobra.Command{
		Use:     "promote",
		Short:   "Make this home the agent although it may lack confirmed changes, after the loss of the other one",
		Example: "  sketchmix studio standby promote --accept-loss",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return useStandbyHome(command, func(home *standby.Home, summary standby.Summary) error {
				if summary.CanDetach() {
					return detachHome(command, home)
				} else if err := checkPromotion(summary, acceptsLoss); err != nil {
					return err
				}
				if err := mirror.MarkPromotion(getHome(command)); err != nil {
					return err
				}
				if err := home.Promote(command.Context(), summary.Lease); err != nil {
					return err
				}
				return printConfirmation(command, "This home is the agent now. If the other one is lost, revoke it with "+
					"`sketchmix studio standby remove %s`.", shell.QuoteArgument(summary.Lease.GetHomes()[1-summary.OwnIndex].GetName()))
			})
		},
	}
	command.Flags().Bool("json", false, "print JSON")
	command.Flags().BoolVar(&acceptsLoss, "accept-loss", false, "accept the loss that the command describes without this flag")
	return command
}

func detachHome(command *cobra.Command, home *standby.Home) error {
	if err := home.Detach(); err != nil {
		return err
	}
	return printConfirmation(command, "The coordinator refuses this home's key, so `sketchmix studio run` now serves its data on this machine "+
		"only. To mix again, stop it and run `sketchmix studio join` with a new invitation.")
}

func checkPromotion(summary standby.Summary, acceptsLoss bool) error {
	switch {
	case summary.ReadErr != nil:
		return summary.ReadErr
	case summary.OwnIndex < 0:
		return errors.New("the studio has no standby, so `sketchmix studio run` starts its agent")
	case !summary.Lease.GetIsExpired():
		return fmt.Errorf("the agent on %q is running, or has stopped only seconds ago; stop it first", summary.Lease.GetHolder().GetName())
	case summary.IsComplete || acceptsLoss:
		return nil
	}
	since := "of any time, because it has never seen itself in sync"
	if !summary.CompleteTime.IsZero() {
		since = "from after " + summary.CompleteTime.Local().Format(time.DateTime)
	}
	return fmt.Errorf("this home may lack the mixes, generators, accounts, files and decisions %s. They return only if the other home "+
		"does, so start that one if you can. Withdrawals stay in force, and tokens and workers end if theirs have changed. "+
		"To continue, pass --accept-loss", since)
}

func describeStandby(status *apiv1.StandbyStatus) string {
	if status.GetIsSynchronized() {
		return fmt.Sprintf("%s, in sync; the agent runs on %s", status.GetStandbyName(), status.GetAgentName())
	}
	return fmt.Sprintf("%s, out of sync, so it would not take over; the agent runs on %s", status.GetStandbyName(), status.GetAgentName())
}
