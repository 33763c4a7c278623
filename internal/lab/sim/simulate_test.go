package sim_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/sim"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

// executable is the binary that TestMain builds. It has no race detector, under which training takes minutes.
var executable string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "sketchmix-test-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	executable = filepath.Join(directory, "sketchmix.exe")
	if output, err := exec.Command("go", "build", "-o", executable, "../../../cmd/sketchmix").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

var studioIDs = []string{"Atelier É", "studio-01", "c"}

// runSimulation runs two equal mixes of three studios in directory, with relative paths and an existing output
// directory. It returns the report, the command's output and its error.
func runSimulation(t *testing.T, directory, faults string, flags ...string) (*sim.Report, string, error) {
	const link = `"workstations": 2, "compute_slots": 2, "uplink_kbps": 1000, "downlink_kbps": 4000, "rtt_ms": 40`
	const mix = `{"at_s": 0, "requester": "Atelier É", "weights": {"Atelier É": 0.5, "studio-01": 0.3, "c": 0.2}}`
	content := fmt.Sprintf(`{"coordinator_nodes": 3, "mixes": [%[1]s, %[1]s], "faults": [%[2]s],
		"studios": [{"id": "Atelier É", %[3]s}, {"id": "studio-01", %[3]s}, {"id": "c", %[3]s}]}`, mix, faults, link)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scenario.json"), []byte(content), 0o600))
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "results"), 0o700))
	command := exec.CommandContext(t.Context(), executable,
		append([]string{"simulate", "scenario.json", "--output", "results", "--timeout", "5m"}, flags...)...)
	command.Dir = directory
	output, runErr := command.CombinedOutput()
	stateDirectories, err := filepath.Glob(filepath.Join(directory, "results", "state-*"))
	require.NoError(t, err)
	require.Empty(t, stateDirectories)
	encoded, err := os.ReadFile(filepath.Join(directory, "results", sim.ReportName))
	if os.IsNotExist(err) {
		return nil, string(output), runErr
	}
	var report sim.Report
	require.NoError(t, json.Unmarshal(encoded, &report))
	return &report, string(output), runErr
}

func writeDataSets(t *testing.T, directory string, pairCount int) {
	for i, id := range studioIDs {
		require.NoError(t,
			dataset.WritePairs(filepath.Join(directory, "data", id), synthetic.NewStudio(1, i).RenderPairs(pairCount, sim.ImageSize)))
	}
}

func TestLiveRoundsCompleteAfterLeaderKill(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeDataSets(t, directory, 2*dataset.MinPairCount)
	require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(2, 0).RenderPairs(2, sim.ImageSize)))
	report, output, err := runSimulation(t, directory,
		`{"at_s": 0, "after_rounds": 4, "action": "kill", "target": "coordinator:leader", "duration_s": 1},
		 {"at_s": 3600, "action": "kill", "target": "c"}`, "--data", "data", "--photos", "photos", "--model", "sketch16-v2")
	require.NoError(t, err, output)

	require.Len(t, report.Mixes, 2)
	for i, mix := range report.Mixes {
		require.Equal(t, "complete", mix.State)
		require.Positive(t, *mix.DurationSeconds)
		require.GreaterOrEqual(t, mix.CommittedRoundCount, uint32(4))
		require.Zero(t, mix.RefusedRoundCount)
		sketch, err := os.Open(filepath.Join(directory, "results", "mixes", strconv.Itoa(i), "000001.png"))
		require.NoError(t, err)
		size, err := png.DecodeConfig(sketch)
		require.NoError(t, err)
		require.NoError(t, sketch.Close())
		require.Equal(t, sim.ImageSize, size.Width)
	}
	require.Len(t, report.Faults, 1)
	require.Regexp(t, `^coordinator:[0-2]$`, report.Faults[0].Target)
	require.Positive(t, report.Faults[0].OpenRoundCount)
	require.Positive(t, report.ElectionCount)
	for i, studio := range report.Studios {
		require.Equal(t, studioIDs[i], studio.ID)
		require.Positive(t, studio.AcceptedDeltaBytes)
		require.Greater(t, studio.UplinkBytes, uint64(studio.AcceptedDeltaBytes))
		require.Positive(t, studio.TrainingCPUSeconds)
	}
	require.LessOrEqual(t, report.LowerBound.Seconds, report.TimedSeconds)
	verifyOutput, err := exec.Command(executable, "verify", filepath.Join(directory, "results", sim.HistoryName)).CombinedOutput()
	require.NoError(t, err, string(verifyOutput))
}

