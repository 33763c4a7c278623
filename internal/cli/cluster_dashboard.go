package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/admin/dashboard"
)

func newClusterDashboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the status page to a browser on this machine",
		Long: `Serve the status page on the loopback address, and print a link that works once.
This process holds the administrator's certificate, so the browser needs none.`,
		Example: "  sketchmix cluster dashboard --home consortium/admin",
		Args:    cobra.NoArgs,
	}
	port := command.Flags().Uint16("port", 0, "loopback `port` to listen on (default: any free port)")
	return runWithAdminClient(command, 0, func(ctx context.Context, adminClient *admin.Client, _ []string) error {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", *port))
		if err != nil {
			return fmt.Errorf("%w; pass another --port", err)
		}
		handler, linkPath := dashboard.NewHandler(adminClient.GetClusterStatus)
		server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
		context.AfterFunc(ctx, func() { _ = server.Close() })
		fmt.Fprintf(command.OutOrStdout(), "http://%s%s\n", listener.Addr(), linkPath)
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}
