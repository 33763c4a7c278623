package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// Batches are small enough that reading, drawing and writing overlap, and that the largest sketches fit in a response.
const (
	maxBatchPhotoCount = drawing.MaxSketchPixels / drawing.MaxSketchSize / drawing.MaxSketchSize
	maxBatchBytes      = 32 << 20
	maxBatchesInFlight = 4
)

// drawItem is one photo and the file of its sketch.
type drawItem struct {
	photoPath, sketchPath string
	// writtenPath differs from sketchPath if that holds the sketch of another photo.
	writtenPath string
	sizeBytes   int64
	failure     error
	warning     string
	isCorrected bool
}

type drawFunc func(context.Context, *apiv1.DrawRequest) ([]*apiv1.Sketch, error)

func (o *drawOptions) drawPhotos(call agentCall, drawSketches drawFunc) error {
	items, err := listDrawItems(call.arguments[1:], o.outputDirectory, "."+o.format, call.command.ErrOrStderr())
	if err != nil {
		return err
	}
	if len(o.request.GetCorrection().GetMask()) > 0 && len(items) > 1 {
		return fmt.Errorf("--mask belongs to one photo, and %d are given", len(items))
	}
	isReserved := map[string]bool{}
	for _, item := range items {
		isReserved[strings.ToLower(item.sketchPath)] = true
	}
	group, ctx := errgroup.WithContext(call.ctx)
	group.SetLimit(maxBatchesInFlight)
	for first, last := 0, 0; first < len(items) && ctx.Err() == nil; first = last {
		sizeBytes, limit := items[first].sizeBytes, min(len(items), first+maxBatchPhotoCount)
		for last = first + 1; last < limit && sizeBytes+items[last].sizeBytes <= maxBatchBytes; last++ {
			sizeBytes += items[last].sizeBytes
		}
		batch := items[first:last]
		group.Go(func() error { return drawBatch(ctx, proto.CloneOf(&o.request), batch, isReserved, drawSketches) })
	}
	if err := cmp.Or(group.Wait(), call.ctx.Err()); err != nil {
		return err
	}
	return o.printResults(call, items)
}

// drawBatch puts the failure of a single photo into its item, and returns a failure of the request.
func drawBatch(ctx context.Context, request *apiv1.DrawRequest, items []drawItem, isReserved map[string]bool, drawSketches drawFunc) error {
	request.Photos = make([][]byte, len(items))
	for i := range items {
		request.Photos[i], items[i].failure = readBoundedFile(items[i].photoPath, drawing.MaxPhotoBytes)
	}
	sketches, err := drawSketches(ctx, request)
	if err != nil || len(sketches) != len(items) {
		return cmp.Or(err, fmt.Errorf("the agent returned %d sketches, expected %d", len(sketches), len(items)))
	}
	for i, sketch := range sketches {
		switch item := &items[i]; {
		case item.failure != nil:
		case sketch.GetError() != "":
			item.failure = errors.New(sketch.GetError())
		case request.GetFormat().GetIsPdf() && sketch.GetPdf() == nil:
			item.failure = errors.New("the agent returned no PDF file; upgrade it")
		default:
			item.writtenPath, item.failure = writeSketchFile(*item, slices.Concat(sketch.GetPng(), sketch.GetSvg(), sketch.GetPdf()), isReserved)
			item.warning, item.isCorrected = sketch.GetWarning(), sketch.GetIsCorrected()
		}
	}
	return nil
}

// drawResult is one element of the output of `draw --json`.
type drawResult struct {
	Photo       string `json:"photo"`
	Sketch      string `json:"sketch,omitempty"`
	Error       string `json:"error,omitempty"`
	Warning     string `json:"warning,omitempty"`
	IsCorrected bool   `json:"is_corrected,omitempty"`
}

func (o *drawOptions) printResults(call agentCall, items []drawItem) (err error) {
	results, failureCount := make([]drawResult, len(items)), 0
	for i, item := range items {
		results[i] = drawResult{Photo: item.photoPath, Sketch: item.writtenPath, IsCorrected: item.isCorrected}
		if item.isCorrected && o.request.GetCorrection() == nil {
			call.printNotice("%s is drawn with its stored correction; --forget-correction removes that.", item.photoPath)
		}
		if item.failure == nil && item.writtenPath != item.sketchPath {
			call.printNotice("The sketch of %s is %s, because %s is not recorded as its sketch.", item.photoPath, item.writtenPath, item.sketchPath)
		}
		if item.failure != nil {
			failureCount++
			results[i].Sketch, results[i].Error = "", item.failure.Error()
			call.printNotice("skipped %s: %v", item.photoPath, item.failure)
		} else if item.warning != "" {
			results[i].Warning = item.warning
			call.printNotice("Warning: %s: %s. --crop and --mask correct the outline.", item.photoPath, item.warning)
		}
	}
	if call.printsJSON() {
		err = writeJSON(call.output, map[string]any{"output_directory": o.outputDirectory, "sketches": results})
	} else {
		_, err = fmt.Fprintf(call.output, "sketches written to %s: %d\n", o.outputDirectory, len(items)-failureCount)
	}
	if failureCount > 0 {
		return fmt.Errorf("%d of %d photos were not drawn", failureCount, len(items))
	}
	return err
}
