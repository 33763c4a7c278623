// Package studio assembles a studio's agent from its components:
//
//	mixes     a mix's life: rounds, uploads, the generator and its recovery
//	compute   the data set, the models, scheduling and executors
//	decisions what the owner shares
//	deposits  the shared styles' deposits at the coordinator
//	catalog   the studio's entry in the coordinator's catalogue
//	mirror    the replication to the standby
//	standby   which of the studio's two homes runs the agent
//	localapi  the designers' and owners' API and page
//
// Each component owns its state and its lock. A component calls only those that it imports, and reaches the others through
// the callbacks that this package connects.
package studio

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/model/retired"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/catalog"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/deposits"
	"github.com/sketchmix/sketchmix/internal/studio/events"
	"github.com/sketchmix/sketchmix/internal/studio/ledger"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/localapi"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/mirror"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/witness"
)

// Agent is one studio's agent. Any number may run in one process.
type Agent struct {
	config      Config
	studio      string
	logger      *slog.Logger
	credentials *pki.Credentials
	keyring     *sealing.Keyring
	group       *lifecycle.Group
	store       *store.Store
	records     *records.Store
	ledger      *ledger.Ledger
	dial        client.DialFunc
	byteCounts  client.ByteCounts
	instance    *mixes.Instance
	client      *client.Client
	witness     *witness.Witness
	decisions   *decisions.Log
	catalog     *catalog.Publisher
	compute     *compute.Engine
	mixes       *mixes.Runner
	deposits    *deposits.Publisher
	events      *events.Log
	detector    *events.Detector
	mirror      *mirror.Source
	gateway     *localapi.Gateway
	localAPI    *localapi.Server
	// hasTakenOver is set if the home was the standby before this start.
	hasTakenOver bool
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
		group: lifecycle.NewGroup(),
	}
	if agent.store, err = store.Open(
		config.fileSystem,
		store.GetDirectory(config.Home),
		store.FormatOwner(credentials),
		agent.logger,
	); err != nil {
		return nil, err
	}
	if err := agent.openComponents(); err != nil {
		agent.group.Stop()
		return nil, errors.Join(err, agent.closeComponents())
	}
	return agent, nil
}

func (a *Agent) openComponents() error {
	if err := restrictStateDirectory(pki.GetStateDirectory(a.config.Home), os.Chmod); err != nil {
		return err
	}
	hasLostState := a.store.IsNew() && mixes.HasRegisteredInstance(a.config.Home)
	if hasLostState {
		if err := a.markStateLoss(); err != nil {
			return err
		}
	}
	if err := backup.RemoveStagingDirectories(a.config.Home); err != nil {
		return err
	}
	for _, open := range []func() error{a.openRecords, a.openEvents, a.openKeyring, a.openClient, a.openDecisions, a.openCompute, a.openMixes, a.openMirror, a.openLocalAPI} {
		if err := open(); err != nil {
			return err
		}
	}
	if hasLostState { // The hook of a new store begins with the first event after its opening.
		return a.detector.StoreEvent("state_lost", stateLossMessage)
	}
	return nil
}

func (a *Agent) openRecords() (err error) {
	if a.records, err = migrate.OpenHome(a.config.Home, a.logger); err != nil {
		return err
	}
	a.credentials, err = pki.OpenCredentials(a.config.Home) // The migration changes the profile.
	if err = errors.Join(err, a.store.AttachTables(a.records)); err == nil {
		a.hasTakenOver, err = mirror.RecordTakeover(a.config.Home, a.records, a.store)
	}
	return err
}

func (a *Agent) openKeyring() (err error) {
	a.keyring, err = sealing.OpenKeyring(a.config.Home)
	return err
}

func (a *Agent) openClient() (err error) {
	if a.instance, err = mixes.RegisterInstance(a.config.Home); err != nil {
		return err
	}
	if a.dial, err = client.NewCountingDialer(a.config.ProxyURL, &a.byteCounts); err != nil {
		return err
	}
	if a.config.isIsolated {
		a.dial = refuseIsolatedDial
	}
	reserved := ledger.New(a.store, a.byteCounts.Sent.Load)
	if err := reserved.Reserve(time.Now()); err != nil {
		return err
	}
	a.ledger = reserved
	a.byteCounts.PrepareWrite = func(sizeBytes int) error { return a.group.CheckStoreError(a.ledger.PrepareWrite(sizeBytes)) }
	a.config.roleTraffic.setAgent(a)
	a.client, err = client.New(client.Config{
		Studio: a.studio, Addresses: a.credentials.GetAddresses(), TLS: a.credentials.GetClientTLS(), Logger: a.logger,
		Dial:     enrollment.NewSessionDialer(a.credentials, a.dial),
		Observer: trafficObserver{a.config.Observer, a}, OnAddressesChanged: a.storeAddresses,
		Instances: a.instance.Numbers, IsInstanceTentative: a.instance.IsTentative,
		MaxUplinkBytesPerSecond: a.config.MaxUplinkKbps * 1000 / 8, OnUploadProgress: a.ledger.RecordProgress,
		OnHeadKeysChanged: func() { a.deposits.RequestListing() }, PrepareCommand: a.config.Standby.PrepareCommand,
	})
	a.witness = witness.New(witness.Config{Credentials: a.credentials, Dial: a.dial, GetGeneration: a.client.GetGeneration, Logger: a.logger})
	return err
}

