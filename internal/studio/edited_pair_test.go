package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

func TestEditedPairEndsTheDepositOutsideActiveHours(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sketches,running", "sketches,stopped", "photos,running", "photos,stopped"} {
		t.Run(name, func(t *testing.T) {
			side, isAgentStopped := strings.Split(name, ",")[0], strings.HasSuffix(name, "stopped")
			s := newDepositScenario(t)
			requester := s.addRequester("b")
			startAgents(s.owner)
			s.waitForDeposit("", 1)
			mix := requester.createMix("")
			requester.requireHead(mix)
			hours := time.Now().Add(6*time.Hour).Format("15:04") + "-" + time.Now().Add(7*time.Hour).Format("15:04")
			callAgent(s.owner, s.owner.api.UpdateLimits, &apiv1.ComputeLimits{ActiveHours: &hours})
			if isAgentStopped {
				s.owner.stopAgent()
			}

			otherDirectory := t.TempDir()
			writeStyle(t, otherDirectory, 9, dataset.MinPairCount)
			paths, err := filepath.Glob(filepath.Join(s.directory, side, "*"))
			require.NoError(t, err)
			edited, err := os.ReadFile(filepath.Join(otherDirectory, side, filepath.Base(paths[0])))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(paths[0], edited, 0o600))
			if isAgentStopped {
				s.owner.startAgent()
			}
			coordinatortest.WaitUntil(t, "the deposit has ended", func() bool {
				_, err := requester.downloadDeposit(mix)
				return apiv1.FindRefusal(err) != nil
			})
		})
	}
}

func TestRewrittenEqualFilesKeepTheDeposit(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	startAgents(s.owner)
	mix := requester.createMix("")
	requester.requireHead(mix)
	s.owner.stopAgent()
	writeStyle(t, s.directory, 1, ownerPairCount)
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	requester.requireHead(mix)
	require.Len(t, s.listUploads(), 1)
}
