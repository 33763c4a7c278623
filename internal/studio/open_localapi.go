package studio

import (
	"log/slog"

	"github.com/sketchmix/sketchmix/internal/studio/localapi"
)

func newGateway(config Config, logger *slog.Logger) *localapi.Gateway {
	return localapi.NewGateway(localapi.GatewayConfig{Home: config.Home, ListenAddress: config.ListenAddress, GetPeer: config.Standby.GetPeer,
		ExplainMissingAgent: config.Standby.ExplainMissingAgent, Logger: logger})
}

func (a *Agent) openLocalAPI() (err error) {
	if a.gateway = a.config.gateway; a.gateway == nil {
		a.gateway = newGateway(a.config, a.logger)
	}
	a.localAPI, err = localapi.Listen(localapi.Config{
		Home: a.config.Home, Studio: a.studio, Gateway: a.gateway, LANListenAddress: a.config.LANListenAddress,
		KeyFingerprint: a.credentials.GetIdentity().KeyFingerprint, IsIsolated: a.config.isIsolated,
		HookCommand: a.config.HookCommand, WorkspaceQuotaBytes: a.config.WorkspaceQuotaBytes, CoordinatorTimeout: a.config.coordinatorTimeout,
		Group: a.group, Store: a.store, Records: a.records, Ledger: a.ledger, Client: a.client, ByteCounts: &a.byteCounts,
		Compute: a.compute, Decisions: a.decisions, Deposits: a.deposits, RepairFile: a.mirror.RepairWorkspaceFile,
		Catalog: a.catalog, Mixes: a.mixes, Events: a.events, Detector: a.detector, Standby: a.config.Standby, Logger: a.logger, Release: a.config.Release,
	})
	return err
}
