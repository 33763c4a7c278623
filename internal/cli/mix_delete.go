package cli

import (
	"github.com/spf13/cobra"
)

func newMixDeleteCommand() *cobra.Command {
	return attachAgentCall(&cobra.Command{
		Use:     "delete MIX",
		Short:   "Delete an ended mix and its generator; this cannot be undone",
		Example: "  sketchmix mix delete spring-1",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		_, err := call.agent.DeleteMix(call.ctx, call.getSelector())
		return err
	})
}
