package studio

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
)

// dataScanInterval is the time between two checks of the data directory for changed files.
var dataScanInterval = 30 * time.Second

func (a *Agent) openCompute() (err error) {
	config := compute.Config{
		Home: a.config.Home, Studio: a.studio, Models: a.config.Models, SlotCount: a.config.SlotCount,
		Data: compute.DirectorySource{
			Directory: a.config.DataDirectory, CacheDirectory: filepath.Join(pki.GetStateDirectory(a.config.Home), "images"), Logger: a.logger,
		},
		DataScanInterval: dataScanInterval, WorkerListenAddress: a.config.WorkerListenAddress,
		ComputeSlowdown: a.config.ComputeSlowdown, SharesSlots: a.config.SharesSlots,
		Group: a.group, Store: a.store, Client: a.client, Observer: a.config.Observer, Logger: a.logger,
		OnReady:         func() { a.mixes.RequestRecovery() },
		OnModelDisabled: func(name string) { a.mixes.LeaveModelMixes(name) },
	}
	if a.config.IsSynthetic {
		config.Data, config.FindExtraModel = &DrawnData{}, findSyntheticModel
	} else if a.config.DrawnData != nil {
		config.Data = a.config.DrawnData
	}
	a.compute, err = compute.Open(config)
	return err
}

// ScanPairs implements compute.DataSource.
func (d *DrawnData) ScanPairs(context.Context) (compute.DataSnapshot, error) {
	return compute.DataSnapshot{Fingerprint: "drawn", LoadPairs: func(imageSize int) (*dataset.Pairs, error) {
		return synthetic.NewStudio(d.Seed, d.StudioIndex).RenderPairs(d.PairCount, imageSize), nil
	}}, nil
}

func findSyntheticModel(name string) (*apiv1.Model, error) {
	suffix, hasPrefix := strings.CutPrefix(name, "synthetic-")
	if deltaBytes, err := strconv.Atoi(suffix); hasPrefix && err == nil && strconv.Itoa(deltaBytes) == suffix {
		return model.NewSyntheticModel(deltaBytes)
	}
	return nil, nil
}
