// Package simagent adapts the real agent to a simulation, through the hooks of studio.Config.
package simagent

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// filePollInterval is short beside the duration of a fault.
const filePollInterval = 20 * time.Millisecond

// Options holds the simulation flags of `studio run`. The zero value changes nothing.
type Options struct {
	ComputeSlowdown                                    float64
	SharesSlots, IsSynthetic, IsCold, HasShortTraining bool
	DrawnData, StallFile, SetupFile                    string
}

// AddFlags adds the options as hidden flags.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	own := pflag.NewFlagSet("simulation", pflag.ContinueOnError)
	own.Float64Var(
		&o.ComputeSlowdown,
		"compute-slowdown",
		0,
		"simulation: a task holds its slot for this multiple of its CPU time",
	)
	own.BoolVar(&o.SharesSlots, "shared-slots", false, "simulation: workers run the tasks of --slots instead of adding slots")
	own.BoolVar(&o.IsSynthetic, "synthetic", false, "simulation: serve the synthetic-N models and load no images")
	own.StringVar(&o.DrawnData, "drawn-data", "", "simulation: render the data set from `"+simdata.DrawnDataSyntax+"`")
	own.StringVar(&o.StallFile, "stall-file", "", "simulation: start no task while this `file` exists")
	own.StringVar(&o.SetupFile, "setup-file", "", "simulation: tasks have no slowdown while this `file` exists")
	own.BoolVar(&o.IsCold, "cold", false, "simulation: train no deposit while --setup-file exists")
	own.BoolVar(&o.HasShortTraining, "short-training", false, "demo: shorten the one-time training")
	own.VisitAll(func(flag *pflag.Flag) { flag.Hidden = true })
	flags.AddFlagSet(own)
}

// Configure applies the options to config.
func (o Options) Configure(config *studio.Config) (err error) {
	if o.ComputeSlowdown != 0 && !(o.ComputeSlowdown >= 1 && !math.IsInf(o.ComputeSlowdown, 0)) {
		return fmt.Errorf("--compute-slowdown is %g, expected a finite number of at least 1", o.ComputeSlowdown)
	}
	if o.IsSynthetic {
		config.Data, config.NewCodec = styles.RenderedSource{}, simdata.NewLoadCodec
	} else if o.DrawnData != "" {
		config.Data, err = simdata.ParseDrawnData(o.DrawnData)
	}
	if o.HasShortTraining {
		config.Models = listShortModels()
	}
	config.ConfigureCompute = func(engine *compute.Config) {
		if engine.SharesSlots = o.SharesSlots; o.IsSynthetic {
			simdata.UseLoadModels(engine)
		}
		if o.ComputeSlowdown != 0 {
			engine.WrapRunner = func(run executor.Runner) executor.Runner {
				return o.wrapRunner(run, engine.Group.GetContext().Done())
			}
		}
	}
	return err
}

// RunAgent is Agent.Run with the options' stalls. Heartbeats continue during a stall, and the coordinator is not notified.
func (o Options) RunAgent(ctx context.Context, agent *studio.Agent) error {
	if o.StallFile == "" {
		return agent.Run(ctx)
	}
	isStalled := false
	applyStallFile := func() {
		if isStalled != isFilePresent(o.StallFile) {
			isStalled = !isStalled
			agent.GetCompute().SetSuspended(isStalled)
		}
	}
	applyStallFile()
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poller.Go(func() {
		for clock.Sleep(ctx, filePollInterval) == nil {
			applyStallFile()
		}
	})
	return agent.Run(ctx)
}