func (a *Agent) openEvents() (err error) {
	if a.events, err = events.Open(a.store, pki.GetStateDirectory(a.config.Home), a.logger); err != nil {
		return err
	}
	a.detector, err = events.OpenDetector(a.studio, a.store)
	return errors.Join(err, migrate.ImportApprovals(a.records, a.store))
}

func (a *Agent) openMixes() (err error) {
	a.mixes, err = mixes.Open(mixes.Config{
		Home: a.config.Home, Studio: a.studio, NewCodec: a.config.NewCodec, Keyring: a.keyring, Credentials: a.credentials,
		DescribeOutage: a.witness.DescribeWait, HasStandby: a.config.Standby.HasStandby, GetReplicationTime: a.config.Standby.GetReplicationTime,
		RetiredModels: retired.ListModelNames(), ConflictCheckInterval: a.config.conflictCheckInterval,
		Group: a.group, Store: a.store, Records: a.records, Ledger: a.ledger, Client: a.client, Compute: a.compute, Decisions: a.decisions,
		Observer: a.config.Observer, Logger: a.logger, Instance: a.instance, KeepsGenerators: backup.IsRestoredCopy(a.config.Home),
		RepairGenerator: func(ctx context.Context, mix uint64) { a.mirror.RepairGenerator(ctx, mix) },
		OnChange: func(previous, current *storepb.MixRecord, isHistory bool) []*storepb.Event {
			if a.deposits != nil && current.GetMix().GetSpec().UsesDeposits() {
				a.deposits.RequestPlan()
			}
			return a.detector.RecordMixChange(previous, current, isHistory)
		},
	})
	a.deposits = deposits.NewPublisher(deposits.Config{
		Records: a.records, Decisions: a.decisions, Client: a.client, Compute: a.compute, Mixes: a.mixes, Keyring: a.keyring,
		Group: a.group, Logger: a.logger,
	})
	return err
}

// GetCompute returns the agent's compute engine.
func (a *Agent) GetCompute() *compute.Engine { return a.compute }

// GetURL returns the URL of the local API.
func (a *Agent) GetURL() string { return a.localAPI.GetURL() }

// Run serves until ctx ends, and then returns nil, or until the data set or the store fails.
func (a *Agent) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, a.group.Stop)()
	a.beginTerm()
	a.group.StartLoop(a.mirror.WatchHome)
	a.group.StartLoop(a.runLedgerLoop)
	a.group.StartGoroutine(func() { enrollment.RunRenewalLoop(a.group.GetContext(), a.credentials, a.dial, a.logger) })
	a.group.StartLoop(a.decisions.RunSynchronizationLoop)
	a.group.StartGoroutine(func() { a.decisions.RunPollLoop(a.group.GetContext(), a.hasAbsentStandby) })
	a.group.StartLoop(a.catalog.Run)
	a.group.StartGoroutine(func() { a.witness.Run(a.group.GetContext()) })
	a.group.StartLoop(a.compute.Run)
	a.group.StartLoop(a.mixes.Run)
	a.group.StartLoop(a.deposits.Run)
	a.localAPI.Serve()
	a.group.Wait()
	err := context.Cause(a.group.GetContext())
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	return errors.Join(err, a.closeComponents())
}

func (a *Agent) hasAbsentStandby() bool {
	status := a.config.Standby.GetStatus()
	return status != nil && !status.GetIsSynchronized()
}

func (a *Agent) closeComponents() error {
	var err error
	if a.gateway != a.config.gateway && a.gateway != nil {
		a.gateway.Close()
	}
	if a.mirror != nil {
		a.mirror.Close()
	}
	if a.compute != nil {
		a.compute.Close()
	}
	if a.client != nil {
		a.client.Close()
	}
	if a.ledger != nil {
		a.config.roleTraffic.setAgent(nil)
		err = a.ledger.Close(time.Now())
	}
	if a.records != nil {
		err = errors.Join(err, a.records.Close())
	}
	return errors.Join(err, a.store.Close())
}

func (a *Agent) storeAddresses(addresses []string) {
	if err := a.credentials.SetAddresses(addresses); err != nil {
		a.logger.Warn("cannot store the node addresses", "error", err)
	}
}
