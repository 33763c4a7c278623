// Package ablation compares variants of the training method on the test bed. Every variant runs the same mixes with the
// same seeds in one process, so that their differences are paired.
package ablation

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

const (
	// MaxMixCount bounds Options.MixCount.
	MaxMixCount = 10_000
	// sheetMixCount is the number of leading mixes that a report's sheet shows.
	sheetMixCount = 7
)

// Options selects the mixes and the variants.
type Options struct {
	ModelName string
	Bed       synthetic.TestBed
	// The mixes have the seeds from FirstSeed to FirstSeed + MixCount - 1.
	FirstSeed uint64
	MixCount  int
	// VariantNames selects variants besides the default one. Empty selects all.
	VariantNames []string
	WorkerCount  int
	// IsQuick applies gan.Config.ShortenTraining.
	IsQuick bool
	// ReportProgress, if not nil, is called once after each mix, never concurrently.
	ReportProgress func(finishedCount int)
}

// Report is the result of Run.
type Report struct {
	// Rows has one entry per variant. The first is the default variant.
	Rows []Row
	// Sheet shows the photos, each member's real and learned style, and the blends of the first mixes.
	Sheet     []dataset.SheetRow
	ImageSize int
}

// Run trains and scores every selected variant on every mix.
func Run(ctx context.Context, options Options) (*Report, error) {
	config, isFound := gan.GetConfig(options.ModelName)
	if !isFound || dataset.GetModelChannelCount(config.ImageSize) > 1 {
		return nil, fmt.Errorf("model %q is not a built-in model of gray photos, such as %q", options.ModelName, gan.DefaultModelName)
	}
	if options.MixCount < 1 || options.MixCount > MaxMixCount || options.WorkerCount < 1 {
		return nil, fmt.Errorf("got %d mixes and %d workers, expected 1 to %d mixes and at least 1 worker",
			options.MixCount, options.WorkerCount, MaxMixCount)
	}
	if options.IsQuick {
		config.ShortenTraining()
	}
	selected, err := selectVariants(config, options.VariantNames)
	if err != nil {
		return nil, err
	}
	results, sheets := make([][]result, options.MixCount), make([][]dataset.SheetRow, sheetMixCount)
	var progressMutex sync.Mutex
	finishedCount := 0
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(options.WorkerCount)
	for index := 0; index < options.MixCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			seed := options.FirstSeed + uint64(index)
			mixResults, sheet, err := runTrial(ctx, config, options.Bed.SampleMix(seed), seed, selected)
			if err != nil {
				return fmt.Errorf("mix with seed %d: %w", seed, err)
			}
			if results[index] = mixResults; index < sheetMixCount {
				sheets[index] = sheet
			}
			progressMutex.Lock()
			defer progressMutex.Unlock()
			if finishedCount++; options.ReportProgress != nil {
				options.ReportProgress(finishedCount)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if finishedCount < options.MixCount {
		return nil, context.Cause(ctx)
	}
	report := &Report{Sheet: slices.Concat(sheets...), ImageSize: config.ImageSize}
	for index, variant := range selected {
		report.Rows = append(report.Rows, summarizeVariant(variant.name, results, index))
	}
	return report, nil
}
