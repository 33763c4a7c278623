package cli

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/hugepages"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/lab/bench"
)

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a running cluster with synthetic studios, and check every version",
		Long: `Enroll synthetic studios, keep their mixes uploading, and report throughput, latency and the nodes' CPU and memory.
The exit code is 1 if a version or a receipt is wrong. Several machines can run it against one cluster at once.

Use a cluster without real studios. A run removes its studios, but their records, a model and the ended mixes remain,
with weights for --weight-retention (see "sketchmix admin settings").`,
		Example: `  sketchmix bench --delta-bytes 16000 --home trial/admin
  sketchmix bench --studios 1000 --workstations 15 --mixes 7500 --delta-bytes 390000 --rate 320 --home trial/admin`,
		Args: cobra.NoArgs,
	}
	var config bench.Config
	flags := command.Flags()
	flags.IntVar(&config.StudioCount, "studios", 40, "number of studios")
	flags.IntVar(&config.WorkstationCount, "workstations", 1, "connections per studio")
	flags.IntVar(&config.MixCount, "mixes", 300, "concurrent mixes; a new one replaces each that completes")
	flags.IntVar(&config.DeltaBytes, "delta-bytes", 1000, "size of a delta")
	flags.Uint32Var(&config.RoundCount, "rounds", 16, "averaged rounds of each mix, before its sealed heads")
	flags.Float64Var(&config.UploadsPerSecond, "rate", 0, "uploads per second, in an open loop; 0 saturates the cluster")
	flags.IntVar(&config.InflightCount, "inflight", 600, "uploads in progress at saturation")
	flags.DurationVar(&config.Warmup, "warmup", 5*time.Second, "time under load before the measurement")
	flags.DurationVar(&config.Duration, "duration", 30*time.Second, "time of the measurement")
	flags.StringVar(&config.FloodKind, "flood", "", "`kind` of request that a further studio repeats without pause in the second half: "+
		strings.Join(bench.FloodKinds, ", "))
	flags.BoolVar(&config.AllowRealStudios, "allow-real-studios", false, "run although the cluster has real studios")
	isJSON := flags.Bool("json", false, "print JSON, with figures for each second")
	return runWithAdminClient(command, 0, func(ctx context.Context, adminClient *admin.Client, _ []string) (err error) {
		config.Admin, config.Logger = adminClient, newLogger(command)
		if config.Dial, err = getDialer(command); err != nil {
			return err
		}
		debug.SetGCPercent(300) // A collection delays the clients, which counts as latency.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go hugepages.AdviseHeap(ctx)
		report, err := bench.Run(ctx, config)
		if err != nil {
			return err
		}
		if *isJSON {
			return writeJSON(command.OutOrStdout(), report)
		}
		return writeBenchReport(command.OutOrStdout(), report)
	})
}

func writeBenchReport(output io.Writer, report *bench.Report) error {
	checks := report.Checks
	rows := [][]any{
		{"throughput", fmt.Sprintf("%.0f uploads/s, %.1f MB/s", report.UploadsPerSecond, report.MegabytesPerSecond)},
		{
			"acknowledgement",
			fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms", report.Latency.P50Ms, report.Latency.P99Ms, report.Latency.MaxMs),
		},
		{"interruptions", fmt.Sprintf("longest gap %.0f ms, %d dials, %d refused rounds, %d late uploads",
			report.LongestGapMs, report.DialCount, checks.RefusedRoundCount, checks.LateUploadCount)},
		{"verified", fmt.Sprintf("%d acknowledged deltas, %d versions (%d recomputed), %d completed mixes",
			checks.AcknowledgedCount, checks.VersionCount, checks.RecomputedCount, checks.CompletedMixCount)},
		{"node CPU", fmt.Sprintf("%.0f µs per upload", report.CPUMicrosecondsPerUpload)},
	}
	if flood := report.Flood; flood != nil {
		rows = append(rows, []any{"flood", fmt.Sprintf("%d requests served, %d refused; the others' p50 was %.1f ms before and %.1f ms during it",
			flood.ServedCount, flood.RefusedCount, flood.Before.P50Ms, flood.During.P50Ms)})
	}
	for _, node := range report.Nodes {
		rows = append(rows, []any{
			node.Name, fmt.Sprintf("%.2f cores, %.0f MiB resident, %d sessions", node.CoreCount, node.ResidentMiB, node.SessionCount),
		})
	}
	return writeTable(output, "MEASURE\tRESULT", rows)
}
