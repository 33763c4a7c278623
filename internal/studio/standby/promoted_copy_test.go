package standby

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestOriginalOfAPromotedCopyFollowsOnlyTheOtherHome(t *testing.T) {
	runSimulation(t, 0, func(s *simulation, laptop, desk *machine) {
		desk.stop(false)
		copied := getLocked(s, laptop.copyDirectoryLocked)
		laptop.stop(false)
		copied.startProcess()
		time.Sleep(time.Second)
		require.NotEqual(s.t, promotedCopyExplanation, copied.home.ExplainMissingAgent(s.t.Context()))
		copied.promoteHome()
		laptop.startProcess()
		time.Sleep(time.Minute)
		require.Equal(s.t, promotedCopyExplanation, laptop.home.ExplainMissingAgent(s.t.Context()))
		require.Equal(s.t, promotedCopyExplanation, laptop.home.explainStandby(s.getLease(), nil))
		var violation error
		if getLocked(s, func() bool { return copied.source.follower != laptop }) {
			violation = errors.New("the original does not follow its promoted copy")
		}
		knownbug.ExpectFailure(s.t, "promoted-copy", violation)

		desk.startProcess()
		s.waitUntil(time.Minute, "the other home is in sync", func() bool { return s.lease.IsSynchronized })
		time.Sleep(time.Second)
		copied.stop(true)
		desk.waitForOwnWrite()
		s.waitUntil(time.Minute, "the original is in sync", func() bool {
			return s.lease.IsSynchronized && s.lease.GetStandby().DirectoryId == laptop.directoryID
		})
		require.Empty(s.t, laptop.home.ExplainMissingAgent(s.t.Context()))
	})
}
