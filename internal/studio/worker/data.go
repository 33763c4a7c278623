package worker

import (
	"context"
	"log/slog"
	"slices"
	"sync"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
)

// maxCachedBytes bounds the bases beside the latest one: those of two more styles at 256 pixels. A download takes 0.3 s at 1 Gbit/s.
const maxCachedBytes = 64 << 20

type cachedTrainer struct {
	training.Trainer
	version   string
	sizeBytes int
}

// trainerCache holds the trainers of the most recently used of the agent's current bases, for all slots.
// It downloads a style when a task needs it.
type trainerCache struct {
	downloads sync.WaitGroup
	agent     apiv1connect.ExecutorServiceClient
	logger    *slog.Logger
	models    map[string]training.Model
	digests   map[string][]byte
	// loadMutex lets one slot download while the others wait.
	loadMutex sync.Mutex

	mutex       sync.Mutex // guards the fields below
	dataVersion string
	// trainers starts with the most recently used one.
	trainers []cachedTrainer
}

func newTrainerCache(
	agent apiv1connect.ExecutorServiceClient, models []training.Model, logger *slog.Logger,
) (*trainerCache, error) {
	cache := &trainerCache{
		agent: agent, logger: logger,
		models: map[string]training.Model{}, digests: map[string][]byte{},
	}
	for _, known := range models {
		layout, err := model.NewLayout(known.Definition)
		if err != nil {
			return nil, err
		}
		cache.models[known.GetName()], cache.digests[known.GetName()] = known, layout.GetDigest()
	}
	return cache, nil
}

func (c *trainerCache) buildRequest() *apiv1.AcquireTaskRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &apiv1.AcquireTaskRequest{ModelDigests: c.digests, DataVersion: c.dataVersion, TaskVersion: executor.TaskVersion}
}

// replaceBases drops the trainers that response does not list, and starts the download of the first listed one. The slot polls
// meanwhile, because the agent keeps a one-time training for itself if it finds no slot of a worker.
func (c *trainerCache) replaceBases(ctx context.Context, response *apiv1.AcquireTaskResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.trainers = slices.DeleteFunc(c.trainers, func(cached cachedTrainer) bool {
		return !slices.ContainsFunc(response.GetBases(), func(base *apiv1.BaseSelector) bool {
			return base.GetVersion() == cached.version
		})
	})
	c.dataVersion = response.GetDataVersion()
	if bases := response.GetBases(); len(bases) > 0 {
		c.downloads.Go(func() { _, _ = c.loadTrainer(ctx, bases[0]) }) // After a failure, a task loads it.
	}
}

func (c *trainerCache) findTrainer(version string) (trainer training.Trainer, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.trainers, func(cached cachedTrainer) bool { return cached.version == version })
	if index < 0 {
		return trainer, false
	}
	cached := c.trainers[index]
	c.trainers = slices.Insert(slices.Delete(c.trainers, index, index+1), 0, cached)
	return cached.Trainer, true
}

func (c *trainerCache) loadTrainer(ctx context.Context, selector *apiv1.BaseSelector) (training.Trainer, error) {
	if trainer, isFound := c.findTrainer(selector.GetVersion()); isFound {
		return trainer, nil
	}
	c.loadMutex.Lock()
	defer c.loadMutex.Unlock()
	if trainer, isFound := c.findTrainer(selector.GetVersion()); isFound {
		return trainer, nil
	}
	dataVersion := c.buildRequest().GetDataVersion()
	response, err := c.agent.ReadBase(ctx, connect.NewRequest(selector))
	if err != nil {
		return training.Trainer{}, err
	}
	// The agent has checked that the worker has all its models.
	trainer, err := c.models[selector.GetModel()].LoadTrainer(response.Msg.GetBase())
	if err != nil {
		return trainer, err
	}
	c.logger.Info("style loaded into memory", "model", selector.GetModel(), "style", selector.GetStyle())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.dataVersion != dataVersion { // replaceBases may have dropped this base meanwhile.
		return trainer, nil
	}
	keptCount := 0
	for keptBytes := 0; keptCount < len(c.trainers); keptCount++ {
		if keptBytes += c.trainers[keptCount].sizeBytes; keptBytes > maxCachedBytes {
			break
		}
	}
	c.trainers = append([]cachedTrainer{{trainer, selector.GetVersion(), len(response.Msg.GetBase())}}, c.trainers[:keptCount]...)
	return trainer, nil
}
