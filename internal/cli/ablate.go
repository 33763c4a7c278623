package cli

import (
	"fmt"
	"io"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/lab/ablation"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

var photoVariations = map[string]synthetic.PhotoVariation{
	"plain": synthetic.PlainPhotos, "varied": synthetic.VariedPhotos, "cluttered": synthetic.ClutteredPhotos,
}

func newAblateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ablate",
		Short: "Compare variants of the training method on procedurally drawn styles",
		Long: "Runs the same mixes under each variant, in this process and through the real delta codec, and scores the sketches.\n" +
			"Errors are medians: 0 on the requested blend and 1 at the requester's own style. Differences are paired with the\n" +
			"default variant, with one standard error. A mix takes about 50 CPU-seconds for all variants at 16x16 pixels.",
		Example: "  sketchmix ablate --held-out --mixes 105 --sheet sheet.png\n  sketchmix ablate --variants zeroed-deltas --json",
		Args:    cobra.NoArgs,
	}
	var options ablation.Options
	flags := command.Flags()
	flags.StringVar(&options.ModelName, "model", gan.DefaultModelName, "`name` of a built-in model")
	flags.IntVar(&options.MixCount, "mixes", 28, "`number` of mixes")
	flags.Uint64Var(&options.FirstSeed, "first-seed", 0, "`seed` of the first mix")
	flags.IntVar(&options.WorkerCount, "workers", runtime.GOMAXPROCS(0), "`number` of mixes that run at once")
	flags.BoolVar(&options.Bed.IsHeldOut, "held-out", false, "use the style families on which nothing is tuned")
	flags.StringSliceVar(&options.VariantNames, "variants", nil,
		"`names` of the variants to compare with the default one (default: all): "+strings.Join(ablation.ListVariantNames()[1:], ", "))
	flags.BoolVar(&options.IsQuick, "quick", false, "train only a few steps, to try the other flags; the scores then mean nothing")
	cameras := flags.String("cameras", "varied", "`kind` of photos: plain, varied or cluttered")
	fashionDirectory := flags.String("fashion-mnist", "",
		"`directory` of Fashion-MNIST's *-ubyte.gz files, to use its photos and photo filters as styles")
	sheetPath := flags.String("sheet", "", "PNG `file` for the sketches of the first mixes")
	printsJSON := flags.Bool("json", false, "print the rows as JSON")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var isKnown bool
		if options.Bed.Photos, isKnown = photoVariations[*cameras]; !isKnown {
			return fmt.Errorf("--cameras is %q, expected plain, varied or cluttered", *cameras)
		}
		if *fashionDirectory != "" {
			if options.Bed.FashionMNIST, err = synthetic.LoadFashionMNIST(*fashionDirectory); err != nil {
				return err
			}
		}
		logger := newLogger(command)
		options.ReportProgress = func(finishedCount int) {
			if finishedCount%10 == 0 {
				logger.Info("scored mixes", "finished", finishedCount, "total", options.MixCount)
			}
		}
		report, err := ablation.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if *printsJSON {
			err = writeJSON(command.OutOrStdout(), report.Rows)
		} else {
			err = printAblationRows(command.OutOrStdout(), report.Rows)
		}
		if err != nil || *sheetPath == "" {
			return err
		}
		const columnCount = 15
		writtenPath, err := outputfile.WriteContactSheet(*sheetPath, report.Sheet, report.ImageSize, columnCount)
		printSheetNotice(command, *sheetPath, writtenPath)
		return err
	}
	return command
}

func printAblationRows(output io.Writer, rows []ablation.Row) error {
	formatError := func(summary ablation.ErrorSummary) string {
		return fmt.Sprintf("%.3f (%+.3f ± %.3f)", summary.Median, summary.Difference, summary.StandardError)
	}
	formatPercent := func(fraction float64) string { return fmt.Sprintf("%.0f%%", 100*fraction) }
	var cells [][]any
	for _, row := range rows {
		converged := formatPercent(row.ConvergedFraction)
		if row.UploadBytesPerMember == 0 { // The variant has no rounds.
			converged = "-"
		}
		cells = append(cells, []any{
			row.Variant, formatError(row.Regional), formatPercent(row.Regional.PassingFraction),
			formatError(row.Spectral), formatError(row.Style), formatError(row.Detail), formatError(row.Patch),
			formatPercent(row.Retrieval), fmt.Sprintf("%.3f", row.ShareError), formatPercent(row.BlendedFraction), converged,
			fmt.Sprintf("%.2f", row.CPUSeconds), fmt.Sprintf("%.0f", row.UploadBytesPerMember),
		})
	}
	const header = "VARIANT\tREGIONAL\t<0.5\tSPECTRAL\tSTYLE\tDETAIL\tPATCH" +
		"\tRETRIEVAL\tSHARE ERROR\tBLENDED\tCONVERGED\tCPU S\tBYTES"
	return writeTable(output, header, cells)
}
