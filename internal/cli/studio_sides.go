package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newStudioSidesCommand() *cobra.Command {
	request := &apiv1.UpdateSidesRequest{}
	command := attachAgentQuery(&cobra.Command{
		Use:   "sides",
		Short: "Declare which side of a pix2pix layout has the photos, or use pairs that look swapped",
		Long: "The agent uses a pix2pix layout only after this declaration. The preview of `sketchmix dataset check` shows both sides.\n" +
			"Without flags, the command prints the declarations in force.",
		Example: "  sketchmix studio sides --photo-side B --photo-side anna=left\n  sketchmix studio sides --release photos/bridal",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.UpdateSides(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, func(output io.Writer, sides *apiv1.DeclaredSides) error {
			text := "photo sides: " + cmp.Or(strings.Join(sides.GetPhotoSides(), ", "), "none declared")
			for _, name := range sides.GetReleasedPaths() {
				text += fmt.Sprintf("\nreleased: %q", name)
			}
			_, err := fmt.Fprintln(output, text)
			return err
		})
	})
	addSidesFlags(command, request)
	command.Flags().StringArrayVar(&request.RecheckedPaths, "recheck", nil, "undo --release for this `path`")
	return command
}

func addSidesFlags(command *cobra.Command, request *apiv1.UpdateSidesRequest) {
	command.Flags().StringArrayVar(&request.PhotoSides, "photo-side", nil,
		"`[STYLE=]SIDE` with the photos of a pix2pix layout: A, B, left or right; STYLE selects the layout in styles/STYLE")
	command.Flags().StringArrayVar(&request.ReleasedPaths, "release", nil,
		"use the pairs at or below this `path` of the data directory even if they look swapped")
}
