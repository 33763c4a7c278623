package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/gan/groups"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// datasetReport is the JSON output of `dataset check`. Its counts and lists cover all styles.
type datasetReport struct {
	PairCount           int                 `json:"pair_count"`
	DistinctSketchCount int                 `json:"distinct_sketch_count"`
	IsUsable            bool                `json:"usable"`
	Problems            []pairfiles.Problem `json:"problems"`
	Warnings            []pairfiles.Problem `json:"warnings"`
	Styles              []styleReport       `json:"styles"`
	PreviewPath         string              `json:"preview,omitempty"`
}

type styleReport struct {
	Name                string `json:"name"`
	PairCount           int    `json:"pair_count"`
	DistinctSketchCount int    `json:"distinct_sketch_count"`
	ImageSize           int    `json:"image_size"`
	IsUsable            bool   `json:"usable"`
	// Groups has two or more elements if the sketches form clearly different groups.
	Groups []groupReport `json:"groups,omitempty"`
}

type groupReport struct {
	// PairCount is estimated from a sample.
	PairCount int `json:"pair_count"`
	// SamplePaths are the photos of the most typical pairs.
	SamplePaths []string `json:"samples"`
}

type datasetCheckOptions struct {
	size        int
	previewPath string
	printsJSON  bool
	sides       *apiv1.UpdateSidesRequest
}

func newDatasetCheckCommand() *cobra.Command {
	options := datasetCheckOptions{sides: &apiv1.UpdateSidesRequest{}}
	command := &cobra.Command{
		Use:   "check DIR",
		Short: "Read a data set as the agent would, name each unusable file and write a preview sheet",
		Long: fmt.Sprintf("Reads every style in DIR as the agent would and changes nothing.\n"+
			"Exits with status 0 if the usable pairs of a style hold at least %d distinct sketches.", dataset.MinPairCount),
		Example: "  sketchmix dataset check ~/pairs\n  sketchmix dataset check ~/pairs --size 32 --preview preview.png --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, checkErr := checkDataset(command.Context(), arguments[0], options)
			printSheetNotice(command, options.previewPath, report.PreviewPath)
			if options.printsJSON {
				return errors.Join(checkErr, writeJSON(command.OutOrStdout(), report))
			}
			return errors.Join(checkErr, printDatasetReport(command.OutOrStdout(), report))
		},
	}
	command.Flags().IntVar(&options.size, "size", 0, "image size of the model in pixels (default: the one that suits each style)")
	command.Flags().StringVar(&options.previewPath, "preview", "",
		"PNG `file` for the preview sheet (default: a new temporary file)")
	command.Flags().BoolVar(&options.printsJSON, "json", false, "print the report as JSON")
	addSidesFlags(command, options.sides)
	return command
}

// checkDataset returns a printable report together with any error.
func checkDataset(ctx context.Context, directory string, options datasetCheckOptions) (datasetReport, error) {
	report := datasetReport{Problems: []pairfiles.Problem{}, Warnings: []pairfiles.Problem{}, Styles: []styleReport{}}
	listing, err := pairfiles.Scan(ctx, directory)
	if err != nil {
		report.Problems = append(report.Problems, pairfiles.Problem{Path: ".", Reason: err.Error()})
		return report, fmt.Errorf("data set %q is not usable", directory)
	}
	if err := declareSides(listing, directory, options.sides); err != nil {
		return report, err
	}
	previewPath := cmp.Or(options.previewPath, filepath.Join(os.TempDir(), previewFilePattern))
	if listing.ContainsPath(filepath.Dir(previewPath)) || listing.ContainsPath(previewPath) {
		return report, errors.New("the preview would be written among the data set's photos or sketches; " +
			"give --preview a path outside them")
	}
	report.Problems = append(report.Problems, listing.Problems...)
	var rows []dataset.SheetRow
	maxDistinctCount := 0
	for _, style := range listing.Styles {
		styleRows, err := report.addStyle(ctx, style, options.size, max(1, previewRowCount/len(listing.Styles)))
		if err != nil {
			return report, err
		}
		rows = append(rows, styleRows...)
		maxDistinctCount = max(maxDistinctCount, report.Styles[len(report.Styles)-1].DistinctSketchCount)
	}
	if len(rows) > 0 {
		if report.PreviewPath, err = writeDatasetPreview(options.previewPath, rows); err != nil {
			return report, fmt.Errorf("write the preview (choose another path with --preview): %w", err)
		}
	}
	if !report.IsUsable {
		return report, fmt.Errorf("data set %q has %d distinct sketches in the usable pairs of its largest style, and an agent "+
			"needs %d; add pairs or fix the listed files", directory, maxDistinctCount, dataset.MinPairCount)
	}
	return report, nil
}

