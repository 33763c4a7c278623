package cli

import (
	"github.com/spf13/cobra"
)

func newStudioVetoCommand() *cobra.Command {
	veto := func(call agentCall) error {
		response, err := call.agent.VetoMix(call.ctx, call.getSelector())
		return checkConfirmation(call, response, printResponse(call, response, err, printMixSummary))
	}
	return attachRestriction(&cobra.Command{
		Use:     "veto NUMBER",
		Short:   "Withdraw this studio's style from another studio's unfinished mix; uploads stop at once",
		Example: "  sketchmix studio veto 412",
		Args:    cobra.ExactArgs(1),
	}, veto, veto)
}
