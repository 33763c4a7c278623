// Package studio is a studio's agent. It owns the studio's data set, generators and uplink, holds one session to the
// coordinator, and serves the local API.
//
// The agent is level-triggered. Each event replaces a mix's status, and reconcileWork compares the work that this status asks
// for with the work in progress. Nothing depends on having seen earlier events, so a restart, a wiped or rolled-back state
// directory and a cloned agent all take the normal path.
package studio

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/admin"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/ledger"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

// retryInterval separates the attempts of a coordinator call that failed although the client retries by itself.
const retryInterval = time.Second

// Agent is one studio's agent. Any number may run in one process.
type Agent struct {
	config      Config
	studio      string
	logger      *slog.Logger
	credentials *pki.Credentials
	accounts    *account.Registry
	store       *store.Store
	ledger      *ledger.Ledger
	dial        client.DialFunc
	linkBytes   client.ByteCounts
	client      *client.Client
	catalog     *catalog
	dispatcher  *dispatcher
	listener    net.Listener
	lan         lanEndpoint
	executors

	// ctx is the agent's lifetime. stop ends it, with a fatal error as the cause if there is one.
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// historyTrigger and recoveryTrigger wake the loops of the same names.
	historyTrigger, recoveryTrigger chan struct{}
	// consentMutex orders the changes of the consent files. It is taken before mutex.
	consentMutex sync.Mutex
	// modelMutex orders the changes of the enabled models. It is taken before mutex.
	modelMutex sync.Mutex

	// mutex guards the fields below, every liveMix, and each read-modify-write of a mix record.
	mutex sync.Mutex
	// liveMixes holds exactly the mixes whose record has no final state.
	liveMixes map[uint64]*liveMix
	watchers  map[*watcher]struct{}
	consent   consent
	deletions deletions
	// progressWriteCount is the store's write count after the latest record that is new, has ended or has a newer version.
	progressWriteCount uint64
	// hasSynchronized stays set once isConnected has been.
	isConnected, hasSynchronized bool
	sessionProblem               string
}

// New opens the agent's home and listens on the local API's address. The caller must call Run, which releases both.
func New(config Config) (*Agent, error) {
	credentials, err := pki.OpenRoleCredentials(config.Home, pki.RoleStudio)
	if err != nil {
		return nil, err
	}
	if err := config.applyDefaults(credentials.GetProfile().DataDirectory); err != nil {
		return nil, err
	}
	studio := credentials.GetIdentity().Name
	agent := &Agent{
		config: config, studio: studio, logger: config.Logger.With("studio", studio), credentials: credentials,
		historyTrigger: make(chan struct{}, 1), recoveryTrigger: make(chan struct{}, 1),
		liveMixes: map[uint64]*liveMix{}, watchers: map[*watcher]struct{}{},
	}
	if agent.store, err = store.Open(config.fileSystem, store.GetDirectory(config.Home), store.FormatOwner(credentials), agent.logger); err != nil {
		return nil, err
	}
	agent.ctx, agent.stop = context.WithCancelCause(context.Background())
	if err := agent.openComponents(); err != nil {
		agent.stop(nil)
		return nil, errors.Join(err, agent.closeComponents())
	}
	return agent, nil
}

func (a *Agent) openComponents() (err error) {
	// Pebble creates directories that other users can read, and the home may be one too.
	if err := os.Chmod(pki.GetStateDirectory(a.config.Home), 0o700); err != nil {
		return err
	}
	if a.accounts, err = account.Open(a.config.Home); err != nil {
		return err
	}
	if a.consent, err = a.readConsent(); err != nil {
		return err
	}
	if a.catalog, err = newCatalog(a.config); err != nil {
		return err
	}
	if a.dial, err = client.NewCountingDialer(a.config.ProxyURL, &a.linkBytes); err != nil {
		return err
	}
	a.ledger = ledger.New(a.store, a.linkBytes.Sent.Load)
	a.client, err = client.New(client.Config{
		Studio: a.studio, Addresses: a.credentials.GetAddresses(), TLS: a.credentials.GetClientTLS(), Dial: a.dial, Logger: a.logger,
		Observer: linkObserver{a.config.Observer, a}, OnAddressesChanged: a.storeAddresses,
		MaxUplinkBytesPerSecond: a.config.MaxUplinkKbps * 1000 / 8,
	})
	if err != nil {
		return err
	}
	a.dispatcher = newDispatcher(a.config.SlotCount, a.client.SetBacklog)
	if err := a.openExecutors(); err != nil {
		return err
	}
	if err := a.loadDeletions(); err != nil {
		return err
	}
	if err := a.loadLiveMixes(); err != nil {
		return err
	}
	return a.openListeners()
}

// Run serves until ctx ends, and then returns nil, or until the data set or the store fails.
func (a *Agent) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { a.stop(nil) })()
	a.startGoroutine(a.runLedgerLoop)
	a.goroutines.Go(func() { admin.RunRenewalLoop(a.ctx, a.credentials, a.dial, a.logger) })
	a.startGoroutine(a.runHistoryLoop)
	a.startGoroutine(a.serveWorkers)
	a.startGoroutine(func(ctx context.Context) error {
		// Other studios proceed at once without an offline member, but wait for one that is online and not ready.
		if err := a.loadInitialData(ctx); err != nil {
			return err
		}
		a.startGoroutine(a.runDataLoop)
		a.startGoroutine(a.runRecoveryLoop)
		return a.runSessionLoop(ctx)
	})
	a.serveLocalAPI()
	a.goroutines.Wait()
	err := context.Cause(a.ctx)
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	return errors.Join(err, a.closeComponents())
}

func (a *Agent) closeComponents() error {
	var err error
	if a.workerListener != nil {
		a.workerListener.Close()
	}
	if a.client != nil {
		a.client.Close()
		err = a.ledger.Flush(time.Now())
	}
	return errors.Join(err, a.store.Close())
}

// startGoroutine runs function until the agent stops. An error before that is fatal.
func (a *Agent) startGoroutine(function func(context.Context) error) {
	a.goroutines.Go(func() { a.stopOnError(function(a.ctx)) })
}

// stopOnError stops the agent if err is not nil. An agent that cannot use its store must not act on what it remembers.
func (a *Agent) stopOnError(err error) {
	if err != nil {
		a.stop(err)
	}
}

// runLocked calls function with the mutex held, unless ctx is done. An error of function is one of the store.
func (a *Agent) runLocked(ctx context.Context, function func() error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	return a.checkStoreError(function())
}

// checkStoreError stops the agent on an error of the store. That cancels all work, so no mix is left because of it.
func (a *Agent) checkStoreError(err error) error {
	if err != nil {
		err = fmt.Errorf("state directory: %w", err)
		a.stop(err)
	}
	return err
}

func (a *Agent) storeAddresses(addresses []string) {
	if err := a.credentials.SetAddresses(addresses); err != nil {
		a.logger.Warn("cannot store the node addresses", "error", err)
	}
}

// callWithRetry repeats call until it succeeds, is refused, or ctx ends.
func callWithRetry[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if err == nil || apiv1.FindRefusal(err) != nil {
			return result, err
		}
		if err := clock.Sleep(ctx, retryInterval); err != nil {
			return result, err
		}
	}
}

// sendTrigger wakes the loop that waits on trigger, a channel of capacity 1.
func sendTrigger(trigger chan<- struct{}) {
	select {
	case trigger <- struct{}{}:
	default:
	}
}

func waitForTrigger(ctx context.Context, trigger <-chan struct{}) error {
	select {
	case <-trigger:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
