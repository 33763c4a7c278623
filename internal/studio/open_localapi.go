package studio

import "github.com/sketchmix/sketchmix/internal/studio/localapi"

func (a *Agent) openLocalAPI() (err error) {
	a.localAPI, err = localapi.Listen(localapi.Config{
		Home: a.config.Home, Studio: a.studio, ListenAddress: a.config.ListenAddress, LANListenAddress: a.config.LANListenAddress,
		HookCommand: a.config.HookCommand, WorkspaceQuotaBytes: a.config.WorkspaceQuotaBytes, CoordinatorTimeout: a.config.coordinatorTimeout,
		Group: a.group, Store: a.store, Records: a.records, Ledger: a.ledger, Client: a.client, ByteCounts: &a.byteCounts,
		Compute: a.compute, Decisions: a.decisions, Deposits: a.deposits,
		Catalog: a.catalog, Mixes: a.mixes, Events: a.events, Detector: a.detector, Standby: a.config.Standby, Logger: a.logger,
	})
	return err
}
