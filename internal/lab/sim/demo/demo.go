// Package demo runs a small consortium through a leader failure and draws a sheet of the resulting blends.
package demo

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/sim"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/outputfile"
)

// SheetName is the name of the sheet in the output directory.
const SheetName = "sheet.png"

const (
	// seed gives the three studios styles that are easy to tell apart at 16×16 pixels.
	seed       = 1
	photoCount = 10
	timeout    = 10 * time.Minute
)

// Config describes a demo.
type Config struct {
	// Executable is the sketchmix binary.
	Executable      string
	OutputDirectory string
	// Output receives the progress and the summary.
	Output io.Writer
	// ServesPages keeps the consortium running until the context ends. The demo then writes no report and no history.
	ServesPages bool
}

func newScenario() *scenario.Scenario {
	consortium := &scenario.Scenario{
		Name: "demo", Seed: seed, CoordinatorNodes: 3,
		Mixes: []scenario.Mix{
			{Requester: "paris", Weights: map[string]float64{"paris": 0.5, "lagos": 0.5}},
			{Requester: "lagos", Weights: map[string]float64{"lagos": 0.5, "seoul": 0.5}},
			{Requester: "seoul", Weights: map[string]float64{"seoul": 0.4, "paris": 0.3, "lagos": 0.3}},
		},
		Faults: []scenario.Fault{{Action: scenario.ActionKill, Target: scenario.TargetLeader, AfterRounds: 9, DurationSeconds: new(2.0)}},
	}
	for _, id := range []string{"paris", "lagos", "seoul"} {
		consortium.Studios = append(consortium.Studios, scenario.Studio{
			ID: id, Pairs: 2000, Workstations: 1, ComputeSlots: 2, ComputeSlowdown: 1, UplinkKbps: 1000, DownlinkKbps: 8000, RoundTripMs: 80,
		})
	}
	return consortium
}

// Run runs the demo, and returns the sheet's path. It fails unless every mix completed and the history verified.
func Run(ctx context.Context, config Config) (sheetPath string, err error) {
	consortium := newScenario()
	sheetPath = filepath.Join(config.OutputDirectory, SheetName)
	introduction := "Starting 3 coordinator nodes and 3 studios, each with its own drawn sketches behind a 1 Mbps uplink.\n"
	for i, mix := range consortium.Mixes {
		introduction += fmt.Sprintf("  mix %d: %s\n", i, formatWeights(consortium, mix))
	}
	if _, err := io.WriteString(config.Output, introduction); err != nil {
		return "", err
	}
	isServing := false
	report, err := sim.Run(ctx, sim.Config{
		Scenario: consortium, Executable: config.Executable, OutputDirectory: config.OutputDirectory, Timeout: timeout,
		Progress: config.Output, ProgressInterval: 400 * time.Millisecond, FormatProgress: formatProgressBars,
		BeforeStop: func(ctx context.Context, simulation *sim.Simulation) (err error) {
			if sheetPath, err = writeSheet(ctx, simulation, consortium, sheetPath); err != nil || !config.ServesPages {
				return err
			}
			isServing = true
			return servePages(ctx, config, simulation)
		},
	})
	if isServing && ctx.Err() != nil {
		return sheetPath, nil
	}
	if err != nil {
		return "", err
	}
	if err := report.WriteSummary(config.Output); err != nil {
		return "", err
	}
	if err := report.FindFailure(); err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(config.Output, "The history verifies. Open %s to see the styles and their blends.\n", sheetPath)
	return sheetPath, err
}

func formatWeights(consortium *scenario.Scenario, mix scenario.Mix) string {
	var shares []string
	for _, id := range consortium.ListCohort(mix) {
		shares = append(shares, fmt.Sprintf("%.0f%% %s", 100*mix.Weights[id], id))
	}
	return strings.Join(shares, " + ")
}

func formatProgressBars(mixes []sim.MixProgress) string {
	var bars []string
	for i, mix := range mixes {
		stage := "rounds"
		if mix.Status.GetState().IsFinal() {
			stage = "ended"
		} else if mix.Status.GetHasFinishedRounds() {
			stage = "generator"
		}
		committedCount := min(mix.Status.GetVersion(), mix.PlannedRoundCount)
		bar := strings.Repeat("#", int(committedCount)) + strings.Repeat(".", int(mix.PlannedRoundCount-committedCount))
		bars = append(bars, fmt.Sprintf("mix %d [%s] %-9s", i, bar, stage))
	}
	return strings.TrimSpace(strings.Join(bars, " "))
}

// writeSheet shows photos that are in no training set, each studio's own sketches of them, and each mix's output.
func writeSheet(ctx context.Context, simulation *sim.Simulation, consortium *scenario.Scenario, path string) (string, error) {
	garments := simulation.GetDrawnStudio(consortium.Studios[0].ID).RenderEvaluationGarments(photoCount, sim.ImageSize)
	var photos []uint8
	for _, garment := range garments {
		photos = append(photos, garment.Photo...)
	}
	rows := []dataset.SheetRow{dataset.NewPhotoRow("new photos", photos)}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, studio := range consortium.Studios {
		var sketches []uint8
		for _, garment := range garments {
			sketches = append(sketches, simulation.GetDrawnStudio(studio.ID).Style.RenderSketch(garment, random)...)
		}
		rows = append(rows, dataset.NewSketchRow("own style of "+studio.ID, sketches))
	}
	for i, mix := range consortium.Mixes {
		sketches, err := simulation.DrawPixels(ctx, i, photos)
		if err != nil {
			return "", fmt.Errorf("draw with mix %d: %w", i, err)
		}
		rows = append(rows, dataset.NewSketchRow("mix: "+formatWeights(consortium, mix), sketches))
	}
	return outputfile.WriteContactSheet(path, rows, sim.ImageSize, photoCount)
}
