package studio

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// waitForFinalScan returns once every pair is decoded, and a further scan adds no record.
func (s *testStudio) waitForFinalScan() {
	library, log := s.agent.compute.Styles, s.agent.decisions
	coordinatortest.WaitUntil(s.t, "a scan adds no record", func() bool {
		recordCount := len(log.GetPolicy().Records)
		require.NoError(s.t, library.WaitForNewScan(s.ctx))
		isImporting := func(status styles.Status) bool {
			return status.State == styles.StateImporting || library.HasUnimportedPairs(status.Name)
		}
		return !slices.ContainsFunc(library.ListStyles(), isImporting) && len(log.GetPolicy().Records) == recordCount
	})
}

func (s *testStudio) waitForCommittedScan() *policy.Policy {
	coordinatortest.WaitUntil(s.t, "the log is synchronized during the final scan, which admits no pair otherwise", func() bool {
		initial := s.agent.decisions.GetPolicy()
		s.waitForFinalScan()
		return initial.IsSynchronized && s.agent.decisions.GetPolicy().Session == initial.Session
	})
	require.NoError(s.t, s.agent.decisions.Synchronize(s.ctx))
	return s.agent.decisions.GetPolicy()
}

// reportFromRecoveryCopy restores archive into a new home, scans directory there, and commits the result. The commit needs no agent,
// which would first wait for the studio's running one to end.
func (s *testStudio) reportFromRecoveryCopy(archive []byte, directory string) error {
	copied := s.restoreNewHome(archive)
	copied.config.Data = styles.DirectorySource(directory)
	copied.startAgent()
	copied.waitForFinalScan()
	copied.stopAgent()
	return useDecisionLog(copied.config.Home, copied.agent.credentials, nil, func(log *decisions.Log, _ *client.Client) error {
		log.BeginSession()
		return log.Synchronize(copied.ctx)
	})
}

func renamePair(t *testing.T, directory string, index int, name string) {
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.Rename(filepath.Join(directory, side, fmt.Sprintf("%06d.png", index)), filepath.Join(directory, side, name)))
	}
}

func deletePair(t *testing.T, directory string, index int) {
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.Remove(filepath.Join(directory, side, fmt.Sprintf("%06d.png", index))))
	}
}

func TestRecoveryInARestoredCopyLeavesTheLiveHomeCurrent(t *testing.T) {
	for _, isDeletedInCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("deleted in the copy: ", isDeletedInCopy), func(t *testing.T) {
			_, studios := enrollStudios(t, 1)
			live, directory := studios[0], t.TempDir()
			styleDirectory := filepath.Join(directory, dataset.StylesDirectory, "anna")
			writeStyle(t, directory, 1, dataset.MinPairCount+4)
			writeStyle(t, styleDirectory, 2, 2)
			live.config.Data = styles.DirectorySource(directory)
			startAgents(live)
			live.waitForCommittedScan()
			archive := live.writeStudioArchive()

			live.stopAgent()
			renamePair(t, directory, 0, "moved.png")
			deletePair(t, directory, 1)
			writeStyle(t, filepath.Join(directory, dataset.StylesDirectory, "added"), 3, 2)
			require.NoError(t, os.RemoveAll(styleDirectory))
			writeStyle(t, styleDirectory, 4, 2)
			renamePair(t, styleDirectory, 0, "first.png")
			renamePair(t, styleDirectory, 1, "second.png")
			startAgents(live)
			live.waitForCommittedScan()
			callAgent(live, live.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})

			if isDeletedInCopy {
				directory = copyDirectory(t, directory)
				deletePair(t, directory, 2)
			}
			require.NoError(t, live.reportFromRecoveryCopy(archive, directory))
			current := live.waitForCommittedScan()
			require.False(t, policy.IsPrivate(current.Sharing, "anna"))
			if isDeletedInCopy {
				require.ErrorIs(t, current.CheckPairs(""), policy.ErrStale)
			} else {
				require.NoError(t, current.CheckOfflineUse())
			}
		})
	}
}

func TestRecoveryBetweenTwoDeletionsLeavesTheLiveHomeCurrent(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	live, directory := studios[0], t.TempDir()
	writeStyle(t, directory, 1, dataset.MinPairCount+4)
	live.config.Data = styles.DirectorySource(directory)
	startAgents(live)
	live.waitForCommittedScan()
	archive := live.writeStudioArchive()
	live.stopAgent()
	deletePair(t, directory, 0)
	require.NoError(t, live.reportFromRecoveryCopy(archive, directory))
	deletePair(t, directory, 1)
	startAgents(live)
	require.True(t, live.waitForCommittedScan().IsCurrent())
}
