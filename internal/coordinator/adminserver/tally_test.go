package adminserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
)

func TestOverviewForgetsMixesWhoseRecordsAreDeleted(t *testing.T) {
	stateMachine := server.NewStateMachine()
	require.NoError(t, stateMachine.Load(kv.Memory{}))
	counter, overview := new(endedMixCounter), new(apiv1.Overview)
	require.NoError(t, counter.addEndedMixes(overview, stateMachine))
	for number := range uint64(mixPageSize + 1) {
		counter.recordMix(&apiv1.Mix{
			Spec: &apiv1.MixSpec{Number: number + 1}, Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_CANCELLED},
		})
	}
	require.NoError(t, counter.addEndedMixes(overview, stateMachine))
	require.Empty(t, overview.GetEndedMixCounts())
	require.Empty(t, overview.GetEndedMixes())
}

func TestOverviewCountsAgainAfterAReload(t *testing.T) {
	stateMachine := server.NewStateMachine()
	require.NoError(t, stateMachine.Load(kv.Memory{}))
	counter := new(endedMixCounter)
	require.NoError(t, counter.addEndedMixes(new(apiv1.Overview), stateMachine))
	counter.counts["complete"], counter.lastNumber = 2, 3 // as in a lost history

	require.NoError(t, stateMachine.Load(kv.Memory{}))
	overview := new(apiv1.Overview)
	require.NoError(t, counter.addEndedMixes(overview, stateMachine))
	require.Empty(t, overview.GetEndedMixCounts())
	require.Zero(t, counter.lastNumber)
}
