// Package localapi serves the agent's API and page to the studio's designers and owners. Each service_*.go file holds the
// handlers of one subject.
package localapi

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/lru"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/catalog"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/correction"
	"github.com/sketchmix/sketchmix/internal/studio/credit"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/deposits"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/events"
	"github.com/sketchmix/sketchmix/internal/studio/ledger"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/standby"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/terms"
	"github.com/sketchmix/sketchmix/internal/studio/workspace"
)

// Config holds the settings and dependencies of a Server.
type Config struct {
	Home, Studio string
	Gateway      *Gateway
	// LANListenAddress, if set, is also served, with TLS.
	LANListenAddress string
	// Release is the version of this build.
	Release string
	// HookCommand, if set, is run for each event.
	HookCommand string
	// KeyFingerprint tells this home from the studio's other one.
	KeyFingerprint []byte
	// WorkspaceQuotaBytes bounds each account's photos and sketches. 0 selects workspace.DefaultQuotaBytes.
	WorkspaceQuotaBytes uint64
	// CoordinatorTimeout bounds a coordinator call. 0 selects coordinatorTimeout.
	CoordinatorTimeout time.Duration
	// IsIsolated is set in a copy of a home that contacts neither the coordinator nor the studio's agent.
	IsIsolated bool

	Group *lifecycle.Group
	// Store is only read. Mix records are changed through Mixes.
	Store   *store.Store
	Records *records.Store
	Ledger  *ledger.Ledger
	Client  *client.Client
	// ByteCounts is the traffic with the coordinator.
	ByteCounts *client.ByteCounts
	Compute    *compute.Engine
	Decisions  *decisions.Log
	Catalog    *catalog.Publisher
	Mixes      *mixes.Runner
	Deposits   *deposits.Publisher
	Events     *events.Log
	// Detector must receive the changes of Mixes.
	Detector *events.Detector
	// RepairFile is that of workspace.Store.
	RepairFile func(ctx context.Context, name string)
	// Standby may be nil.
	Standby *standby.Home
	Logger  *slog.Logger
}

// Server is the local API. Its fields do not change after Listen.
type Server struct {
	config      Config
	studio      string
	store       *store.Store
	client      *client.Client
	compute     *compute.Engine
	decisions   *decisions.Log
	mixes       *mixes.Runner
	accounts    *account.Registry
	workspaces  *workspace.Store
	corrections *correction.Store
	credits     *credit.Reporter
	withdrawals *terms.Withdrawals
	backups     *backup.Scheduler
	events      *events.Log
	hook        *events.Hook
	calls       callRegistry
	gateway     *Gateway
	catalog     partnerCache
	requests    requestTable
	generators  *lru.Cache[generatorKey, *drawing.Generator]
	photos      *lru.Cache[drawing.PhotoKey, *drawing.Photo]
	groups      *lru.Cache[uint64, []styleGroup]
	timings     *lru.Cache[uint64, string]
	statuses    *lru.Cache[statusKey, *apiv1.MixStatus]
	groupOrders groupOrders
	// bodyBudget bounds the bytes of large requests, and generatorSlots the generators that are in memory outside the cache.
	bodyBudget, generatorSlots *semaphore.Weighted
}

// agentService is the server as an apiv1connect.AgentServiceHandler.
type agentService struct{ *Server }

// Listen reads the accounts and makes the gateway listen. The caller then calls Serve.
func Listen(config Config) (_ *Server, err error) {
	server := &Server{
		config: config, gateway: config.Gateway, studio: config.Studio, store: config.Store, client: config.Client,
		compute: config.Compute, decisions: config.Decisions, mixes: config.Mixes,
		events:      config.Events,
		credits:     credit.NewReporter(config.Studio, config.Records, config.Client),
		withdrawals: terms.NewWithdrawals(config.Records, config.Client.ListNamedPartners),
		corrections: correction.NewStore(config.Records),
		generators:  lru.NewCache[generatorKey, *drawing.Generator](maxCachedGeneratorCount),
		photos:      lru.NewCache[drawing.PhotoKey, *drawing.Photo](photoCacheBytes),
		groups:      lru.NewCache[uint64, []styleGroup](maxCachedRevisionCount),
		timings:     lru.NewCache[uint64, string](maxCachedTimingCount),
		statuses:    lru.NewCache[statusKey, *apiv1.MixStatus](maxCachedTimingCount),
		bodyBudget:  semaphore.NewWeighted(maxDrawRequestBytes), generatorSlots: semaphore.NewWeighted(generatorSlotCount),
	}
	server.backups = &backup.Scheduler{Home: config.Home, Studio: config.Studio, Records: config.Records, WriteArchive: server.writeArchive,
		GetAdmission: server.getAdmission, ConfirmLease: config.Standby.Confirm, FlushStore: server.store.FlushLog}
	if server.accounts, err = openAccounts(config.Home, config.Records, config.Gateway.tokens); err != nil {
		return nil, err
	}
	if err := server.recordOwnerTokenRevocations(); err != nil {
		return nil, err
	}
	if server.hook, err = config.Events.OpenHook(config.HookCommand, config.KeyFingerprint, config.Standby.GetPeer().GetKeyFingerprint()); err != nil {
		return nil, err
	}
	server.hook.WaitForReplication = config.Standby.WaitForReplication
	quotaBytes := cmp.Or(config.WorkspaceQuotaBytes, workspace.DefaultQuotaBytes)
	if server.workspaces, err = workspace.Open(config.Home, config.Records, quotaBytes, config.Logger); err != nil {
		return nil, err
	}
	server.workspaces.RepairFile = config.RepairFile
	return server, config.Gateway.beginRole(config.LANListenAddress, server.accounts.FindProofKey)
}

// openAccounts leaves no workspace of home without an account, although all records may have been lost.
func openAccounts(home string, tables *records.Store, process *account.ProcessTokens) (*account.Registry, error) {
	accountIDs, listErr := workspace.ListAccountIDs(home)
	accounts, err := account.Open(tables, process)
	if err := cmp.Or(listErr, err); err != nil {
		return nil, err
	}
	return accounts, accounts.AddMissingAccounts(accountIDs)
}

func (s *Server) isRequester(spec *apiv1.MixSpec) bool { return spec.GetRequester() == s.studio }

// HasToken reports whether the token with keyID is valid. See agentclient.GetKeyID.
func (s *Server) HasToken(keyID string) bool { return s.accounts.FindProofKey(keyID) != nil }
