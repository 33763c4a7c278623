package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// maxExportBytes is far above the export of any built-in model.
const maxExportBytes = 512 << 20

var sketchExtensions = []string{".png", ".svg", ".pdf"}

// drawOptions holds the flags of draw. request is the template of its batches.
type drawOptions struct {
	request                             apiv1.DrawRequest
	weights                             []string
	outputDirectory, size, format, page string
	detail                              uint32
	isTransparent, isAligned            bool
	correction                          correctionOptions
}

func newDrawCommand() *cobra.Command {
	options := &drawOptions{}
	command := attachAgentQuery(&cobra.Command{
		Use:   "draw MIX|FILE.safetensors PHOTO...",
		Short: "Draw sketches of photos with a mix's generator",
		Long: "Each PHOTO is an image file or a directory of them. The photos stay in the studio. A file from `mix export`\n" +
			"draws without an agent. The only existing file that a sketch replaces is an unedited sketch of the same photo.",
		Example: "  sketchmix draw spring-1 coat.jpg\n" +
			"  sketchmix draw spring-1 photos/ --weights studio-07/flats=3,studio-19=1 --output bold\n" +
			"  sketchmix draw spring-1 runway.jpg --crop 400,150,900,1400 --mask strokes.png\n" +
			"  sketchmix draw spring.safetensors coat.jpg --format svg --detail 60\n" +
			"  sketchmix draw spring-1 photos/ --format pdf --page a3",
		Args: cobra.MinimumNArgs(2),
	}, options.drawWithAgent)
	runWithAgent := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.parseFlags(); err != nil {
			return err
		}
		if isExportPath(arguments[0]) {
			return options.drawWithExport(agentCall{ctx: command.Context(), command: command, arguments: arguments,
				output: command.OutOrStdout()})
		}
		return runWithAgent(command, arguments)
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.weights, "weights", nil,
		"blend as `STUDIO[/STYLE]=WEIGHT,...`; a style that is left out gets 0 (default: the mix's weights)")
	flags.StringVar(&options.outputDirectory, "output", "", "`directory` of the sketches (default: MIX_ID-sketches)")
	flags.StringVar(&options.size, "size", "",
		"`pixels` of the longer side, or \"model\" for the model's own square (default: the photo's, up to 1024)")
	flags.StringVar(&options.format, "format", "png", "png, svg (editable strokes in layers) or pdf")
	flags.StringVar(&options.page, "page", "a4",
		"`size` of a PDF's page, which also sets a PNG's dpi: a2 to a5, letter, legal, tabloid, or WIDTHxHEIGHT in mm")
	flags.Uint32Var(&options.detail, "detail", drawing.MaxDetail, "`level` from 0 to 100; a lower one removes the short strokes")
	flags.BoolVar(&options.isTransparent, "transparent", false, "draw on a transparent background")
	flags.BoolVar(&options.isAligned, "aligned", false, "keep the photo's shape, although one of this studio's styles has its own proportions")
	flags.Uint64Var(&options.request.Seed, "seed", 0, "seed of the pen; another seed gives another variation")
	flags.BoolVar(&options.request.AllowsPreview, "preview", false,
		"use the latest intermediate generator if the mix has not finished")
	options.correction.addFlags(command)
	return command
}

func (o *drawOptions) parseFlags() (err error) {
	size, sizeErr := strconv.Atoi(o.size)
	extension := strings.ToLower(filepath.Ext(o.outputDirectory))
	switch {
	case o.size != "" && o.size != "model" && (sizeErr != nil || size < 1 || size > drawing.MaxSketchSize):
		return fmt.Errorf("--size is %q, expected \"model\" or 1 to %d pixels", o.size, drawing.MaxSketchSize)
	case !slices.Contains(sketchExtensions, "."+o.format):
		return fmt.Errorf("--format is %q, expected png, svg or pdf", o.format)
	case slices.Contains(sketchExtensions, extension):
		return fmt.Errorf("--output is %q, expected a directory: each sketch is named after its photo", o.outputDirectory)
	}
	o.request.Format = &apiv1.SketchFormat{
		Size: uint32(size), IsModelFrame: o.size == "model", IsTransparent: o.isTransparent,
		IsSvg: o.format == "svg", IsPdf: o.format == "pdf", Page: o.page, Detail: &o.detail, IsAligned: o.isAligned,
	}
	if err := drawing.CheckFormat(o.request.GetFormat()); err != nil {
		return err
	}
	if o.request.Correction, err = o.correction.parseFlags(); err != nil {
		return err
	}
	o.request.Weights, err = parseBlend(o.weights)
	return err
}

// isExportPath tells a file from a mix: it has the extension of an export, or is an existing path such as ./spring.
func isExportPath(argument string) bool {
	info, err := os.Stat(argument)
	return strings.EqualFold(filepath.Ext(argument), ".safetensors") ||
		(err == nil && !info.IsDir() && filepath.Base(argument) != argument)
}

func (o *drawOptions) drawWithAgent(call agentCall) error {
	if o.request.GetCorrection() != nil {
		if status, err := call.getStatus(); err != nil || isOlderAgent(status.GetPolicy()) {
			return cmp.Or(err, errOlderAgent)
		}
	}
	// A request without photos checks the weights, and resolves a name once for all batches.
	o.request.Mix = call.arguments[0]
	resolved, err := call.agent.Draw(call.ctx, connect.NewRequest(&o.request))
	if err != nil {
		return err
	}
	o.request.Mix = fmt.Sprintf("#%d", resolved.Msg.GetMix())
	mix, err := call.agent.GetMix(call.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: o.request.GetMix()}))
	if err != nil {
		return err
	}
	printGeneratorWarnings(call, mix.Msg)
	o.outputDirectory = cmp.Or(o.outputDirectory, mix.Msg.GetMix().GetSpec().GetRequest().GetId()+"-sketches")
	return o.drawPhotos(call, func(ctx context.Context, request *apiv1.DrawRequest) ([]*apiv1.Sketch, error) {
		response, err := call.agent.Draw(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return response.Msg.GetSketches(), nil
	})
}

func printGeneratorWarnings(call agentCall, mix *apiv1.LocalMix) {
	if problem := mix.GetQualityProblem(); problem != "" {
		call.printNotice("Warning: this mix gave a poor result: %s.", problem)
	}
	if mix.GetIsBlendUnverified() {
		call.printNotice("Warning: this mix may lack some of this studio's requested styles; see `sketchmix mix status`.")
	}
}

func (o *drawOptions) drawWithExport(call agentCall) error {
	if o.correction.isForgotten {
		return errors.New("--forget-correction needs a mix: an exported generator draws without the studio's corrections")
	}
	path := call.arguments[0]
	file, err := readBoundedFile(path, maxExportBytes)
	if err != nil {
		return err
	}
	generator, err := drawing.ImportGenerator(file)
	if err == nil && !call.command.Flag("seed").Changed {
		o.request.Seed, err = generator.GetSeed()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	o.outputDirectory = cmp.Or(o.outputDirectory, removeExtension(filepath.Base(path))+"-sketches")
	return o.drawPhotos(call, func(ctx context.Context, request *apiv1.DrawRequest) ([]*apiv1.Sketch, error) {
		return generator.DrawSketches(ctx, request, drawing.PhotoSource{})
	})
}
