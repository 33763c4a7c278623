package studio

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// recoveryScenario has a live home with a backup, and a data directory whose pairs change at most once each.
type recoveryScenario struct {
	t                          *testing.T
	live                       *testStudio
	archive                    []byte
	directory, sourceDirectory string
	changeCount                int
}

func startRecoveryScenario(t *testing.T) *recoveryScenario {
	const maxChangeCount = 12
	_, studios := enrollStudios(t, 1)
	s := &recoveryScenario{t: t, live: studios[0], directory: t.TempDir(), sourceDirectory: t.TempDir()}
	writeStyle(t, s.directory, 1, dataset.MinPairCount+maxChangeCount)
	writeStyle(t, filepath.Join(s.directory, dataset.StylesDirectory, "anna"), 2, 2)
	writeStyle(t, s.sourceDirectory, 3, maxChangeCount)
	s.live.config.Data = styles.DirectorySource(s.directory)
	startAgents(s.live)
	s.live.waitForCommittedScan()
	s.archive = s.live.writeStudioArchive()
	return s
}

// changePair applies kind in directory, and returns the name of the pair's files.
func (s *recoveryScenario) changePair(directory, kind string) (name string) {
	index := s.changeCount
	s.changeCount++
	source, target := directory, filepath.Join(directory, dataset.StylesDirectory, "anna")
	switch kind {
	case "delete":
		deletePair(s.t, directory, index)
		return ""
	case "add":
		source, target = s.sourceDirectory, directory
	case "add private":
		source = s.sourceDirectory
	}
	name = fmt.Sprintf("changed-%d.png", index)
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(s.t, os.Rename(filepath.Join(source, side, fmt.Sprintf("%06d.png", index)), filepath.Join(target, side, name)))
	}
	return name
}

func (s *recoveryScenario) restartLiveHome() *policy.Policy {
	startAgents(s.live)
	return s.live.waitForCommittedScan()
}

// Each seed changes pairs after the backup, before the copy's scan, and before the live home's return.
func TestRandomPairChangesAroundARecovery(t *testing.T) {
	kinds := []string{"add", "delete", "move", "add private"}
	for seed, copyOnlyKind := range []string{"", "", "", "", "delete", "move", "add private"} {
		t.Run(fmt.Sprint(seed, copyOnlyKind), func(t *testing.T) {
			s, random := startRecoveryScenario(t), rand.New(rand.NewPCG(uint64(seed), 0))
			changePairs := func(minCount int) {
				for range minCount + random.IntN(2) {
					s.changePair(s.directory, kinds[random.IntN(len(kinds))])
				}
			}
			changePairs(0)
			s.live.waitForCommittedScan()
			s.live.stopAgent()
			s.changePair(s.directory, kinds[seed%len(kinds)])
			changePairs(0)
			copyDataDirectory := s.directory
			if copyOnlyKind != "" {
				copyDataDirectory = copyDirectory(t, s.directory)
				s.changePair(copyDataDirectory, copyOnlyKind)
			}
			require.NoError(t, s.live.reportFromRecoveryCopy(s.archive, copyDataDirectory))
			changePairs(1)
			if current := s.restartLiveHome(); copyOnlyKind == "" {
				require.NoError(t, current.CheckOfflineUse())
				require.False(t, current.LacksRecords())
			} else {
				require.ErrorIs(t, current.CheckOfflineUse(), policy.ErrStale)
				require.ErrorIs(t, current.CheckAdmission(""), policy.ErrStale)
			}
		})
	}
}

func TestKnownBugPairThatOnlyARestoredCopyHasSeenMakesTheLiveHomeStale(t *testing.T) {
	s := startRecoveryScenario(t)
	s.live.stopAgent()
	name := s.changePair(s.directory, "add")
	require.NoError(t, s.live.reportFromRecoveryCopy(s.archive, s.directory))
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.Remove(filepath.Join(s.directory, side, name)))
	}
	knownbug.ExpectFailure(t, "recovery-undo", s.restartLiveHome().CheckOfflineUse())
}
