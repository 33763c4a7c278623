package studio

import (
	"context"
	"strconv"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
	"github.com/sketchmix/sketchmix/internal/training"
)

// dataScanInterval is the time between two checks of the data directory for changed files.
var dataScanInterval = 30 * time.Second

func (a *Agent) openCompute() (err error) {
	config := compute.Config{
		Home: a.config.Home, Studio: a.studio, Models: a.config.Models, PreparedModels: a.config.PreparedModels,
		Data: styles.DirectorySource(a.config.DataDirectory), MaxScanInterval: dataScanInterval, Limits: &apiv1.ComputeLimits{},
		WorkerListenAddress: a.config.WorkerListenAddress, SharesSlots: a.config.SharesSlots,
		Group: a.group, Observer: a.config.Observer, Logger: a.logger,
		GetSharing:    func() *apiv1.Sharing { return a.consent.GetState().Sharing },
		ReportBacklog: a.client.SetBacklog, SetUplinkLimit: a.client.SetUplinkLimit,
		OnChange: func() {
			a.mixes.RequestRecovery()
			a.consent.RequestPublication()
		},
		OnModelDisabled: func(name string) { a.mixes.LeaveModelMixes(name) },
	}
	if a.config.SlotCount != 0 {
		config.Limits.SlotCount = new(uint32(a.config.SlotCount))
	}
	if a.config.MaxUplinkKbps != 0 {
		config.Limits.MaxUplinkKbps = new(uint32(a.config.MaxUplinkKbps))
	}
	if a.config.ComputeSlowdown != 0 {
		config.WrapRunner = func(run executor.Runner) executor.Runner {
			return executor.AddSlowdown(run, a.config.ComputeSlowdown, a.group.GetContext().Done())
		}
	}
	if drawn := a.config.DrawnData; a.config.IsSynthetic {
		config.Data, config.FindExtraModel = nil, findSyntheticModel
	} else if drawn != nil {
		config.Data = styles.RenderedSource{dataset.DefaultStyle: {PairCount: drawn.PairCount, RenderPairs: func(size int) *dataset.Pairs {
			return synthetic.NewStudio(drawn.Seed, drawn.StudioIndex).RenderPairs(drawn.PairCount, size)
		}}}
	}
	a.compute, err = compute.Open(config)
	return err
}

func findSyntheticModel(name string) (training.Model, bool) {
	suffix, hasPrefix := strings.CutPrefix(name, "synthetic-")
	deltaBytes, err := strconv.Atoi(suffix)
	if !hasPrefix || err != nil || strconv.Itoa(deltaBytes) != suffix {
		return training.Model{}, false
	}
	definition, err := model.NewSyntheticModel(deltaBytes)
	newTrainer := func(*dataset.Pairs, []byte) (training.StyleTrainer, error) { return emptyTrainer{}, nil }
	return training.Model{Definition: definition, NewTrainer: newTrainer}, err == nil
}

// emptyTrainer returns empty results.
type emptyTrainer struct{}

func (emptyTrainer) TrainRound(context.Context, *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	return nil, nil
}

func (emptyTrainer) TrainHead(context.Context, *apiv1.HeadTask) (*apiv1.HeadResult, error) {
	return nil, nil
}

func (emptyTrainer) TrainGenerator(context.Context, *apiv1.GeneratorTask, func(*apiv1.GeneratorResult)) (*apiv1.GeneratorResult, error) {
	return nil, nil
}
