// Package mixes runs a studio's part in its mixes: rounds, uploads, the generator and its recovery.
//
// The package is level-triggered. Each event replaces a mix's status, and reconcileWorkLocked compares the work that this status asks
// for with the work in progress. Nothing depends on having seen earlier events, so a restart and a wiped or rolled-back state
// directory take the normal path.
package mixes

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/ledger"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// Config holds the settings and dependencies of a Runner.
type Config struct {
	Home, Studio string
	// RetiredModels can no longer be trained.
	RetiredModels []string
	// ConflictCheckInterval is DefaultConflictCheckInterval, except in a test.
	ConflictCheckInterval time.Duration
	// DescribeOutage, if set, says what a cluster that accepts no session waits for.
	DescribeOutage func() string
	// HasStandby, if set, reports whether the studio has two homes. A fence is then an ordinary takeover.
	HasStandby func() bool
	// GetReplicationTime, if set, returns a time before which a takeover keeps every write, or the zero time.
	GetReplicationTime func() time.Time
	// KeepsGenerators is set in a restored copy of the home, which does not adopt another home's deletion of a mix with a generator.
	KeepsGenerators bool
	// RepairGenerator, if set, replaces a missing or damaged generator with the standby's copy.
	RepairGenerator func(ctx context.Context, mix uint64)
	// NewCodec is the function NewCodec, except in a load test.
	NewCodec func(plan *model.Layout) Codec
	// OnChange receives each change of a record, and returns the events to store with it. previous is nil for a new record, which
	// isHistory marks as one whose end a lost state directory held. OnChange must not block or call the runner.
	OnChange func(previous, current *storepb.MixRecord, isHistory bool) []*storepb.Event

	// Credentials identify the key that a stored refusal of the session concerns.
	Credentials *pki.Credentials

	Instance  *Instance
	Group     *lifecycle.Group
	Store     *store.Store
	Records   *records.Store
	Ledger    *ledger.Ledger
	Client    *client.Client
	Compute   *compute.Engine
	Decisions *decisions.Log
	Keyring   *sealing.Keyring
	Observer  client.Observer
	Logger    *slog.Logger
}

// Runner applies the session's events to the live mixes, and is the only writer of the mix records. It is safe for concurrent use.
type Runner struct {
	*session
	*recordKeeper
	*generatorTrainer
	*generatorRecovery

	config  Config
	studio  string
	group   *lifecycle.Group
	store   *store.Store
	ledger  *ledger.Ledger
	client  *client.Client
	compute *compute.Engine
	logger  *slog.Logger
	// The triggers wake the loops of the same names.
	historyTrigger, pauseTrigger chan struct{}
	// listTrigger makes runHistoryLoop only copy the list.
	listTrigger chan struct{}
	// memberCallSlots has maxMemberCallCount.
	memberCallSlots *semaphore.Weighted
	// generatorMutexes order the writes of each mix's generator file. One is taken before mutex.
	generatorMutexes [16]sync.Mutex

	// enforcementMutex makes each EnforceOwnerDecisions wait for the abort of an earlier one. It is taken before mutex.
	enforcementMutex sync.Mutex

	// mutex guards the fields below, every liveMix, and each read-modify-write of a mix record.
	mutex sync.Mutex
	// liveMixes holds exactly the mixes whose record has no final state.
	liveMixes map[uint64]*liveMix
	watchers  map[*Watcher]struct{}
	// depositUploads holds the uploads of deposits and their keys whose bytes may wait in the connection's buffers.
	depositUploads map[*openUpload]struct{}
	// blockedRecoveryTimes holds, by model, since when a recovery has lacked a trainer.
	blockedRecoveryTimes map[string]time.Time
	// unlistedMixCount counts the calls of countUnlistedMixLocked.
	unlistedMixCount uint64
}

// Open restores the stored mixes. None of them works before Run.
func Open(config Config) (*Runner, error) {
	runner := &Runner{
		config: config, studio: config.Studio, group: config.Group, store: config.Store, ledger: config.Ledger,
		client: config.Client, compute: config.Compute, logger: config.Logger,
		historyTrigger: make(chan struct{}, 1), listTrigger: make(chan struct{}, 1), pauseTrigger: make(chan struct{}, 1),
		liveMixes: map[uint64]*liveMix{}, watchers: map[*Watcher]struct{}{},
		depositUploads: map[*openUpload]struct{}{}, memberCallSlots: semaphore.NewWeighted(maxMemberCallCount),
	}
	runner.recordKeeper, runner.generatorRecovery = newRecordKeeper(&runner.config), newGeneratorRecovery(&runner.config, runner)
	runner.session, runner.generatorTrainer = &session{config: &runner.config}, newGeneratorTrainer(&runner.config)
	if err := errors.Join(runner.loadUnreplicatedEnds(), runner.applyMigratedFacts()); err != nil {
		return nil, err
	}
	if err := runner.reconcileRequestedMixes(); err != nil {
		return nil, err
	}
	if err := runner.loadLiveMixes(); err != nil {
		return nil, err
	}
	if err := runner.rewindListCursor(); err != nil {
		return nil, err
	}
	return runner, runner.recordDeferredResponses()
}

// Run holds the session to the coordinator until ctx ends.
func (r *Runner) Run(ctx context.Context) error {
	r.group.StartLoop(r.runHistoryLoop)
	r.group.StartLoop(r.runRecoveryLoop)
	r.group.StartLoop(r.runScrubLoop)
	r.group.StartLoop(r.partners.Run)
	r.group.StartLoop(r.runStateLoop)
	r.group.StartLoop(r.runPauseLoop)
	r.group.StartLoop(r.runConflictLoop)
	r.group.StartLoop(r.runReplicatedEndLoop)
	r.ReconcileMixes()
	return r.runSessionLoop(ctx, r, r.EndLiveMixes)
}

// ReconcileMixes aborts, before it returns, all training and uploads that the consent no longer allows. It also
// applies changes of the data set and of the enabled models.
func (r *Runner) ReconcileMixes() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mix := range r.liveMixes {
		if mix.plan == nil {
			if mix.openModel(); mix.plan != nil && mix.getStatus().GetVersion() > 0 {
				r.restartSession()
			}
		}
		mix.reconcileWorkLocked()
	}
}

// runLocked calls function with the mutex held, unless ctx is done. An error of function is one of the store.
func (r *Runner) runLocked(ctx context.Context, function func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	return r.group.CheckStoreError(function())
}
