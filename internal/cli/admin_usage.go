package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func newAdminUsageCommand() *cobra.Command {
	command := addOutcomeFlag(&cobra.Command{
		Use:     "usage",
		Short:   "Report each studio's requests, contributions, bytes and compute for a range of dates",
		Example: "  sketchmix admin usage --from 2027-01-01 --to 2027-03-31 --home consortium/admin",
		Args:    cobra.NoArgs,
	})
	firstDate := command.Flags().String("from", "", "count the mixes requested on or after this UTC `date`, as YYYY-MM-DD")
	lastDate := command.Flags().String("to", "", "count the mixes requested on or before this UTC `date`")
	format := command.Flags().String("format", "table", "table, csv or jsonl")
	isByStyle := command.Flags().Bool("by-style", false,
		"report each partner's mixes, sketches and exports of each style instead, by the date on which they were made")
	command.MarkFlagsMutuallyExclusive("format", "json")
	return runWithAdminClient(command, 0, func(ctx context.Context, adminClient *admin.Client, _ []string) error {
		start, end, err := parseDateRange(*firstDate, *lastDate)
		if err != nil {
			return err
		}
		if *isByStyle {
			usages, err := adminClient.SumStyleUsage(ctx, start, end, defaultAdminTimeout)
			if err != nil {
				return err
			}
			return printUsage(command, *format, usages, admin.NewStyleUsageWriter, writeStyleUsageTable)
		}
		usages, err := adminClient.SumUsage(ctx, start, end, defaultAdminTimeout)
		if err != nil {
			return err
		}
		return printUsage(command, *format, usages, admin.NewUsageWriter, writeUsageTable)
	})
}

// parseDateRange returns the half-open interval that includes both dates. An empty date gives a zero time.
func parseDateRange(firstDate, lastDate string) (start, end time.Time, err error) {
	parseDate := func(flag, date string, offsetDays int) time.Time {
		if date == "" {
			return time.Time{}
		}
		parsed, parseErr := time.Parse(time.DateOnly, date)
		if parseErr != nil {
			err = errors.Join(err, fmt.Errorf("%s is %q, expected a date such as 2027-01-31", flag, date))
		}
		return parsed.AddDate(0, 0, offsetDays)
	}
	start, end = parseDate("--from", firstDate, 0), parseDate("--to", lastDate, 1)
	if err == nil && lastDate != "" && !start.Before(end) {
		err = fmt.Errorf("--from %s is later than --to %s", firstDate, lastDate)
	}
	return start, end, err
}

func printUsage[Usage any](
	command *cobra.Command, format string, usages []Usage,
	newWriter func(io.Writer, string) (func(Usage) error, error), writeAsTable func(io.Writer, []Usage) error,
) error {
	if isJSONRequested(command) {
		return writeJSON(command.OutOrStdout(), usages)
	} else if format == "table" {
		return writeAsTable(command.OutOrStdout(), usages)
	}
	writeRecord, err := newWriter(command.OutOrStdout(), format)
	for i := 0; i < len(usages) && err == nil; i++ {
		err = writeRecord(usages[i])
	}
	return err
}

func writeStyleUsageTable(output io.Writer, usages []admin.StyleUsage) error {
	var rows [][]any
	for _, usage := range usages {
		label := apiv1.FormatLabel(&apiv1.Share{Studio: usage.Studio, Style: usage.Style})
		rows = append(rows, []any{label, usage.Partner, usage.MixCount, fmt.Sprintf("%.2f", usage.SketchCount), usage.ExportCount})
	}
	return writeTable(output, "STYLE\tPARTNER\tMIXES\tSKETCHES BY SHARE\tEXPORTS", rows)
}

func writeUsageTable(output io.Writer, usages []admin.StudioUsage) error {
	var rows [][]any
	for _, usage := range usages {
		rows = append(rows, []any{
			usage.Studio, usage.RequestedMixCount, usage.PartnerMixCount, usage.ContributionCount,
			humanize.Bytes(usage.AcceptedBytes), time.Duration(usage.ComputeMs) * time.Millisecond, usage.UnmeasuredMixCount,
		})
	}
	return writeTable(output, "STUDIO\tREQUESTS\tAS PARTNER\tCONTRIBUTIONS\tUPLOADED\tCPU TIME\tUNMEASURED MIXES", rows)
}
