package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestLateWideningUndoesNoRestrictionOfEitherHome(t *testing.T) {
	for _, restrictingIndex := range []int{0, 1} {
		coordinator := newFakeCoordinator(&apiv1.Sharing{Studios: []string{"a"}})
		agent := coordinator.joinLog("first", nil)
		require.NoError(t, agent.connectSession())
		restricting := []*Log{agent, coordinator.openLog(agent.copyRecords())}[restrictingIndex]
		shareWithTag := func(tag string) error {
			ctx, _ := agent.GuardWidenings(t.Context(), tag)
			return agent.SetSharing(ctx, SharingCommand{Author: "owner", Sharing: &apiv1.Sharing{Studios: partners}})
		}
		earlierTag := agent.GetPolicy().ComputeRestrictionTag()
		require.NoError(t, restricting.shareWith())
		require.NoError(t, restricting.connectSession())
		require.ErrorIs(t, shareWithTag(earlierTag), ErrLateWidening)
		require.False(t, coordinator.point.GetSharing().IsShared())
		require.NoError(t, shareWithTag(agent.GetPolicy().ComputeRestrictionTag()))
		require.Equal(t, partners, coordinator.point.GetSharing().GetStudios())
	}
}
