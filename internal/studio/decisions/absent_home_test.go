package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumeEndsThePauseOfAnAbsentHome(t *testing.T) {
	t.Parallel()
	for _, pausesAgain := range []bool{false, true} {
		coordinator, agent := startSharingHome(t)
		absent := coordinator.openLog(agent.copyRecords())
		pauseInAbsentHome := func() {
			require.NoError(t, absent.Restrict(absent.GetPolicy().BuildPause()))
			absent.requireConfirmation(t)
		}
		pauseInAbsentHome()
		agent.requireConfirmation(t)
		require.True(t, agent.GetPolicy().IsPaused())
		require.NoError(t, agent.Restrict(agent.GetPolicy().BuildResume()))
		agent.requireConfirmation(t)
		require.False(t, agent.GetPolicy().IsPaused())
		if pausesAgain {
			pauseInAbsentHome()
		}

		merged := coordinator.openLog(append(agent.copyRecords(), absent.copyRecords()...))
		merged.requireConfirmation(t)
		require.Equal(t, pausesAgain, merged.GetPolicy().IsPaused())
	}
}
