package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestMovedHomeIsNoSecondAgent(t *testing.T) {
	for name, isRestored := range map[string]bool{"copied": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			_, studios := enrollStudios(t, 1)
			original := studios[0]
			startAgents(original)
			moved := newTestStudio(t, copyDirectory(t, original.config.Home), 7, original.config.Models[0].Definition)
			if isRestored {
				require.NoError(t, os.Remove(filepath.Join(moved.config.Home, "instances.json")))
			}
			// A stopped agent counts as online for some seconds. The original stops after the refusal, so that one is certain.
			moved.startAgent()
			coordinatortest.WaitUntil(t, "the moved agent is refused", func() bool {
				return moved.agent.mixes.IsTentativelyFenced() || moved.agent.mixes.IsFenced()
			})
			require.Empty(t, moved.getStatus().GetProblem())
			response, err := original.agent.client.GetSharing(original.ctx)
			require.NoError(t, err)
			require.Zero(t, response.GetInstanceConflictUnixMs())
			original.stopAgent()
			coordinatortest.WaitUntil(t, "the moved agent is connected", func() bool { return moved.getStatus().GetIsConnected() })
		})
	}
}
