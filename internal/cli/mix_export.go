package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
)

func newMixExportCommand() *cobra.Command {
	return attachAgentCall(&cobra.Command{
		Use:     "export MIX FILE",
		Short:   "Write a mix's generator to a new safetensors file",
		Example: "  sketchmix mix export spring-1 spring.safetensors",
		Args:    cobra.ExactArgs(2),
	}, func(call agentCall) error {
		path := call.arguments[1]
		if err := checkFileAbsent(path); err != nil {
			return err
		}
		response, err := call.agent.ExportGenerator(call.ctx, call.getSelector())
		if err != nil {
			return err
		}
		if err := atomicfile.WriteFile(path, response.Msg.GetSafetensors()); err != nil {
			return err
		}
		fmt.Fprintf(call.output, "Wrote %s.\n", path)
		return nil
	})
}

func checkFileAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists and is not replaced; choose another file name", path)
	}
	return nil
}
