package localapi

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const agentReportInterval = time.Second

// manualBackupTable has one record: when CreateBackup last succeeded, in Unix milliseconds.
var manualBackupTable = records.NewTable[int64]("manual-backup-time")

func (s *Server) recordManualBackup() error {
	return s.config.Records.Update(func(batch *records.Batch) error {
		manualBackupTable.Put(batch, "", time.Now().UnixMilli())
		return nil
	})
}

// runAgentReportLoop sends the report whenever it changes, and once in each generation of the cluster, which may have lost it.
func (s *Server) runAgentReportLoop(ctx context.Context) error {
	var sent *apiv1.AgentReport
	var sentGeneration uint64
	for clock.Sleep(ctx, agentReportInterval) == nil {
		manualUnixMs, _, _ := manualBackupTable.Get(s.config.Records, "")
		report := &apiv1.AgentReport{Release: s.config.Release, BackupUnixMs: max(manualUnixMs, s.backups.GetStatus().GetLatestUnixMs())}
		current := s.decisions.GetPolicy()
		hasLevel4, generation := current.IsSynchronized && current.Point.GetToken() != 0, current.Point.GetGeneration()
		if hasLevel4 && (generation != sentGeneration || !proto.Equal(report, sent)) && s.client.ReportAgent(ctx, report) == nil {
			sent, sentGeneration = report, generation
		}
	}
	return nil
}
