package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestMergedRosterHasTheLatestReportedLog(t *testing.T) {
	newRoster := func(restoreUnixMs int64, isReported bool, ids ...uint64) *apiv1.Roster {
		return &apiv1.Roster{
			FormatVersion: 3, RestoreUnixMs: restoreUnixMs, Studios: []*apiv1.Studio{newTestStudio("key", uint64(len(ids)))},
			Histories: map[string]*apiv1.StudioHistory{"a": {CommittedLog: &apiv1.CommittedLog{Ids: ids}, IsReported: isReported}},
		}
	}
	mergeIDs := func(others ...*apiv1.Roster) []uint64 {
		merged, _ := mergeRosters(newRoster(0, true, 1), others, 0, 1, 1000)
		return merged.Histories["a"].GetCommittedLog().GetIds()
	}
	replaced := newRoster(0, true, 1, 2, 3)
	require.Equal(t, []uint64{1}, mergeIDs())
	require.Equal(t, []uint64{1, 2, 3}, mergeIDs(replaced))
	require.Equal(t, []uint64{1, 2, 3}, mergeIDs(replaced, newRoster(500, false, 1)))
	require.Equal(t, []uint64{1, 3}, mergeIDs(replaced, newRoster(500, true, 1, 3)))
}
