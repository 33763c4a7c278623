package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/admin"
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
	command.MarkFlagsMutuallyExclusive("format", "json")
	return runWithAdminClient(command, 0, func(ctx context.Context, adminClient *admin.Client, _ []string) error {
		start, end, err := parseDateRange(*firstDate, *lastDate)
		if err != nil {
			return err
		}
		usages, err := adminClient.SumUsage(ctx, start, end, defaultAdminTimeout)
		if err != nil {
			return err
		}
		if isJSONRequested(command) {
			return writeJSON(command.OutOrStdout(), usages)
		}
		return writeUsage(command.OutOrStdout(), *format, usages)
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

func writeUsage(output io.Writer, format string, usages []admin.StudioUsage) error {
	if format != "table" {
		writeRecord, err := admin.NewUsageWriter(output, format)
		for i := 0; i < len(usages) && err == nil; i++ {
			err = writeRecord(usages[i])
		}
		return err
	}
	var rows [][]any
	for _, usage := range usages {
		rows = append(rows, []any{
			usage.Studio, usage.RequestedMixCount, usage.PartnerMixCount, usage.ContributionCount,
			humanize.Bytes(usage.AcceptedBytes), time.Duration(usage.ComputeMs) * time.Millisecond, usage.UnmeasuredMixCount,
		})
	}
	return writeTable(output, "STUDIO\tREQUESTS\tAS PARTNER\tCONTRIBUTIONS\tUPLOADED\tCPU TIME\tUNMEASURED MIXES", rows)
}
