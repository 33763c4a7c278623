// Package compute trains for a studio's mixes. It follows the data set, holds the enabled models, schedules tasks and
// uploads, and runs the tasks on the agent's slots, on workers and on external trainers.
package compute

import (
	"log/slog"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// Model is a built-in model.
type Model = executor.Model

// Config holds the settings and dependencies of an Engine.
type Config struct {
	Home, Studio string
	// Models are the enabled built-in models. The first is the default.
	Models []Model
	// FindExtraModel, if set, returns a model that is enabled without being listed, or nil.
	FindExtraModel func(name string) (*apiv1.Model, error)
	Data           DataSource
	// DataScanInterval is the time between two checks of Data for changes.
	DataScanInterval time.Duration
	SlotCount        int
	// WorkerListenAddress is the address of the TLS port for workers. Empty opens none.
	WorkerListenAddress string
	// ComputeSlowdown makes a task hold its slot for this multiple of its CPU time.
	ComputeSlowdown float64
	// SharesSlots makes workers run the tasks of the agent's slots instead of adding their own.
	SharesSlots bool

	Group    *lifecycle.Group
	Store    *store.Store
	Client   *client.Client
	Observer client.Observer
	Logger   *slog.Logger
	// OnReady is called when the engine can train something that it could not train before.
	OnReady func()
	// OnModelDisabled aborts the model's training and uploads before it returns.
	OnModelDisabled func(name string)
}

// Engine is a studio's compute. It is safe for concurrent use, and holds no lock that its methods for mixes take while it
// calls a function of Config.
type Engine struct {
	*catalog
	*dispatcher
	executors
	config Config
	store  *store.Store
	logger *slog.Logger
	// modelMutex orders the changes of the enabled models.
	modelMutex sync.Mutex
}

// Open reads the enabled models and opens the worker port. The caller must call Close.
func Open(config Config) (*Engine, error) {
	models, err := newCatalog(config)
	if err != nil {
		return nil, err
	}
	engine := &Engine{
		catalog: models, dispatcher: newDispatcher(config.SlotCount, config.Client.SetBacklog),
		config: config, store: config.Store, logger: config.Logger,
	}
	return engine, engine.openExecutors()
}

// Close closes the worker port.
func (e *Engine) Close() {
	if e.workerListener != nil {
		e.workerListener.Close()
	}
}

// DataStatus describes the latest load of the data set.
type DataStatus struct {
	PairCount int
	// Samples holds a few pairs at the default model's image size. It may be nil.
	Samples *dataset.Pairs
	// Problem says why the latest load gave no usable data set.
	Problem string
	// IsPretrained is set once every model's base generator is stored.
	IsPretrained bool
}

// GetDataStatus returns the state of the data set.
func (e *Engine) GetDataStatus() DataStatus {
	data := e.getData()
	return DataStatus{PairCount: data.pairCount, Samples: data.samples, Problem: data.problem, IsPretrained: data.isPretrained}
}

// FillStatus sets the fields of status that describe the data set, the models and the scheduled work.
func (e *Engine) FillStatus(status *apiv1.AgentStatus) {
	status.PairCount, status.SlotCount = uint32(e.getData().pairCount), uint32(e.config.SlotCount)
	for _, enabled := range e.ListModels() {
		status.Models = append(status.Models, enabled.GetManifest().GetName())
	}
	e.fillStatus(status)
}

// SetStalled stops or resumes the start of training tasks.
func (e *Engine) SetStalled(isStalled bool) { e.setSuspended(suspendedForSimulation, isStalled) }
