package studio

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/localapi"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// Config configures an Agent. Only Home is required.
type Config struct {
	// Home holds the identity that `studio join` created, and the state directory.
	Home string
	// DataDirectory overrides the directory that was given to `studio join`.
	DataDirectory string
	// Models replaces the built-in models.
	Models []Model
	// PreparedModels names the built-in models whose one-time training runs at start. The first is the default of new mixes.
	// Empty selects, for each style, the model that suits its images.
	PreparedModels []string
	// SlotCount is the number of tasks that train at once. 0 selects the stored limit, or half of the logical cores.
	SlotCount int
	// MaxUplinkKbps caps the uplink, in units of 1,000 bit/s. 0 means no cap.
	MaxUplinkKbps int
	// ProxyURL is an HTTP CONNECT proxy for the connection to the coordinator.
	ProxyURL string
	// ListenAddress is the loopback address of the local API. Empty selects a free port.
	ListenAddress string
	// LANListenAddress, if set, also serves the local API and the designer's page with TLS.
	LANListenAddress string
	// Release is the version of this build, which the administrator sees.
	Release string
	// HookCommand, if set, is a shell command that is run for each event.
	HookCommand string
	// WorkspaceQuotaBytes bounds the photos and sketches that each account keeps. 0 selects a default.
	WorkspaceQuotaBytes uint64
	// WorkerListenAddress is the address of the TLS port for workers. Empty opens none.
	WorkerListenAddress string
	// Observer, if set, records the traffic with the coordinator.
	Observer client.Observer
	// Logger is nil to discard logs.
	Logger *slog.Logger

	// gateway is set by Run. Without it, the agent opens and closes its own.
	gateway *localapi.Gateway
	// roleTraffic is set by Run.
	roleTraffic *roleTraffic
	// isIsolated is set by Run for an agent that must not reach the coordinator.
	isIsolated bool
	// Standby is set by Run. Without it, the agent can have no standby.
	Standby *standby.Home
	// Data, if set, replaces the data directory.
	Data styles.DataSource
	// ConfigureCompute, if set, changes the configuration of the compute engine before it is opened.
	ConfigureCompute func(*compute.Config)
	// NewCodec, if set, replaces mixes.NewCodec.
	NewCodec func(plan *model.Layout) mixes.Codec

	// fileSystem holds the store. Tests replace it with one that drops unsynced writes.
	fileSystem vfs.FS
	// conflictCheckInterval is that of mixes.Config. Tests shorten it.
	conflictCheckInterval time.Duration
	// newCoordinator is decisions.NewCoordinator, except in a test.
	newCoordinator func(*client.Client) decisions.Coordinator
	// coordinatorTimeout is that of localapi.Config. Tests shorten it.
	coordinatorTimeout time.Duration
}

// Model is a built-in model.
type Model = training.Model

func (c *Config) applyDefaults(joinedDataDirectory string) error {
	c.DataDirectory = cmp.Or(c.DataDirectory, joinedDataDirectory)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.fileSystem = cmp.Or(c.fileSystem, vfs.Default)
	c.roleTraffic = cmp.Or(c.roleTraffic, new(roleTraffic))
	if c.newCoordinator == nil {
		c.newCoordinator = decisions.NewCoordinator
	}
	c.conflictCheckInterval = cmp.Or(c.conflictCheckInterval, mixes.DefaultConflictCheckInterval)
	if c.Observer == nil {
		c.Observer = client.NopObserver{}
	}
	if c.NewCodec == nil {
		c.NewCodec = mixes.NewCodec
	}
	if len(c.Models) == 0 {
		c.Models = compute.ListBuiltInModels()
	}
	if c.Data == nil && c.DataDirectory == "" {
		return errors.New("the studio has no data directory; pass --data DIR, where DIR holds photos/ and sketches/")
	} else if c.Data == nil {
		c.Data = styles.DirectorySource(c.DataDirectory)
	}
	return nil
}
