package backup

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

type rosterSource struct {
	*fakeSource
	roster *apiv1.Roster
}

func (s rosterSource) GetRoster() *apiv1.Roster { return s.roster }

func TestReturningNodeKeepsTheRosterOfALostHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &fakeSource{write: func(io.Writer) error { return nil }}
		first, home := newTestScheduler(t, source)
		for _, roster := range []*apiv1.Roster{
			{AuditEventCount: 7}, {AuditEventCount: 8}, {AuditEventCount: 9, RestoreUnixMs: 1}, {AuditEventCount: 10, RestoreUnixMs: 1},
		} {
			runScheduler(t, NewScheduler(first.schedule, first.credentials, rosterSource{source, roster}, first.logger), 5*time.Second)
		}
		rosters, failures := ReadRosters(first.schedule.Directory, home)
		require.Empty(t, failures)
		var eventCounts []uint64
		for _, roster := range rosters {
			eventCounts = append(eventCounts, roster.GetAuditEventCount())
		}
		require.ElementsMatch(t, []uint64{8, 10}, eventCounts)
	})
}
