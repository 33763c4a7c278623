package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// Batches are small enough that reading, drawing and writing overlap.
const (
	maxBatchPhotoCount = 256
	maxBatchBytes      = 32 << 20
	maxBatchesInFlight = 4
)

// drawItem is one photo and the file of its sketch.
type drawItem struct {
	photoPath, sketchPath string
	sizeBytes             int64
}

func newDrawCommand() *cobra.Command {
	options := &apiv1.DrawRequest{}
	var weights []string
	var outputDirectory string
	command := attachAgentCall(&cobra.Command{
		Use:   "draw MIX PHOTO...",
		Short: "Draw sketches of photos with a mix's generator",
		Long: "Each PHOTO is an image file or a directory of them. The photos stay in the studio.\n" +
			"The only existing files that are replaced are sketches that this command wrote.",
		Example: "  sketchmix draw spring-1 coat.jpg\n  sketchmix draw spring-1 photos/ --weights studio-07=3,studio-19=1 --output bold",
		Args:    cobra.MinimumNArgs(2),
	}, func(call agentCall) error {
		blend, err := parseWeights("--weights", weights)
		if err != nil {
			return err
		}
		if options.Weights, err = blend.buildBlend(); err != nil {
			return err
		}
		if strings.EqualFold(filepath.Ext(outputDirectory), ".png") {
			return fmt.Errorf("--output is %q, expected a directory: each sketch is named after its photo", outputDirectory)
		}
		mix, err := call.agent.GetMix(call.ctx, call.getSelector())
		if err != nil {
			return err
		}
		spec := mix.Msg.GetMix().GetSpec()
		options.Mix, outputDirectory = fmt.Sprintf("#%d", spec.GetNumber()), cmp.Or(outputDirectory, spec.GetRequest().GetId()+"-sketches")
		items, err := listDrawItems(call.arguments[1:], outputDirectory, call.command.ErrOrStderr())
		if err != nil {
			return err
		}
		return drawItems(call, options, items, outputDirectory)
	})
	flags := command.Flags()
	flags.StringArrayVar(&weights, "weights", nil, "blend as `STUDIO=WEIGHT,...`; a member that is left out gets 0 (default: the mix's weights)")
	flags.StringVar(&outputDirectory, "output", "", "`directory` of the sketches (default: MIX_ID-sketches)")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the pen texture; another seed gives another variation")
	flags.BoolVar(&options.AllowsPreview, "preview", false, "use the latest intermediate generator if the mix has not finished")
	return command
}

func drawItems(call agentCall, options *apiv1.DrawRequest, items []drawItem, outputDirectory string) error {
	failures := make([]error, len(items))
	group, ctx := errgroup.WithContext(call.ctx)
	group.SetLimit(maxBatchesInFlight)
	call.ctx = ctx
	for first, last := 0, 0; first < len(items) && ctx.Err() == nil; first = last {
		sizeBytes := items[first].sizeBytes
		for last = first + 1; last < min(len(items), first+maxBatchPhotoCount) && sizeBytes+items[last].sizeBytes <= maxBatchBytes; last++ {
			sizeBytes += items[last].sizeBytes
		}
		batch, batchFailures := items[first:last], failures[first:last]
		group.Go(func() error { return drawBatch(call, options, batch, batchFailures) })
	}
	if err := cmp.Or(group.Wait(), call.command.Context().Err()); err != nil {
		return err
	}
	failureCount := 0
	for i, err := range failures {
		if err != nil {
			failureCount++
			fmt.Fprintln(call.command.ErrOrStderr(), replaceControlCharacters(fmt.Sprintf("skipped %s: %v", items[i].photoPath, err)))
		}
	}
	fmt.Fprintf(call.output, "sketches written to %s: %d\n", outputDirectory, len(items)-failureCount)
	if failureCount > 0 {
		return fmt.Errorf("%d of %d photos were not drawn", failureCount, len(items))
	}
	return nil
}

// drawBatch puts the failure of a single photo into failures, and returns a failure of the request.
func drawBatch(call agentCall, options *apiv1.DrawRequest, items []drawItem, failures []error) error {
	request := &apiv1.DrawRequest{
		Mix: options.GetMix(), Weights: options.GetWeights(), Seed: options.GetSeed(), AllowsPreview: options.GetAllowsPreview(),
		Photos: make([][]byte, len(items)),
	}
	for i, item := range items {
		if item.sizeBytes > drawing.MaxPhotoBytes {
			failures[i] = fmt.Errorf("the file has %d bytes, expected at most %d", item.sizeBytes, drawing.MaxPhotoBytes)
		} else {
			request.Photos[i], failures[i] = os.ReadFile(item.photoPath)
		}
	}
	response, err := call.agent.Draw(call.ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	for i, sketch := range response.Msg.GetSketches() {
		switch {
		case failures[i] != nil:
		case sketch.GetError() != "":
			failures[i] = errors.New(sketch.GetError())
		default:
			failures[i] = writeSketchFile(items[i], sketch.GetPng())
		}
	}
	return nil
}
