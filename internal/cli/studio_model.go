package cli

import (
	"fmt"
	"io"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newStudioModelCommand() *cobra.Command {
	return newGroupCommand("model", "Choose the external models that this studio trains",
		"  sketchmix studio model enable style-gan-v2",
		newModelEnableCommand(), newModelDisableCommand(), newModelListCommand())
}

func newModelEnableCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "enable NAME",
		Short:   "Take part in mixes of a model that the administrator has registered, and list the tensors that it shares",
		Example: "  sketchmix studio model enable style-gan-v2",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		response, err := call.agent.EnableModel(call.ctx, connect.NewRequest(&apiv1.ModelSelector{Name: call.arguments[0]}))
		return printResponse(call, response, err, printEnabledModel)
	})
}

func printEnabledModel(output io.Writer, enabled *apiv1.LocalModel) error {
	manifest := enabled.GetManifest()
	fmt.Fprintf(output, "Enabled %s. Its mixes need an attached trainer. Only deltas of these tensors leave the studio:\n",
		manifest.GetName())
	var rows [][]any
	for _, tensor := range manifest.GetTensors() {
		use := "averaged over the cohort"
		if tensor.GetKind() == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER {
			use = "sealed to the requester"
		}
		if slices.ContainsFunc(manifest.GetPhases(), func(phase *apiv1.Phase) bool {
			return slices.Contains(phase.GetTensors(), tensor.GetName())
		}) {
			rows = append(rows, []any{tensor.GetName(), fmt.Sprint(tensor.GetShape()), use})
		}
	}
	return writeTable(output, "TENSOR\tSHAPE\tUSE", rows)
}

func newModelDisableCommand() *cobra.Command {
	return attachRevocation(&cobra.Command{
		Use:     "disable NAME",
		Short:   "Stop training a model and leave its live mixes; finished generators stay",
		Example: "  sketchmix studio model disable style-gan-v2",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) (connect.AnyResponse, error) {
		response, err := call.agent.DisableModel(call.ctx, connect.NewRequest(&apiv1.ModelSelector{Name: call.arguments[0]}))
		return response, printNothing(call, err)
	})
}

func newModelListCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "list",
		Short:   "List the enabled models and the state of their trainers",
		Example: "  sketchmix studio model list",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.ListModels(call.ctx, connect.NewRequest(&apiv1.ListLocalModelsRequest{}))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListLocalModelsResponse) error {
			var rows [][]any
			for _, enabled := range response.GetModels() {
				state, tasks := "not attached", formatTaskCounts(enabled.GetTrainerTasks())
				if enabled.GetIsBuiltIn() {
					state, tasks = "built in", "-"
				} else if enabled.GetIsTrainerAttached() {
					state = "attached"
				}
				rows = append(rows, []any{enabled.GetManifest().GetName(), state, tasks})
			}
			return writeTable(output, "MODEL\tTRAINER\tTASKS", rows)
		})
	})
}
