package cli

import (
	"fmt"
	"io"
	"os"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

func newMixExportCommand() *cobra.Command {
	request := &apiv1.ExportGeneratorRequest{}
	var weights []string
	command := attachAgentCall(&cobra.Command{
		Use:     "export MIX FILE",
		Short:   "Write a mix's generator to a new safetensors file, with which draw needs no agent",
		Example: "  sketchmix mix export spring-1 spring.safetensors",
		Args:    cobra.ExactArgs(2),
	}, func(call agentCall) (err error) {
		request.Mix = call.arguments[0]
		if request.Weights, err = parseBlend(weights); err != nil {
			return err
		}
		path := call.arguments[1]
		if err := checkFileAbsent(path); err != nil {
			return err
		}
		if err := atomicfile.WriteStream(path,
			func(file io.Writer) error { return downloadGenerator(call, request, file) }); err != nil {
			return err
		}
		_, err = fmt.Fprintf(call.output, "Wrote %s.\n", path)
		return err
	})
	command.Flags().StringArrayVar(&weights, "weights", nil, "the file's default `blend`, as for draw (default: the mix's weights)")
	command.Flags().Uint64Var(&request.Seed, "seed", 0, "the file's default seed, as for draw")
	return command
}

func downloadGenerator(call agentCall, request *apiv1.ExportGeneratorRequest, file io.Writer) error {
	stream, err := call.agent.DownloadGenerator(call.ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer stream.Close()
	var mixNumber uint64
	for stream.Receive() {
		mixNumber = stream.Msg().GetMix()
		if _, err := file.Write(stream.Msg().GetSafetensors()); err != nil {
			return err
		}
	}
	if err := stream.Err(); err != nil {
		return err
	}
	mix, err := call.agent.GetMix(call.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: fmt.Sprintf("#%d", mixNumber)}))
	if err == nil {
		printGeneratorWarnings(call, mix.Msg)
	}
	return err
}

func checkFileAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists and is not replaced; choose another file name", path)
	}
	return nil
}
