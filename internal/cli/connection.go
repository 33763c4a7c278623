package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func addProxyFlag(command *cobra.Command) {
	command.Flags().String("proxy", "",
		"`URL` of an HTTP CONNECT proxy through which to reach the coordinator nodes (default: HTTPS_PROXY and NO_PROXY)")
}

// getDialer returns the dialer that --proxy selects.
func getDialer(command *cobra.Command) (client.DialFunc, error) {
	return client.NewDialer(command.Flag("proxy").Value.String())
}

// markFlagsRequired panics on an unknown name, which is a programming error.
func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

func openAdminClient(command *cobra.Command) (*admin.Client, error) {
	dial, err := getDialer(command)
	if err != nil {
		return nil, err
	}
	return admin.NewClient(getHome(command), dial)
}

type adminFunc = func(ctx context.Context, adminClient *admin.Client, arguments []string) error

// runWithAdminClient makes command call run with the administrator's client. It adds --proxy, and --timeout, which
// ends ctx, unless defaultTimeout is 0.
func runWithAdminClient(command *cobra.Command, defaultTimeout time.Duration, run adminFunc) *cobra.Command {
	addProxyFlag(command)
	var timeout time.Duration
	if defaultTimeout > 0 {
		command.Flags().DurationVar(&timeout, "timeout", defaultTimeout, "how long to keep trying the nodes")
	}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		adminClient, err := openAdminClient(command)
		if err != nil {
			return err
		}
		defer adminClient.Close()
		ctx := command.Context()
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		return run(ctx, adminClient, arguments)
	}
	return command
}

// defaultAdminTimeout covers an election and the restart of a node.
const defaultAdminTimeout = 30 * time.Second
