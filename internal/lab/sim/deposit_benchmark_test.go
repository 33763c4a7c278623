package sim_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/lab/sim"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

var depositStudioCount = flag.Int("deposit-studios", 40, "studios of BenchmarkDepositState, each of which takes about 100 MB of memory")

const depositStyleCount = 15

// depositBenchmark is a consortium of real agents behind links of 1 Mbit/s, each of which shares depositStyleCount styles with all.
type depositBenchmark struct {
	*testing.B
	*consortium.Consortium
	directory string
}

// BenchmarkDepositState measures the nodes' state, a backup, a studio's join, and the new deposits after a recovery.
func BenchmarkDepositState(b *testing.B) {
	for b.Loop() {
		d := startDepositBenchmark(b)
		backupPath, studioCount := filepath.Join(d.directory, "backup"), len(d.Studios)
		startTime := time.Now()
		require.NoError(b, d.Admin.WriteBackup(b.Context(), backupPath))
		b.ReportMetric(time.Since(startTime).Seconds(), "backup-s")
		backup, err := os.Stat(backupPath)
		require.NoError(b, err)
		b.ReportMetric(float64(backup.Size())/1e6, "backup-MB")
		b.ReportMetric(float64(d.Nodes[0].MeasureDiskBytes())/1e6, "node-disk-MB")
		d.measureStep("join", func() {
			invitation, err := d.Admin.Invite(b.Context(), "newcomer", time.Hour)
			require.NoError(b, err)
			d.runCommand("studio", "join", invitation.Token, "--share-with", "none", "--data", filepath.Join(d.directory, "data", "source"),
				"--home", filepath.Join(d.directory, "newcomer"))
			d.waitForDeposits(studioCount, time.Time{})
		})
		for _, node := range d.Nodes[1:] {
			require.NoError(b, node.StartFault(b.Context(), &scenario.Fault{Action: scenario.ActionKill}, ""))
		}
		time.Sleep(10 * time.Second) // The survivor must have lost its quorum.
		d.measureStep("recovery", func() {
			startTime := time.Now()
			d.runCommand("cluster", "recover", "--yes", "--home", filepath.Join(d.directory, "cluster", admin.AdminHomeName))
			d.waitForDeposits(studioCount, startTime)
		})
		d.Stop()
		b.ReportMetric(float64(d.Nodes[0].GetUsage().PeakRSSBytes)/1e6, "node-memory-MB")
		b.ReportMetric(d.Nodes[0].GetUsage().CPUTime.Seconds(), "node-cpu-s")
	}
}

// startDepositBenchmark gives all studios the same pairs, so that they are trained once.
func startDepositBenchmark(b *testing.B) depositBenchmark {
	d, load := depositBenchmark{B: b, directory: b.TempDir()}, &scenario.Scenario{CoordinatorNodes: 3}
	dataDirectory, styles := filepath.Join(d.directory, "data"), []string{pairfiles.DefaultStyle}
	pairs := synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount, sim.ImageSize)
	require.NoError(b, dataset.WritePairs(filepath.Join(dataDirectory, "source"), pairs))
	for index := 1; index < depositStyleCount; index++ {
		styles = append(styles, fmt.Sprint("style-", index))
		pairs = synthetic.NewStudio(1, index).RenderPairs(dataset.MinPairCount, sim.ImageSize)
		require.NoError(b, dataset.WritePairs(filepath.Join(dataDirectory, "source", dataset.StylesDirectory, styles[index]), pairs))
	}
	for index := range *depositStudioCount {
		id := fmt.Sprint("studio-", index)
		require.NoError(b, os.Symlink("source", filepath.Join(dataDirectory, id)))
		load.Studios = append(load.Studios, scenario.Studio{
			ID: id, ComputeSlots: 1, ComputeSlowdown: 1, UplinkKbps: 1000, DownlinkKbps: 8000, RoundTripMs: 40,
		})
		for _, style := range styles[1:] { // The setup shares each style that a mix names. No mix is requested.
			load.Mixes = append(load.Mixes, scenario.Mix{Weights: map[string]float64{id + "/" + style: 1}})
		}
	}
	var err error
	d.Consortium, err = consortium.Start(b.Context(), consortium.Config{
		Scenario: load, Executable: executable, StateDirectory: d.directory, LogDirectory: filepath.Join(d.directory, "logs"),
		DataDirectory: dataDirectory, TrainingCacheDirectory: filepath.Join(d.directory, "cache"), OnFailure: func(err error) { b.Error(err) },
	})
	require.NoError(b, err)
	b.Cleanup(d.Stop)
	return d
}

func (d depositBenchmark) runCommand(arguments ...string) {
	output, err := exec.CommandContext(d.Context(), executable, arguments...).CombinedOutput()
	require.NoError(d, err, string(output))
}

// measureStep reports the duration of step, and the bytes that the mean studio sends and receives in it, heartbeats included.
func (d depositBenchmark) measureStep(name string, step func()) {
	countKilobytes := func() (sent, received float64) {
		for _, studio := range d.Studios {
			sent, received = sent+float64(studio.Host.Uplink.GetByteCount()), received+float64(studio.Host.Downlink.GetByteCount())
		}
		return sent / 1e3 / float64(len(d.Studios)), received / 1e3 / float64(len(d.Studios))
	}
	startTime := time.Now()
	sentBefore, receivedBefore := countKilobytes()
	step()
	sent, received := countKilobytes()
	d.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	d.ReportMetric(sent-sentBefore, name+"-up-KB")
	d.ReportMetric(received-receivedBefore, name+"-down-KB")
}

// waitForDeposits returns once every style has a deposit with keyCount keys that was stored after earliestTime.
func (d depositBenchmark) waitForDeposits(keyCount int, earliestTime time.Time) {
	isOutdated := func(deposit *apiv1.StyleDeposit) bool {
		return int(deposit.GetKeyCount()) < keyCount || deposit.GetUnixMs() < earliestTime.UnixMilli()
	}
	for _, studio := range d.Studios {
		require.NoError(d, clock.RetryUntilSuccess(d.Context(), consortium.RetryInterval, func() error {
			status, _ := studio.RefreshStatus(d.Context())
			if len(status.GetDeposits()) < depositStyleCount || slices.ContainsFunc(status.GetDeposits(), isOutdated) {
				return errors.New("a deposit or a key is missing")
			}
			return nil
		}))
	}
}
