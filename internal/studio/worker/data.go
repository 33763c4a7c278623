package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/training"
)

// loadedData is one version of the data set, in the trainers that use it. It is immutable.
type loadedData struct {
	version  string
	trainers map[string]training.Trainer
}

// dataCache follows the agent's data set for all slots.
type dataCache struct {
	agent   apiv1connect.ExecutorServiceClient
	logger  *slog.Logger
	models  map[string]executor.Model
	digests map[string][]byte
	// loadMutex lets one slot download while the others wait.
	loadMutex sync.Mutex
	current   atomic.Pointer[loadedData]
}

func newDataCache(agent apiv1connect.ExecutorServiceClient, models []executor.Model, logger *slog.Logger) (*dataCache, error) {
	cache := &dataCache{agent: agent, logger: logger, models: map[string]executor.Model{}, digests: map[string][]byte{}}
	cache.current.Store(&loadedData{})
	for _, known := range models {
		layout, err := model.NewLayout(known.Definition)
		if err != nil {
			return nil, err
		}
		name := layout.GetManifest().GetName()
		cache.models[name], cache.digests[name] = known, layout.GetDigest()
	}
	return cache, nil
}

func (d *dataCache) buildRequest() *apiv1.AcquireTaskRequest {
	return &apiv1.AcquireTaskRequest{ModelDigests: d.digests, DataVersion: d.current.Load().version}
}

func (d *dataCache) findTrainer(name string) (training.Trainer, error) {
	if trainer := d.current.Load().trainers[name]; trainer != nil {
		return trainer, nil
	}
	return nil, fmt.Errorf("the worker has no data set for model %q", name)
}

// replaceData downloads the version that response names, unless another slot has replaced outdatedVersion.
func (d *dataCache) replaceData(ctx context.Context, outdatedVersion string, response *apiv1.AcquireTaskResponse) error {
	d.loadMutex.Lock()
	defer d.loadMutex.Unlock()
	if d.current.Load().version != outdatedVersion {
		return nil
	}
	next := &loadedData{version: response.GetDataVersion(), trainers: map[string]training.Trainer{}}
	for _, name := range response.GetModels() {
		pairs, err := d.readPairs(ctx, next.version, d.models[name].ImageSize)
		if err != nil {
			return err
		}
		if next.trainers[name], err = d.models[name].NewTrainer(pairs); err != nil {
			return err
		}
		d.logger.Info("data set loaded into memory", "model", name, "pair_count", pairs.GetCount())
	}
	d.current.Store(next)
	return nil
}

func (d *dataCache) readPairs(ctx context.Context, version string, size int) (*dataset.Pairs, error) {
	var pairs *dataset.Pairs
	for offset := 0; pairs == nil || offset < len(pairs.Photos); {
		response, err := d.agent.ReadPairs(ctx, connect.NewRequest(&apiv1.ReadPairsRequest{ImageSize: uint32(size), FirstIndex: uint32(offset / (size * size))}))
		if err != nil {
			return nil, err
		}
		page := response.Msg
		if page.GetDataVersion() != version || len(page.GetPhotos()) == 0 {
			return nil, errors.New("the data set changed during its download")
		}
		if pairs == nil {
			pairs = dataset.NewPairs(int(page.GetPairCount()), size)
		}
		copy(pairs.Sketches[offset:], page.GetSketches())
		offset += copy(pairs.Photos[offset:], page.GetPhotos())
	}
	return pairs, nil
}
