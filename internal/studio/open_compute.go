package studio

import (
	"net/http"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// dataScanInterval is the time between two checks of the data directory for changed files.
var dataScanInterval = 30 * time.Second

func (a *Agent) openCompute() (err error) {
	config := compute.Config{
		Home: a.config.Home, Studio: a.studio, Models: a.config.Models, PreparedModels: a.config.PreparedModels,
		Data: a.config.Data, MaxScanInterval: dataScanInterval, Limits: &apiv1.ComputeLimits{},
		WorkerListenAddress: a.config.WorkerListenAddress, KeyFingerprint: a.credentials.GetEnrollmentFingerprint(), Records: a.records,
		Identity: styles.HomeIdentity{
			Own: a.credentials.GetIdentity().KeyFingerprint, Enrollment: a.credentials.GetEnrollmentFingerprint(),
			IsRestoredCopy: backup.HasOnlyRestoredState(a.config.Home),
		},
		Group: a.group, Observer: a.config.Observer, Logger: a.logger,
		Decisions: a.decisions, GetFeatureLevel: a.client.GetFeatureLevel, OnStyleEnded: a.catalog.DeleteDescription,
		ReportEvent:   func(kind, message string) { a.detector.ReportEvent(kind, message) },
		ReportBacklog: a.client.SetBacklog, SetUplinkLimit: a.client.SetUplinkLimit,
		IsCutOff:             a.config.Standby.IsCutOff,
		ListStandbyAddresses: func() []string { return a.config.Standby.GetPeer().GetWorkerAddresses() },
		SelectPeerHandler:    a.config.Standby.NewPeerRouter(http.HandlerFunc(a.servePeer)),
		ListRotatedKeySeeds:  a.keyring.ListWorkerPortSeeds,
		OnChange: func() {
			a.mixes.ReconcileMixes()
			a.catalog.RequestPublication()
			a.deposits.RequestPlan()
		},
		OnModelDisabled: func(name string) error { return a.mixes.LeaveModelMixes(name) },
		OnModelReplaced: func(name string) error { return a.mixes.LeaveReplacedModelMixes(name) },
	}
	if a.config.SlotCount != 0 {
		config.Limits.SlotCount = new(uint32(a.config.SlotCount))
	}
	if a.config.MaxUplinkKbps != 0 {
		config.Limits.MaxUplinkKbps = new(uint32(a.config.MaxUplinkKbps))
	}
	if a.config.ConfigureCompute != nil {
		a.config.ConfigureCompute(&config)
	}
	a.compute, err = compute.Open(config)
	return err
}
