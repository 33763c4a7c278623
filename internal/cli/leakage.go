package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/lab/leakage"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func newLeakageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "leakage",
		Short: "Measure whether a logo in one sketch or photo can be recovered from a studio's uploads",
		Long: "Plants logos in a copy of the pairs in memory, trains in this process, and estimates the logos from\n" +
			"what would be uploaded. It contacts nothing and changes no file. docs/leakage.md explains the columns.",
		Example: "  sketchmix leakage --model sketch32-v3 --trials 8\n" +
			"  sketchmix leakage --model sketch128-v3 --data ~/pairs --pairs 200",
		Args: cobra.NoArgs,
	}
	options := leakage.Options{LogoCount: 4, MixCount: 2, SimulationCount: 64}
	flags := command.Flags()
	modelName := flags.String("model", gan.DefaultModelName, "`name` of a built-in model")
	dataDirectory := flags.String("data", "", "`directory` of a studio's pairs (default: procedural pairs, for the gray models)")
	photoSides := flags.StringArray("photo-side", nil, "`side` with the photos if --data has a pix2pix layout: A, B, left or right")
	trialCount := flags.Uint64("trials", 2, "`number` of random data sets, each with 4 logos in sketches and 4 in photos")
	flags.IntVar(&options.PairCount, "pairs", dataset.MinPairCount, "`number` of pairs in each data set")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		const maxProceduralPairCount = 20_000
		config, isBuiltIn := gan.GetConfig(*modelName)
		if !isBuiltIn {
			return fmt.Errorf("--model is %q, expected a built-in model such as %s", *modelName, gan.DefaultModelName)
		}
		var pairs *dataset.Pairs
		ctx, results := createParallelContext(command), leakage.Results{}
		channelCount := dataset.GetModelChannelCount(config.ImageSize)
		if *dataDirectory != "" {
			if pairs, err = pairfiles.LoadPairs(ctx, *dataDirectory, "", config.ImageSize, channelCount, *photoSides...); err != nil {
				return err
			}
		} else if channelCount > 1 {
			return fmt.Errorf("model %s takes color photos, so --data is required", *modelName)
		}
		for options.Seed = range *trialCount {
			if *dataDirectory == "" {
				studio := synthetic.TestBed{Photos: synthetic.VariedPhotos}.SampleMix(options.Seed).Studios[0]
				pairCount := min(max(options.PairCount, dataset.MinPairCount), maxProceduralPairCount)
				pairs = studio.RenderPairs(pairCount, config.ImageSize)
			}
			if err := leakage.Measure(ctx, config, pairs, options, results); err != nil {
				return err
			}
			newLogger(command).Info("measured data sets", "finished", options.Seed+1, "total", *trialCount)
		}
		return printLeakage(command, results)
	}
	return addOutcomeFlag(command)
}

func printLeakage(command *cobra.Command, results leakage.Results) error {
	var rows [][]any
	var records []map[string]any
	for _, medium := range []leakage.Medium{leakage.Sketch, leakage.Photo} {
		for _, source := range leakage.ListSources() {
			outcome, isMeasured := results[leakage.Case{Medium: medium, Source: source}]
			if !isMeasured {
				continue
			}
			record := map[string]any{
				"logo_in": medium, "observed": source, "recovered_count": outcome.RecoveredCount, "trial_count": outcome.TrialCount,
				"right_cell_share": outcome.ComputeRightShare(), "auc": outcome.RankSum / float64(outcome.TrialCount),
			}
			records = append(records, record)
			auc := fmt.Sprintf("%.2f", record["auc"])
			if source == leakage.RequesterGenerator || source == leakage.PrivateTeacher {
				auc, record["auc"] = "-", nil
			}
			rows = append(rows, []any{
				medium, source, fmt.Sprintf("%d of %d", outcome.RecoveredCount, outcome.TrialCount),
				fmt.Sprintf("%.0f%%", 100*outcome.ComputeRightShare()), auc,
			})
		}
	}
	if isJSONRequested(command) {
		return writeJSON(command.OutOrStdout(), records)
	}
	return writeTable(command.OutOrStdout(), "LOGO IN\tOBSERVED\tRECOVERED\tCELLS\tAUC", rows)
}
