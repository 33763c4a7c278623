package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

// setting binds a flag to a field of apiv1.Settings.
type setting struct {
	flag, usage string
	isDuration  bool
	getField    func(*apiv1.Settings) *uint64
}

var consortiumSettings = []setting{
	{"offline-timeout", "time without a message after which a studio is offline", true,
		func(s *apiv1.Settings) *uint64 { return &s.OfflineTimeoutMs }},
	{"absence-timeout", "time for which a mix waits for an absent member before it drops that member", true,
		func(s *apiv1.Settings) *uint64 { return &s.AbsenceTimeoutMs }},
	{"max-round-duration", "longest that a round waits for a busy member that its quorum needs", true,
		func(s *apiv1.Settings) *uint64 { return &s.MaxRoundDurationMs }},
	{"weight-retention", "how long an ended mix keeps its weights, at most --receipt-retention", true,
		func(s *apiv1.Settings) *uint64 { return &s.WeightRetentionMs }},
	{"receipt-retention", "how long an ended mix stays in the audit trail", true,
		func(s *apiv1.Settings) *uint64 { return &s.ReceiptRetentionMs }},
	{"max-concurrent-mixes", "running mixes per requester; further mixes are queued", false,
		func(s *apiv1.Settings) *uint64 { return &s.MaxConcurrentMixCount }},
	{"max-queued-mixes", "queued mixes per requester; further requests are refused", false,
		func(s *apiv1.Settings) *uint64 { return &s.MaxQueuedMixCount }},
}

func newAdminSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the consortium's limits and timeouts",
		Example: `  sketchmix admin settings --home consortium/admin
  sketchmix admin settings --max-concurrent-mixes 20 --weight-retention 30d --home consortium/admin`,
		Args: cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	update, durations := &apiv1.Settings{}, make([]dayDuration, len(consortiumSettings))
	for i, entry := range consortiumSettings {
		if entry.isDuration {
			command.Flags().Var(&durations[i], entry.flag, entry.usage)
		} else {
			command.Flags().Uint64Var(entry.getField(update), entry.flag, 0, entry.usage)
		}
	}
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, _ []string) error {
			for i, entry := range consortiumSettings {
				if entry.isDuration {
					*entry.getField(update) = uint64(time.Duration(durations[i]).Milliseconds())
				} else if command.Flags().Changed(entry.flag) && *entry.getField(update) == 0 {
					return fmt.Errorf("--%s is 0, expected at least 1", entry.flag)
				}
			}
			settings, err := adminClient.UpdateSettings(ctx, update)
			if err != nil {
				return err
			}
			if *isJSON {
				return writeJSON(command.OutOrStdout(), settings)
			}
			var rows [][]any
			for _, entry := range consortiumSettings {
				var value any = *entry.getField(settings)
				if entry.isDuration {
					value = dayDuration(time.Duration(*entry.getField(settings)) * time.Millisecond)
				}
				rows = append(rows, []any{entry.flag, value, entry.usage})
			}
			return writeTable(command.OutOrStdout(), "SETTING\tVALUE\tMEANING", rows)
		})
}
