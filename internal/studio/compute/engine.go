// Package compute trains for a studio's mixes. It holds the enabled models, schedules tasks and uploads, and runs the tasks
// in the agent's slots, on workers and on external trainers. Package styles supplies the pairs and the one-time training.
package compute

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

// builtInPool is the scheduler pool of all built-in models. An external model's is its name.
const builtInPool = ""

// Config holds the settings and dependencies of an Engine.
type Config struct {
	// Identity is that of styles.Config.
	Identity styles.HomeIdentity
	// SelectPeerHandler is workerport.Listener.SelectPeerHandler.
	SelectPeerHandler workerport.HandlerSelector
	// ListRotatedKeySeeds is workerport.Listener.ListRotatedKeySeeds.
	ListRotatedKeySeeds func() [][]byte
	// KeyFingerprint identifies the studio's latest join.
	KeyFingerprint []byte
	Home, Studio   string
	// Models are the built-in models.
	Models []training.Model
	// PreparedModels is as in styles.Config.
	PreparedModels []string
	// GetFeatureLevel is as in styles.Config.
	GetFeatureLevel func() uint32
	// FindExtraModel, if set, returns a model that is enabled without being listed. It needs no pairs and no one-time training,
	// so its NewTrainer receives nil.
	FindExtraModel func(name string) (training.Model, bool)
	// Data is nil for a studio that trains only extra models.
	Data styles.DataSource
	// MaxScanInterval is the longest time between two checks of Data for changes.
	MaxScanInterval time.Duration
	// Limits are those of the command line. A field that is set replaces the stored value.
	Limits *apiv1.ComputeLimits
	// WorkerListenAddress is the address of the TLS port for workers. Empty opens none.
	WorkerListenAddress string
	// ListStandbyAddresses, if set, returns the addresses of the worker port of the studio's other home.
	ListStandbyAddresses func() []string
	// IsCutOff, if set, reports whether the other home may have taken over. Workers then look for it.
	IsCutOff func() bool
	// WrapRunner, if set, wraps all work in the agent's own slots.
	WrapRunner func(executor.Runner) executor.Runner
	// SharesSlots makes workers run the tasks of the agent's slots instead of adding their own.
	SharesSlots bool
	// StartReturnTimer, if set, replaces that of lease.Broker.
	StartReturnTimer func(time.Duration, func()) *time.Timer

	Records  *records.Store
	Group    *lifecycle.Group
	Observer client.Observer
	Logger   *slog.Logger
	// Decisions, OnStyleEnded and ReportEvent are as in styles.Config.
	Decisions    *decisions.Log
	OnStyleEnded func(name string) error
	ReportEvent  func(kind, message string)
	// ReportBacklog and SetUplinkLimit configure the connection to the coordinator. They must not block.
	ReportBacklog  func(time.Duration)
	SetUplinkLimit func(bytesPerSecond int) error
	// OnChange is called on a goroutine of the engine when a style, a model or a result of ExplainDelay may have changed.
	OnChange func()
	// OnModelDisabled aborts the model's training and uploads before it returns.
	OnModelDisabled func(name string) error
	// OnModelReplaced is OnModelDisabled for only those mixes that have the model's earlier weights.
	OnModelReplaced func(name string) error
}

// Engine is a studio's compute. It is safe for concurrent use, and holds no lock that its methods for mixes take while it
// calls OnChange, OnModelDisabled or OnModelReplaced.
type Engine struct {
	*catalog
	*dispatcher
	// Styles holds the studio's styles.
	Styles *styles.Library

	config        Config
	logger        *slog.Logger
	changeTrigger chan struct{}
	runOnThread   executor.Runner
	broker        *lease.Broker
	workers       *workerport.Registry
	// workerListener is nil unless Config.WorkerListenAddress is set.
	workerListener *workerport.Listener
	limits         limitsState
	failures       failureSet
	// transfers bounds the one-time trainings whose pairs or results are in the agent's memory on their way to or from a worker, and
	// fallbacks the files that the agent decodes without a slot of its own, because their worker has failed.
	transfers, fallbacks *semaphore.Weighted
	// bodyBudget is that of queueLargeBodies, for the local API and the worker port together.
	bodyBudget *semaphore.Weighted
	// trainerCallTimes maps the key fingerprint of a worker to the time.Time of the last trainer call that it has relayed.
	trainerCallTimes sync.Map
	// modelMutex orders the changes of the enabled models.
	modelMutex sync.Mutex
}