// declareSides applies the flags of addSidesFlags to the listing of directory.
func declareSides(listing *pairfiles.Listing, directory string, request *apiv1.UpdateSidesRequest) error {
	sides, err := listing.ResolveSides(request.GetPhotoSides(), pairfiles.MakePathsRelative(directory, request.GetReleasedPaths()))
	listing.DeclareSides(sides)
	return err
}

// addStyle imports a style at size, or at its own size if that is 0, and returns its rows of the preview.
func (r *datasetReport) addStyle(ctx context.Context, style *pairfiles.Style, size, rowCount int) ([]dataset.SheetRow, error) {
	if size == 0 {
		size = styles.SelectModelBySize(gan.ListModels(), style).ImageSize
	}
	cache, err := style.NewSampleCache(ctx, groups.ShownPairCount)
	if err != nil {
		return nil, err
	}
	options := pairfiles.LoadOptions{Size: size, ChannelCount: dataset.GetModelChannelCount(size), Cache: cache}
	index, err := style.Import(ctx, options)
	if err != nil {
		return nil, err
	}
	sample, entries, err := style.ReadPairs(ctx, index.SelectEntries(groups.ShownPairCount), options)
	if err != nil {
		return nil, err
	}
	checked := styleReport{
		Name: style.Name, PairCount: len(index.Entries), DistinctSketchCount: index.DistinctSketchCount,
		ImageSize: size, IsUsable: index.DistinctSketchCount >= dataset.MinPairCount,
	}
	rows := append(style.PreviewUndeclaredSides(ctx, size, previewColumnCount), buildPreviewRows(style.Name, sample, rowCount)...)
	for groupIndex, members := range groups.FindGroups(sample) {
		group := groupReport{PairCount: groups.EstimatePairCount(len(members), len(entries), checked.PairCount)}
		typical := members[:min(len(members), previewColumnCount)]
		for _, member := range typical {
			group.SamplePaths = append(group.SamplePaths, entries[member].Path)
		}
		checked.Groups = append(checked.Groups, group)
		rows = append(rows, dataset.NewPairRows(fmt.Sprint(style.Name, " group ", groupIndex+1), sample.SelectPairs(typical))[1])
	}
	r.PairCount, r.DistinctSketchCount = r.PairCount+checked.PairCount, r.DistinctSketchCount+checked.DistinctSketchCount
	r.Problems, r.Warnings = append(r.Problems, index.Problems...), append(r.Warnings, index.Warnings...)
	r.Styles, r.IsUsable = append(r.Styles, checked), r.IsUsable || checked.IsUsable
	return rows, nil
}

func formatGroup(index, pairCount int, samplePath string) string {
	return fmt.Sprintf("  group %d: about %d pairs, such as %q", index+1, pairCount, samplePath)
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
	for _, style := range report.Styles {
		fmt.Fprintf(&text, "style %s: %d pairs at %d pixels", cmp.Or(style.Name, "(default)"), style.PairCount, style.ImageSize)
		if !style.IsUsable {
			fmt.Fprintf(&text, "; not usable, because it has fewer than %d distinct sketches", dataset.MinPairCount)
		}
		if len(style.Groups) > 0 {
			fmt.Fprintf(&text, "; its sketches form %d clearly different groups, and only the first is learned until "+
				"`sketchmix studio style split` makes each a style", len(style.Groups))
		}
		for index, group := range style.Groups {
			text.WriteString("\n" + formatGroup(index, group.PairCount, group.SamplePaths[0]))
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "pairs: %d, distinct sketches: %d, problems: %d, warnings: %d\n",
		report.PairCount, report.DistinctSketchCount, len(report.Problems), len(report.Warnings))
	if report.PreviewPath != "" {
		fmt.Fprintf(&text, "preview: %s\n", report.PreviewPath)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
