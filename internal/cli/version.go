package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newVersionCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the release, the protocol version and the platform",
		Example: "  sketchmix version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			if isJSON {
				return writeJSON(command.OutOrStdout(), map[string]any{
					"version": getBuildVersion(), "protocol_version": apiv1.ProtocolVersion, "go_version": runtime.Version(),
					"platform": platform, "max_protocol_version": apiv1.MaxProtocolVersion,
				})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "sketchmix %s (protocol %d to %d, %s, %s)\n", getBuildVersion(),
				apiv1.ProtocolVersion, apiv1.MaxProtocolVersion, runtime.Version(), platform)
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

// getBuildVersion returns the module version, which the Go toolchain derives from the tag or the commit.
func getBuildVersion() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		return info.Main.Version
	}
	return "(unknown)"
}