func TestDepositsServeMixesOfLostPartners(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeDataSets(t, directory, dataset.MinPairCount)
	report, output, err := runSimulation(t, directory, `
		{"at_s": 0, "action": "kill", "target": "c"}, {"at_s": 0, "action": "pause", "target": "studio-01"},
		{"at_s": 0, "action": "kill", "target": "coordinator:leader", "duration_s": 1},
		{"at_s": 0, "action": "pause", "target": "Atelier É", "duration_s": 1}`, "--data", "data", "--log-level", "debug")
	require.NoError(t, err, output)
	for _, mix := range report.Mixes {
		require.Equal(t, "complete", mix.State)
		require.Empty(t, mix.MissingStudios)
		require.EqualValues(t, 1, mix.CommittedRoundCount)
		require.Less(t, *mix.AwakeDurationSeconds, *mix.DurationSeconds)
	}
	require.Equal(t, 3, report.AcceptedUploadCount)
	for _, studio := range report.Studios {
		require.Greater(t, studio.SetupUplinkBytes, uint64(studio.AcceptedDeltaBytes))
		require.Equal(t, studio.UplinkBytes, studio.SetupUplinkBytes+studio.TimedUplinkBytes)
		require.Equal(t, studio.ID == studioIDs[0], studio.TrainingCPUSeconds > 0, "only the requester trains")
	}
	require.Positive(t, report.LowerBound.DepositCosts.NewStyleCPUSeconds)
	require.Positive(t, report.LowerBound.DepositCosts.DepositBytes)
	requesterLog, err := os.ReadFile(filepath.Join(directory, "results", "logs", "studios", report.Studios[0].EnrolledID+".log"))
	require.NoError(t, err)
	for _, step := range []string{"request", "version", "deposit", "task", "write"} {
		require.Regexp(t, "msg=span .*step="+step+" mix=[1-9]", string(requesterLog))
	}
}

func TestColdRunUploadsDepositsInTheTimedPart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeDataSets(t, directory, dataset.MinPairCount)
	report, output, err := runSimulation(t, directory, "", "--data", "data", "--cold")
	require.NoError(t, err, output)
	for _, studio := range report.Studios {
		require.Positive(t, studio.AcceptedDeltaBytes)
		require.Greater(t, studio.TimedUplinkBytes, uint64(studio.AcceptedDeltaBytes))
	}
}

func TestMixesCompleteAfterEveryKindOfFault(t *testing.T) {
	t.Parallel()
	report, output, err := runSimulation(t, t.TempDir(), `
		{"at_s": 0, "action": "kill", "target": "Atelier É", "duration_s": 0.3},
		{"at_s": 0, "action": "throttle", "target": "c", "uplink_kbps": 200, "duration_s": 1},
		{"at_s": 0, "after_rounds": 2, "action": "stall", "target": "studio-01", "duration_s": 0.3},
		{"at_s": 0, "after_rounds": 4, "action": "pause", "target": "c", "duration_s": 0.3},
		{"at_s": 0, "after_rounds": 6, "action": "partition", "target": "coordinator:leader", "duration_s": 0.3},
		{"at_s": 1, "after_rounds": 8, "action": "rollback", "target": "coordinator:1", "duration_s": 0.1},
		{"at_s": 0, "after_rounds": 12, "action": "wipe", "target": "Atelier É", "duration_s": 0.1},
		{"at_s": 0, "after_rounds": 16, "action": "kill", "target": "coordinator:all", "duration_s": 0.1}`,
		"--synthetic-delta-bytes", "2000")
	require.NoError(t, err, output)
	require.Len(t, report.Faults, 8)
	require.InDelta(t, 2000, report.MaxUploadBytes, 200)
	require.NotNil(t, report.MixDurationSeconds.Max)
}

