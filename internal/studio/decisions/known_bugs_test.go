package decisions

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func startSynchronizedLog(t *testing.T, studios ...string) (*fakeCoordinator, *Log) {
	coordinator := newFakeCoordinator(&apiv1.Sharing{Studios: studios})
	log := coordinator.joinLog("key", nil)
	require.NoError(t, log.connectSession())
	return coordinator, log
}

func TestAgentShowsARestrictionThatTheOtherHomeHasConfirmed(t *testing.T) {
	coordinator, agent := startSynchronizedLog(t, "b", "c")
	other := coordinator.openLog(agent.copyRecords())
	require.NoError(t, other.shareWith("b"))
	require.NoError(t, other.connectSession())
	require.True(t, other.GetPolicy().IsConfirmed())
	var violation error
	if shown := agent.GetPolicy().Sharing.GetStudios(); len(shown) != 1 {
		violation = fmt.Errorf("the agent's list is %v, expected [b]", shown)
	}
	knownbug.ExpectFailure(t, "status-lag", violation)
	require.NoError(t, agent.Synchronize(t.Context()))
	require.Equal(t, []string{"b"}, agent.GetPolicy().Sharing.GetStudios())
}

func TestHomeStaysCurrentAfterARestrictionThatItCouldNotStore(t *testing.T) {
	coordinator, log := startSynchronizedLog(t, "b")
	require.NoError(t, log.admitPairs(1, 2))
	require.NoError(t, log.config.Store.Close())
	require.Error(t, log.Restrict(&policypb.Record{Membership: buildAssignment(membershippb.Status_STATUS_HELD, 1), WithdrawnStyles: []string{""}}))
	require.Error(t, log.Synchronize(t.Context()), "the commit point is not stored either")
	require.True(t, log.GetPolicy().IsConfirmed())
	restarted := coordinator.openLog(log.copyRecords())
	restarted.holdPair(1)
	require.NoError(t, restarted.connectSession())
	knownbug.ExpectFailure(t, "unstored-restriction", restarted.GetPolicy().CheckAdmission(""))
}

func TestRolledBackHomeStaysInAMixThatTheStudioAllows(t *testing.T) {
	coordinator, log := startSynchronizedLog(t, "b")
	backup := log.copyRecords()
	require.NoError(t, log.shareWith("b", "c"))
	rolledBack := coordinator.openLog(backup)
	require.NoError(t, rolledBack.connectSession())
	require.Equal(t, []string{"b", "c"}, coordinator.point.GetSharing().GetStudios())
	var violation error
	if refusal := rolledBack.GetPolicy().DecideMix(buildMixUpload("c").Mix).Refusal; refusal != "" {
		violation = errors.New("the studio leaves the mix, because " + refusal)
	}
	knownbug.ExpectFailure(t, "outdated-list", violation)
}
