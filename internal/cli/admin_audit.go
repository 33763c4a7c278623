package cli

import (
	"context"
	"io"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/studio/outputfile"
)

var auditSignature = regexp.MustCompile(`^(\{"(mix|number)":|\x{feff}?(mix,id,|number,time,))`)

func newAdminAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit",
		Short: "Export who requested each mix, and whose deltas are in each version",
		Example: `  sketchmix admin audit --home consortium/admin
  sketchmix admin audit --format csv --output audit.csv --home consortium/admin
  sketchmix admin audit --events --home consortium/admin`,
		Args: cobra.NoArgs,
	}
	format := command.Flags().String("format", "jsonl", "jsonl for one JSON line per mix, or csv for one row per delta")
	command.Flags().Bool("json", false, "print JSON lines, which is the default format")
	command.MarkFlagsMutuallyExclusive("format", "json")
	outputPath := command.Flags().String("output", "",
		"`file` to write, only if the export is complete (default: standard output)")
	afterNumber := command.Flags().Uint64("after", 0, "export only the mixes or events above this `number`")
	exportsEvents := command.Flags().Bool("events", false,
		"export the changes of studios, settings and models instead of the mixes")
	return runWithAdminClient(command, 0, func(ctx context.Context, adminClient *admin.Client, _ []string) error {
		writeRecords := func(output io.Writer) error {
			if *exportsEvents {
				writeEvent, err := admin.NewAuditEventWriter(output, *format)
				if err != nil {
					return err
				}
				return adminClient.VisitAuditEvents(ctx, *afterNumber, defaultAdminTimeout, writeEvent)
			}
			writeRecord, err := admin.NewAuditWriter(output, *format)
			if err != nil {
				return err
			}
			return adminClient.VisitAuditRecords(ctx, *afterNumber, defaultAdminTimeout, writeRecord)
		}
		if *outputPath == "" {
			return writeRecords(command.OutOrStdout())
		}
		if err := outputfile.CheckSignature(*outputPath, "an audit export", auditSignature); err != nil {
			return err
		}
		return atomicfile.WriteStream(*outputPath, writeRecords)
	})
}
