package studio

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func (s *testStudio) scheduleBackups() *apiv1.BackupStatus {
	schedule := &apiv1.BackupSchedule{Directory: s.t.TempDir()}
	require.NoError(s.t, backup.Passphrase{Text: "a long passphrase"}.SetScheduleKey(schedule, 1))
	return callAgent(s, s.api.SetBackupSchedule, &apiv1.SetBackupScheduleRequest{Schedule: schedule})
}

// expireBackup makes the next backup due.
func (s *testStudio) expireBackup() {
	status, _, err := backup.ScheduleTable.Get(s.agent.records, "")
	require.NoError(s.t, err)
	status.LatestUnixMs = time.Now().Add(-72 * time.Hour).UnixMilli()
	require.NoError(s.t, s.agent.records.Update(func(batch *records.Batch) error {
		backup.ScheduleTable.Put(batch, "result", status)
		return nil
	}))
}

func TestLostStoreLogCostsNoRecordOfAScheduledBackup(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	studio := studios[0]
	startAgents(studios...)
	studio.createMix("coats", "b")
	studio.requireFinalState("coats", stateComplete)
	listRecordKeys := func() (keys []string) {
		require.NoError(t, studio.agent.store.ExportRecords(func(key, _ []byte) error {
			keys = append(keys, string(key))
			return nil
		}))
		return keys
	}
	expectedKeys := listRecordKeys()
	studio.scheduleBackups()
	studio.stopAgent()
	logPaths, _ := filepath.Glob(filepath.Join(store.GetDirectory(studio.config.Home), "*.log"))
	require.NotEmpty(t, logPaths)
	for _, path := range logPaths {
		require.NoError(t, os.Remove(path))
	}
	startAgents(studio)
	require.Subset(t, listRecordKeys(), expectedKeys)
}

func TestStudioThatHasLeftBeginsASeriesOfBackups(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	firstPath := studio.scheduleBackups().GetLatestPath()
	callAgent(studio, studio.api.Leave, &apiv1.LeaveRequest{})
	coordinatortest.WaitUntil(t, "the session has ended", func() bool { return studio.agent.mixes.GetSessionStatus().IsRemoved })
	require.NoError(t, os.Remove(filepath.Join(store.GetDirectory(studio.config.Home), "backup-series")))
	studio.expireBackup()
	coordinatortest.WaitUntil(t, "a backup has ended", func() bool {
		status := studio.getStatus().GetBackup()
		return status.GetLatestPath() != firstPath || status.GetProblem() != ""
	})
	require.Empty(t, studio.getStatus().GetBackup().GetProblem())
}
