package cli

import (
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

const (
	// previewColumnCount and previewRowCount, which counts rows of pairs, fill one screen.
	previewColumnCount, previewRowCount = 16, 6
	previewFilePattern                  = "sketchmix-preview-*.png"
)

// buildPreviewRows shows evenly spaced pairs.
func buildPreviewRows(label string, pairs *dataset.Pairs, rowCount int) (rows []dataset.SheetRow) {
	indexes := make([]int, min(rowCount*previewColumnCount, pairs.GetCount()))
	for position := range indexes {
		indexes[position] = position * pairs.GetCount() / len(indexes)
	}
	for rowIndexes := range slices.Chunk(indexes, previewColumnCount) {
		rows = append(rows, dataset.NewPairRows(label, pairs.SelectPairs(rowIndexes))...)
	}
	return rows
}

// writeDatasetPreview writes to path, or to a temporary file if path is empty, and returns the path.
func writeDatasetPreview(path string, rows []dataset.SheetRow) (string, error) {
	if path == "" {
		file, err := os.CreateTemp("", previewFilePattern)
		if err != nil {
			return "", err
		}
		path = file.Name()
		if err := file.Close(); err != nil {
			return "", err
		}
	}
	return outputfile.WriteContactSheet(path, rows, 1, previewColumnCount)
}

func printSheetNotice(command *cobra.Command, requestedPath, writtenPath string) {
	if requestedPath != "" && writtenPath != "" && writtenPath != requestedPath {
		command.PrintErrf("The sheet is %q, because %q exists and is not an earlier sheet.\n", writtenPath, requestedPath)
	}
}