func TestUnusableDataFailsTheSetup(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeDataSets(t, directory, 3)
	report, output, err := runSimulation(t, directory, "", "--data", "data")
	require.Error(t, err)
	require.Nil(t, report)
	require.Contains(t, output, strconv.Itoa(dataset.MinPairCount))
}

func TestTimeoutFailsTheRunAndKeepsTheReport(t *testing.T) {
	t.Parallel()
	report, output, err := runSimulation(t, t.TempDir(),
		`{"at_s": 0, "action": "partition", "target": "coordinator:all", "duration_s": 3600}`, "--synthetic-delta-bytes", "2000",
		"--timeout", "20s")
	require.Error(t, err)
	require.Contains(t, output, "the timeout of 20s has passed")
	require.NotNil(t, report, output)
	require.Nil(t, report.Mixes[0].DurationSeconds)
	require.Nil(t, report.MixDurationSeconds.P99)
}

func TestPhotosThatSketchesWouldReplaceAreRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t,
		dataset.WritePairs(filepath.Join(directory, "results", "mixes", "0"), synthetic.NewStudio(2, 0).RenderPairs(1, sim.ImageSize)))
	_, output, err := runSimulation(t, directory, "", "--photos", "results/mixes/0")
	require.Error(t, err)
	require.Contains(t, output, "choose another --output")
	require.FileExists(t, filepath.Join(directory, "results", "mixes", "0", "photos", "000000.png"))
}

func TestMixesCompleteWhileWorkersAreKilled(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeDataSets(t, directory, 2*dataset.MinPairCount)
	report, output, err := runSimulation(t, directory, "", "--data", "data", "--workstation-processes", "--kill-workers", "0.5")
	require.NoError(t, err, output)
	require.Equal(t, 6, report.Workers.ProcessCount)
	require.Equal(t, 3, report.Workers.KilledCount)
	require.NotZero(t, report.Workers.CompletedTaskCount)
	require.Zero(t, report.Workers.FailedTaskCount)
}

func TestOnlyEarlierResultsAreReplaced(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeDataSets(t, directory, dataset.MinPairCount)
	require.NoError(t, dataset.WritePairs(directory, synthetic.NewStudio(2, 0).RenderPairs(1, sim.ImageSize)))
	writeOwnFile := func(name, content string) string {
		path := filepath.Join(directory, "results", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	requireContent := func(path, expected string) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	flags := []string{"--data", "data", "--photos", "photos", "--training-cache", "cache"}
	for name, content := range map[string]string{
		sim.ReportName: `{"format_version": 1}`, "mixes/1/000000.png": "an edited sketch",
		sim.HistoryName: `{"kind":"open","studio":"paris","format_version":4}` + "\n",
	} {
		path := writeOwnFile(name, content)
		_, output, err := runSimulation(t, directory, "", flags...)
		require.Error(t, err)
		require.Contains(t, output, path+" exists and is not")
		requireContent(path, content)
		require.NoError(t, os.Remove(path))
	}
	logPath := writeOwnFile("logs/studios/c.log", "a real agent's log")
	for run := range 2 {
		_, output, err := runSimulation(t, directory, "", flags...)
		require.NoError(t, err, output)
		log, err := os.ReadFile(filepath.Join(directory, "results", "logs-2", "studios", "c.log"))
		require.NoError(t, err)
		require.Equal(t, run == 0, bytes.Contains(log, []byte("one-time training finished")), "only the first run trains")
	}
	requireContent(logPath, "a real agent's log")
}
