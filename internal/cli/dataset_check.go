package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// datasetReport is the JSON output of `dataset check`.
type datasetReport struct {
	PairCount           int               `json:"pair_count"`
	DistinctSketchCount int               `json:"distinct_sketch_count"`
	IsUsable            bool              `json:"usable"`
	Problems            []dataset.Problem `json:"problems"`
	Warnings            []dataset.Problem `json:"warnings"`
	PreviewPath         string            `json:"preview,omitempty"`
}

type datasetCheckOptions struct {
	size        int
	previewPath string
	printsJSON  bool
}

func newDatasetCheckCommand() *cobra.Command {
	var options datasetCheckOptions
	command := &cobra.Command{
		Use:   "check DIR",
		Short: "Read a data set as the agent would, name each unusable file and write a preview sheet",
		Long: fmt.Sprintf("Reads DIR/photos and DIR/sketches as the agent would and changes nothing in them.\n"+
			"Exits with status 0 if the usable pairs hold at least %d distinct sketches.", dataset.MinPairCount),
		Example: "  sketchmix dataset check ~/pairs\n  sketchmix dataset check ~/pairs --size 64 --preview preview.png --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, checkErr := checkDataset(command, arguments[0], options)
			if options.printsJSON {
				return errors.Join(checkErr, writeJSON(command.OutOrStdout(), report))
			}
			return errors.Join(checkErr, printDatasetReport(command.OutOrStdout(), report))
		},
	}
	command.Flags().IntVar(&options.size, "size", 16, "image size of the model in pixels")
	command.Flags().StringVar(&options.previewPath, "preview", "", "PNG file for the preview sheet (default: a new temporary file)")
	command.Flags().BoolVar(&options.printsJSON, "json", false, "print the report as JSON")
	return command
}

// checkDataset returns a printable report together with any error.
func checkDataset(command *cobra.Command, directory string, options datasetCheckOptions) (datasetReport, error) {
	report := datasetReport{Problems: []dataset.Problem{}, Warnings: []dataset.Problem{}}
	listing, err := dataset.Scan(command.Context(), directory)
	if err != nil {
		report.Problems = append(report.Problems, dataset.Problem{Path: ".", Reason: err.Error()})
		return report, fmt.Errorf("data set %q is not usable", directory)
	}
	previewDirectory := os.TempDir()
	if options.previewPath != "" {
		previewDirectory = filepath.Dir(options.previewPath)
	}
	if listing.ContainsPath(previewDirectory) || (options.previewPath != "" && listing.ContainsPath(options.previewPath)) {
		return report, errors.New("the preview would be written among the data set's photos or sketches; give --preview a path outside them")
	}
	contents, err := listing.Load(command.Context(), options.size, "")
	if err != nil {
		return report, err
	}
	report.PairCount, report.DistinctSketchCount = contents.Pairs.GetCount(), contents.Pairs.CountDistinctSketches()
	report.Problems, report.Warnings = append(report.Problems, contents.Problems...), append(report.Warnings, contents.Warnings...)
	report.IsUsable = report.DistinctSketchCount >= dataset.MinPairCount
	if report.PairCount > 0 {
		if report.PreviewPath, err = writeDatasetPreview(options.previewPath, contents.Pairs); err != nil {
			return report, fmt.Errorf("write the preview (choose another path with --preview): %w", err)
		}
	}
	if !report.IsUsable {
		return report, fmt.Errorf("data set %q has %d distinct sketches in usable pairs and an agent needs %d; add pairs or fix the listed files",
			directory, report.DistinctSketchCount, dataset.MinPairCount)
	}
	return report, nil
}

// writeDatasetPreview writes evenly spaced pairs to path, or to a temporary file if path is empty, and returns the path.
func writeDatasetPreview(path string, pairs *dataset.Pairs) (string, error) {
	const columnCount, maxPairCount = 16, 96
	shownCount := min(maxPairCount, pairs.GetCount())
	var rows []dataset.SheetRow
	for first := 0; first < shownCount; first += columnCount {
		var photos, sketches []uint8
		for position := first; position < min(first+columnCount, shownCount); position++ {
			index := position * pairs.GetCount() / shownCount
			photos, sketches = append(photos, pairs.GetPhoto(index)...), append(sketches, pairs.GetSketch(index)...)
		}
		rows = append(rows, dataset.NewPhotoRow("photos", photos), dataset.NewSketchRow("sketches", sketches))
	}
	var sheet bytes.Buffer
	if err := dataset.WriteContactSheet(&sheet, rows, pairs.Size, columnCount); err != nil {
		return "", err
	}
	if path == "" {
		file, err := os.CreateTemp("", "sketchmix-preview-*.png")
		if err != nil {
			return "", err
		}
		path = file.Name()
		if err := file.Close(); err != nil {
			return "", err
		}
	}
	if err := os.WriteFile(path, sheet.Bytes(), 0o600); err != nil {
		return "", err
	}
	return path, nil
}

// printDatasetReport quotes file names, which can contain terminal control characters.
func printDatasetReport(output io.Writer, report datasetReport) error {
	var text strings.Builder
	for _, problem := range report.Problems {
		fmt.Fprintf(&text, "skipped %q: %s\n", problem.Path, problem.Reason)
	}
	for _, warning := range report.Warnings {
		fmt.Fprintf(&text, "warning %q: %s\n", warning.Path, warning.Reason)
	}
	fmt.Fprintf(&text, "pairs: %d, distinct sketches: %d, problems: %d, warnings: %d\n",
		report.PairCount, report.DistinctSketchCount, len(report.Problems), len(report.Warnings))
	if report.PreviewPath != "" {
		fmt.Fprintf(&text, "preview: %s\n", report.PreviewPath)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
