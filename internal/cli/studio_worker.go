package cli

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/heapgrowth"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/worker"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

func newStudioWorkerCommand() *cobra.Command {
	var config worker.Config
	var token, address, activeHours, relayDirectory string
	var slowdown float64
	command := newGroupCommand("worker", "Add this workstation's cores to the studio's agent, or manage the workers",
		"  sketchmix studio worker add desk-3            # on the agent's machine\n"+
			"  sketchmix studio worker --worker-token TOKEN  # on the workstation",
		newWorkerAddCommand(), newWorkerListCommand(), newWorkerPermissionCommand(true), newWorkerPermissionCommand(false), newWorkerRevokeCommand())
	reportUnknownCommand := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		switch {
		case len(arguments) > 0 && pki.ValidateName("command", arguments[0]) == nil:
			return reportUnknownCommand(command, arguments)
		case len(arguments) > 0 || token == "": // An argument that is no name is probably the token, which must not be printed.
			return errors.New("pass the token in SKETCHMIX_WORKER_TOKEN or --worker-token; " +
				"the studio's owner creates one with `sketchmix studio worker add NAME`")
		}
		if config.Token, err = pki.ParseWorkerToken(token); err != nil {
			return err
		}
		if config.Addresses = config.Token.GetAddresses(); address != "" {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return fmt.Errorf("--agent-address is %q, expected HOST:PORT of the agent's --worker-listen", address)
			}
			config.Addresses = []string{address}
		} else if first, _ := netip.ParseAddrPort(config.Addresses[0]); !first.Addr().IsLoopback() {
			config.ListDiscoveryHosts = workerport.ListBroadcastHosts
		}
		if config.ActiveHours, err = executor.ParseActiveHours(activeHours); err != nil {
			return err
		}
		config.Models, config.Logger = compute.ListBuiltInModels(), newServiceLogger(command)
		if relayDirectory != "" {
			if _, err := os.Stat(pki.GetIdentityDirectory(relayDirectory)); err == nil {
				return fmt.Errorf("--trainer-directory %s is a home; choose a directory of its own", relayDirectory)
			}
			return worker.RunRelay(command.Context(), config, relayDirectory)
		}
		if slowdown != 0 {
			config.WrapRunner = func(run executor.Runner) executor.Runner {
				return executor.AddSlowdown(run, slowdown, command.Context().Done())
			}
		}
		heapgrowth.Limit(48 << 20)
		// The collector runs at normal priority, so it keeps to the slots too. The further thread sends the heartbeats.
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(1, config.SlotCount)+1))
		return worker.Run(command.Context(), config)
	}
	flags := command.Flags()
	flags.StringVar(&token, "worker-token", "", "the worker's `token`; prefer the variable SKETCHMIX_WORKER_TOKEN")
	flags.StringVar(&address, "agent-address", "", "`HOST:PORT` of the agent's worker port (default: the addresses in the token)")
	flags.IntVar(&config.SlotCount, "slots", max(1, runtime.GOMAXPROCS(0)/2),
		"training tasks that run at once, each on one thread")
	flags.IntVar(&config.TrainingCount, "trainings", 1, "one-time trainings that run at once, each in 0.5 GB and on up to 3 slots")
	flags.StringVar(&activeHours, "active-hours", "",
		"local `times`, such as 19:00-07:00, in which the worker takes tasks (default: always)")
	flags.StringVar(&relayDirectory, "trainer-directory", "",
		"take no built-in tasks, and connect this machine's external trainers whose SKETCHMIX_HOME is this `directory`")
	flags.Float64Var(&slowdown, "compute-slowdown", 0, "simulation: a task holds its slot for this multiple of its CPU time")
	command.MarkFlagsMutuallyExclusive("trainer-directory", "active-hours")
	return command
}

func newWorkerAddCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "add NAME",
		Short:   "Admit a worker and print its token, which is shown only once and can draw in all of the studio's styles",
		Example: "  sketchmix studio worker add desk-3",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		response, err := call.agent.AddWorker(call.ctx, connect.NewRequest(&apiv1.WorkerSelector{Name: call.arguments[0]}))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.AddWorkerResponse) error {
			_, err := fmt.Fprintln(output, response.GetToken())
			return err
		})
	})
}

func newWorkerListCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "list",
		Short:   "List the workers, with their tasks since the agent started",
		Example: "  sketchmix studio worker list",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.ListWorkers(call.ctx, connect.NewRequest(&apiv1.ListWorkersRequest{}))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListWorkersResponse) error {
			var rows [][]any
			for _, entry := range response.GetWorkers() {
				permission := "denied"
				if entry.GetAllowsSketches() {
					permission = "allowed"
				}
				rows = append(rows, []any{
					entry.GetName(), entry.GetSlotCount(), formatTaskCounts(entry.GetTasks()), fmt.Sprintf("%.0f", entry.GetTasks().GetCpuSeconds()), permission,
				})
			}
			return writeTable(output, "NAME\tSLOTS ONLINE\tTASKS\tCPU SECONDS\tREAL SKETCHES", rows)
		})
	})
}

func formatTaskCounts(tasks *apiv1.TaskCounts) string {
	return fmt.Sprintf("%d completed, %d failed, %d lost", tasks.GetCompletedCount(),
		tasks.GetFailedCount(), tasks.GetLostCount())
}

func newWorkerPermissionCommand(allowsSketches bool) *cobra.Command {
	name, summary := "deny-sketches", "Stop sending real sketches to a worker, and end its tasks"
	if allowsSketches {
		name, summary = "allow-sketches", "Send a worker the real photos and sketches of all styles, so that it takes imports and one-time training"
	}
	command := &cobra.Command{Use: name + " NAME", Short: summary, Example: "  sketchmix studio worker " + name + " desk-3", Args: cobra.ExactArgs(1)}
	setPermission := func(call agentCall) (connect.AnyResponse, error) {
		response, err := call.agent.SetWorkerPermission(call.ctx, connect.NewRequest(&apiv1.WorkerPermission{Name: call.arguments[0], AllowsSketches: allowsSketches}))
		return response, printNothing(call, err)
	}
	if !allowsSketches {
		return attachRevocation(command, setPermission)
	}
	return attachAgentQuery(command, func(call agentCall) error {
		_, err := setPermission(call)
		return err
	})
}

func newWorkerRevokeCommand() *cobra.Command {
	return attachRevocation(&cobra.Command{
		Use:     "revoke NAME",
		Short:   "Invalidate a worker's token and close its connections",
		Example: "  sketchmix studio worker revoke desk-3",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) (connect.AnyResponse, error) {
		response, err := call.agent.RevokeWorker(call.ctx, connect.NewRequest(&apiv1.WorkerSelector{Name: call.arguments[0]}))
		return response, printNothing(call, err)
	})
}
