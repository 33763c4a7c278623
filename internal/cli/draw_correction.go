package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// maxMaskBytes leaves room for the largest photo in a request.
const maxMaskBytes = 40 << 20

// correctionOptions holds the flags of draw that correct a photo's outline.
type correctionOptions struct {
	flags          *pflag.FlagSet
	crop, maskPath string
	isForgotten    bool
}

func (o *correctionOptions) addFlags(command *cobra.Command) {
	o.flags = command.Flags()
	o.flags.StringVar(&o.crop, "crop", "", "draw only `X,Y,WIDTH,HEIGHT`, in pixels of the photo as it is displayed")
	o.flags.StringVar(&o.maskPath, "mask", "",
		"image `file` over the whole photo: the garment in white on black, or strokes in green on it and in red on the rest")
	o.flags.BoolVar(&o.isForgotten, "forget-correction", false, "remove the photo's crop and mask, which the studio keeps for later drawings")
	command.MarkFlagsMutuallyExclusive("forget-correction", "crop")
	command.MarkFlagsMutuallyExclusive("forget-correction", "mask")
}

// parseFlags returns DrawRequest.correction.
func (o *correctionOptions) parseFlags() (_ *apiv1.CorrectionFiles, err error) {
	if !o.isForgotten && !o.flags.Changed("crop") && !o.flags.Changed("mask") {
		return nil, nil
	}
	files := &apiv1.CorrectionFiles{}
	if o.flags.Changed("crop") {
		if files.Crop, err = parseCrop(o.crop); err != nil {
			return nil, err
		}
	}
	if o.flags.Changed("mask") {
		if files.Mask, err = readBoundedFile(o.maskPath, maxMaskBytes); err != nil {
			return nil, fmt.Errorf("--mask: %w", err)
		}
		if len(files.GetMask()) == 0 {
			return nil, fmt.Errorf("--mask: %s is empty", o.maskPath)
		}
	}
	return files, nil
}

func parseCrop(text string) (*apiv1.Crop, error) {
	crop, parts := &apiv1.Crop{}, strings.Split(text, ",")
	fields := []*uint32{&crop.X, &crop.Y, &crop.Width, &crop.Height}
	for index, part := range parts {
		value, err := strconv.ParseUint(strings.TrimSpace(part), 10, 31)
		if err != nil || len(parts) != len(fields) {
			return nil, fmt.Errorf("--crop is %q, expected X,Y,WIDTH,HEIGHT as whole numbers of pixels", text)
		}
		*fields[index] = uint32(value)
	}
	return crop, nil
}

func newStudioForgetCorrectionsCommand() *cobra.Command {
	var minAge dayDuration
	command := attachAgentQuery(&cobra.Command{
		Use:     "forget-corrections --older-than DURATION",
		Short:   "Remove the crops and marks that designers saved for their photos some time ago",
		Long:    "The photos are then drawn with their automatic outlines. `draw --forget-correction` does that for one photo.",
		Example: "  sketchmix studio forget-corrections --older-than 365d",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		request := &apiv1.ForgetCorrectionsRequest{MinAgeMs: uint64(time.Duration(minAge).Milliseconds())}
		response, err := call.agent.ForgetCorrections(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ForgetCorrectionsResponse) error {
			_, err := fmt.Fprintf(output, "Corrections removed: %d. Kept: %d.\n", response.GetForgottenCount(), response.GetKeptCount())
			return err
		})
	})
	command.Flags().Var(&minAge, "older-than", "least age of a removed correction, such as 365d")
	cobra.CheckErr(command.MarkFlagRequired("older-than"))
	return command
}