// Open reads the enabled models and opens the worker port. The caller must call Close, also after an error.
func Open(config Config) (*Engine, error) {
	models, err := newCatalog(config)
	if err != nil {
		return nil, err
	}
	shutdown := config.Group.GetContext().Done()
	engine := &Engine{
		catalog: models, dispatcher: newDispatcher(config.ReportBacklog), config: config, logger: config.Logger,
		changeTrigger: make(chan struct{}, 1), runOnThread: executor.NewThreadRunner(shutdown),
		transfers: semaphore.NewWeighted(maxTransferCount), fallbacks: semaphore.NewWeighted(1), bodyBudget: semaphore.NewWeighted(bodyBudgetBytes),
		failures: failureSet{
			messages: map[*scheduler.Job]string{}, messagesByMix: map[uint64]string{}, hasModelSucceeded: map[string]bool{},
		},
	}
	engine.scheduler.SetStudio(config.Studio)
	if config.WrapRunner != nil {
		engine.runOnThread = config.WrapRunner(engine.runOnThread)
	}
	engine.broker = lease.NewBroker(engine.addLeaseSlots, shutdown)
	if config.StartReturnTimer != nil {
		engine.broker.StartReturnTimer = config.StartReturnTimer
	}
	for _, open := range []func() error{engine.openStyles, engine.openLimits, engine.openExternalModels, engine.openWorkerPort} {
		if err := open(); err != nil {
			return engine, err
		}
	}
	return engine, nil
}

func (e *Engine) openStyles() (err error) {
	data := e.config.Data
	if data == nil {
		data = styles.RenderedSource{}
	}
	e.Styles, err = styles.Open(styles.Config{
		Home: e.config.Home, Records: e.config.Records, Data: data, Identity: e.config.Identity, MaxScanInterval: e.config.MaxScanInterval,
		Models: wrapModels(e.config.Models), PreparedModels: e.config.PreparedModels, Decisions: e.config.Decisions,
		GetFeatureLevel: e.config.GetFeatureLevel, OnStyleEnded: e.config.OnStyleEnded, ReportEvent: e.config.ReportEvent,
		RunInSlot: e.runBackgroundWork, OnChange: e.notifyChange, Group: e.config.Group, Logger: e.logger,
	})
	return err
}

func (e *Engine) notifyChange() { lifecycle.SendTrigger(e.changeTrigger) }

// Run follows the data set, serves the workers and applies the active hours until ctx ends.
func (e *Engine) Run(ctx context.Context) error {
	e.config.Group.StartLoop(e.Styles.Run)
	e.config.Group.StartLoop(e.serveWorkers)
	// The wall clock can jump and a trainer detaches by a timeout, so both are polled.
	ticker := time.NewTicker(lease.HeartbeatInterval)
	defer ticker.Stop()
	var previousAttached []string
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-e.changeTrigger:
			e.config.OnChange()
		case now := <-ticker.C:
			e.applyActiveHours(now)
			if attached := e.listAttachedModels(); !slices.Equal(attached, previousAttached) {
				previousAttached = attached
				e.notifyChange()
			}
		}
	}
}

// Close closes the worker port and the image cache.
func (e *Engine) Close() {
	if e.workerListener != nil {
		e.workerListener.Close()
	}
	if e.Styles != nil {
		e.Styles.Close()
	}
}

// IsReady reports whether the imports and the one-time training that precede any mix have ended.
func (e *Engine) IsReady() bool { return e.config.Data == nil || e.Styles.IsReady() }

// FillStatus sets the fields of status that describe the data set, the models and the scheduled work.
func (e *Engine) FillStatus(status *apiv1.AgentStatus) {
	status.Limits = e.GetLimits()
	status.SlotCount = status.GetLimits().GetSlotCount()
	for _, style := range e.Styles.ListStyles() {
		status.PairCount += uint32(style.PairCount)
	}
	for _, enabled := range e.ListModels() {
		status.Models = append(status.Models, enabled.GetManifest().GetName())
	}
	e.fillStatus(status)
}
