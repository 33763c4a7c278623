package cli

import (
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/retired"
)

func newCoordinatorRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run",
		Short: "Run one node of the cluster",
		Long: `Run the node whose home "sketchmix cluster init", "add", "replace" or "restore" created.
On SIGTERM or SIGINT it transfers its leadership and exits.`,
		Example: "  sketchmix coordinator run --home consortium/node-1",
		Args:    cobra.NoArgs,
	}
	proxyURL := command.Flags().String("proxy", "", "`URL` of an HTTP CONNECT proxy through which to reach the other nodes; HTTPS_PROXY is not used")
	command.RunE = func(*cobra.Command, []string) error {
		dial, err := getDialer(command)
		if err != nil {
			return err
		}
		if *proxyURL == "" {
			dial = nil // A server's HTTPS_PROXY is meant for the Internet, and replication must not depend on it.
		}
		return coordinator.Run(command.Context(), coordinator.Config{
			Home: getHome(command), Models: retired.GetModels(), Dial: dial, Logger: newLogger(command),
			Release: getBuildVersion(), ShouldTuneHeap: true,
		})
	}
	return command
}
