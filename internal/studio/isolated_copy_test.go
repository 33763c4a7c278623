package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestRestoredHomeThatWasCompleteFollowsAfterAChangeOfItsDirectory(t *testing.T) {
	for name, isPromoted := range map[string]bool{"adds a standby and loses state": false, "is promoted and moves": true} {
		t.Run(name, func(t *testing.T) {
			_, studios := enrollStudios(t, 1)
			var laptop, desk, restored *testHome
			if isPromoted {
				laptop, desk = startHomes(studios[0])
				restored = laptop.restoreNewHome(laptop.writeStudioArchive())
				desk.stopAgent()
				laptop.stopAgent()
				home, summary := restored.waitForExpiredLease()
				require.NoError(t, home.Promote(restored.ctx, summary.Lease))
				restored = startLaptop(restored.testStudio)
				desk.startRoles()
				restored.waitForStandby()
			} else {
				laptop = startLaptop(studios[0])
				restored = laptop.restoreNewHome(laptop.writeStudioArchive())
				laptop.stopAgent()
				restored, desk = startHomes(restored.testStudio)
			}
			restored.stopAgent()
			desk.waitUntilReady()
			if isPromoted {
				movedHome := filepath.Join(t.TempDir(), "moved")
				require.NoError(t, os.CopyFS(movedHome, os.DirFS(restored.config.Home)))
				restored.config.Home = movedHome
			} else {
				require.NoError(t, os.RemoveAll(pki.GetStateDirectory(restored.config.Home)))
			}
			desk.waitForAgent("the standby is out of sync", func(status *apiv1.AgentStatus) bool { return !status.GetStandby().GetIsSynchronized() })
			restored.startRoles()
			coordinatortest.WaitUntil(t, "the home follows or runs an agent", func() bool {
				return restored.current.Load() != nil || desk.getStatus().GetStandby().GetIsSynchronized()
			})
			require.True(t, restored.current.Load() == nil, "the home runs an isolated agent")
		})
	}
}
