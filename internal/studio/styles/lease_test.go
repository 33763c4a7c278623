package styles

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func TestScanWithoutALeaseRecordsOnlyDeletions(t *testing.T) {
	t.Parallel()
	for name, changePairs := range map[string]func(*fixture){
		"new style": func(f *fixture) { f.writePairs("styles/ben", pairCount) },
		"moved pair": func(f *fixture) {
			for _, side := range []string{"photos", "sketches"} {
				require.NoError(f.t, os.Rename(filepath.Join(f.directory, "styles/anna", side, "000001.png"), filepath.Join(f.directory, side, "moved.png")))
			}
		},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writePairs("styles/anna", pairCount)
			f.restartLibrary()
			f.stopLibrary()
			earlier := f.decisions.GetPolicy().Records
			var err error
			f.decisions, err = decisions.Open(decisions.Config{
				Studio: "own", Store: f.records, Coordinator: f.coordinator, Logger: slog.New(slog.DiscardHandler),
				ConfirmLease: func(context.Context) error { return policy.ErrOffline },
			})
			require.NoError(t, err)
			changePairs(f)
			removeFirstPair(t, f.directory)
			f.restartLibrary()
			require.Contains(t, f.GetScanProblem(), "the changes of the data directory wait", name)
			require.Len(t, f.decisions.GetPolicy().Membership.ListContentIDsInUse(""), pairCount-1, name)
			for id, record := range f.decisions.GetPolicy().Records {
				for _, assignment := range record.GetMembership().GetAssignments() {
					require.True(t, earlier[id] != nil || assignment.GetIsAbsent(), name)
				}
				require.True(t, earlier[id] != nil || len(record.GetSharing())+len(record.GetMembership().GetStyles()) == 0, name)
			}
		})
	}
}
