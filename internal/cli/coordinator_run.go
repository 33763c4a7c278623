package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/hugepages"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/retired"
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
	proxyURL := command.Flags().String("proxy", "",
		"`URL` of an HTTP CONNECT proxy through which to reach the other nodes; HTTPS_PROXY is not used")
	flags := command.Flags()
	clientAddress := flags.String("listen", "", "`address` of the client port (default: the advertised port on all interfaces)")
	peerAddress := flags.String("peer-listen", "", "`address` of the peer port (default: the advertised port on all interfaces)")
	// The defaults lose at most 6 hours of the audit trail, and keep the state from before a weekend's mistake.
	backups, backupInterval := backup.Schedule{}, dayDuration(6*time.Hour)
	flags.Var(&backupInterval, "backup-interval", "time between scheduled backups, such as 1h or 7d")
	flags.IntVar(&backups.RetainedCount, "backup-count", 12, "number of scheduled backups to keep; 0 turns them off")
	flags.StringVar(&backups.Directory, "backup-directory", "",
		"`directory` of the scheduled backups (default: backups in the home)")
	command.RunE = func(*cobra.Command, []string) error {
		if backups.RetainedCount < 0 {
			return fmt.Errorf("--backup-count is %d, expected at least 0", backups.RetainedCount)
		} else if backups.RetainedCount > 0 {
			backups.Interval = time.Duration(backupInterval)
		}
		dial, err := getDialer(command)
		if err != nil {
			return err
		}
		if *proxyURL == "" {
			dial = nil // A server's HTTPS_PROXY is meant for the Internet, and replication must not depend on it.
		}
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		go hugepages.AdviseHeap(ctx)
		return coordinator.Run(ctx, coordinator.Config{
			Home: getHome(command), Models: gan.ListDefinitions(), RetiredModels: retired.ListModelNames(),
			Dial: dial, Logger: newServiceLogger(command),
			Release: getBuildVersion(), ShouldTuneHeap: true,
			ClientListenAddress: *clientAddress, PeerListenAddress: *peerAddress, Backups: backups,
		})
	}
	return command
}
