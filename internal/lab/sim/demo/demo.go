// Package demo runs a small consortium: through a leader failure to a sheet of blends, or with its pages until it is stopped.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/freehand"
	"github.com/sketchmix/sketchmix/internal/lab/sim"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const (
	// seed gives the three studios styles that are easy to tell apart at 16×16 pixels.
	seed       = 1
	photoCount = 10
	timeout    = 20 * time.Minute
	// colorImageSize selects the model that draws real photos.
	colorImageSize = 256
)

var studioIDs = []string{"paris", "lagos", "seoul"}

// colorStyles holds the style of package freehand of each studio.
var colorStyles = []string{"fineliner", "hatch", "wash"}

// Config describes a demo.
type Config struct {
	// Executable is the sketchmix binary.
	Executable      string
	OutputDirectory string
	// Output receives the progress and the summary.
	Output io.Writer
}

func (c Config) newSimulation() sim.Config {
	consortium := &scenario.Scenario{
		Name: "demo", Seed: seed, CoordinatorNodes: 3,
		Mixes: []scenario.Mix{
			{Requester: "paris", Weights: map[string]float64{"paris": 0.5, "lagos": 0.5}},
			{Requester: "lagos", Weights: map[string]float64{"lagos": 0.5, "seoul": 0.5}},
			{Requester: "seoul", Weights: map[string]float64{"seoul": 0.4, "paris": 0.3, "lagos": 0.3}},
		},
	}
	for _, id := range studioIDs {
		consortium.Studios = append(consortium.Studios, scenario.Studio{
			ID: id, Pairs: 2000, Workstations: 1, ComputeSlots: 3, ComputeSlowdown: 1, UplinkKbps: 1000, DownlinkKbps: 8000, RoundTripMs: 80,
		})
	}
	return sim.Config{
		Scenario: consortium, Executable: c.Executable, OutputDirectory: c.OutputDirectory, Timeout: timeout,
		Progress: c.Output, ProgressInterval: 100 * time.Millisecond, FormatProgress: formatStages,
	}
}

func (c Config) printIntroduction(consortium *scenario.Scenario, imageSize int) error {
	text := fmt.Sprintf("Starting 3 coordinator nodes and 3 studios behind 1 Mbps uplinks. Each studio learns its style from drawn\n"+
		"pairs of %d pixels, and deposits its discriminator. Then each requests a mix:\n", imageSize)
	for i, mix := range consortium.Mixes {
		text += fmt.Sprintf("  mix %d: %s\n", i, formatWeights(consortium, mix))
	}
	_, err := io.WriteString(c.Output, text)
	return err
}

// Run requests the mixes while the leader crashes and one studio is paused, and returns the path of their sheet. It fails
// unless every mix completed and the history verified.
func Run(ctx context.Context, config Config) (sheetPath string, err error) {
	simulation := config.newSimulation()
	simulation.Scenario.Faults = []scenario.Fault{
		{Action: scenario.ActionPause, Target: "seoul", DurationSeconds: new(3.0)},
		{Action: scenario.ActionKill, Target: scenario.TargetLeader, DurationSeconds: new(2.0)},
	}
	simulation.BeforeStop = func(ctx context.Context, running *sim.Simulation) (err error) {
		sheetPath, err = writeSheet(ctx, running, simulation.Scenario, filepath.Join(config.OutputDirectory, SheetName))
		return err
	}
	if err := config.printIntroduction(simulation.Scenario, sim.ImageSize); err != nil {
		return "", err
	}
	report, err := sim.Run(ctx, simulation)
	if err != nil {
		return "", err
	}
	if err := errors.Join(report.WriteSummary(config.Output), report.FindFailure()); err != nil {
		return "", err
	}
	_, err = fmt.Fprintf(config.Output, "The history verifies. Open %s to see the styles and their blends.\n", sheetPath)
	return sheetPath, err
}

// Serve keeps the consortium running until ctx ends, and writes no report and no history. Unless isQuick, the studios
// train the model that draws real photos.
func Serve(ctx context.Context, config Config, isQuick bool) (err error) {
	simulation, imageSize := config.newSimulation(), colorImageSize
	if isQuick {
		imageSize = sim.ImageSize
	}
	if err := config.printIntroduction(simulation.Scenario, imageSize); err != nil {
		return err
	}
	if !isQuick {
		simulation.AgentArguments = []string{"--short-training"}
		if simulation.DataDirectory, err = os.MkdirTemp("", "sketchmix-demo-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(simulation.DataDirectory)) }()
		if err := writeColorPairs(ctx, simulation.DataDirectory); err != nil {
			return err
		}
	}
	isServing := false
	simulation.BeforeStop = func(ctx context.Context, running *sim.Simulation) error {
		isServing = true
		return servePages(ctx, config, running, imageSize)
	}
	report, err := sim.Run(ctx, simulation)
	switch {
	case isServing && ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	}
	return report.FindFailure()
}

// writeColorPairs writes the smallest usable data sets, because the length of a teacher's training grows with their size.
func writeColorPairs(ctx context.Context, dataDirectory string) error {
	stylesByDirectory := map[string]string{}
	for i, id := range studioIDs {
		stylesByDirectory[filepath.Join(dataDirectory, id)] = colorStyles[i]
	}
	ctx = training.WithThreadCount(ctx, runtime.GOMAXPROCS(0))
	return freehand.WriteDrawnPairs(ctx, stylesByDirectory, dataset.MinPairCount, colorImageSize, seed)
}

func formatWeights(consortium *scenario.Scenario, mix scenario.Mix) string {
	var shares []string
	for _, id := range consortium.ListCohort(mix) {
		shares = append(shares, fmt.Sprintf("%.0f%% %s", 100*mix.Weights[id], id))
	}
	return strings.Join(shares, " + ")
}

func formatStages(statuses []*apiv1.MixStatus) string {
	var stages []string
	for i, status := range statuses {
		stage := "requested"
		if status.GetState().IsFinal() {
			stage = status.GetState().GetName()
		} else if status.GetHasFinishedRounds() {
			stage = "averaged"
		}
		stages = append(stages, fmt.Sprintf("mix %d %-9s", i, stage))
	}
	return strings.TrimSpace(strings.Join(stages, "  "))
}
