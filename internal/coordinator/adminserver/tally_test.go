package adminserver

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestOverviewForgetsMixesWhoseRecordsAreDeleted(t *testing.T) {
	stateMachine := server.NewStateMachine()
	require.NoError(t, stateMachine.Load(kv.Memory{}))
	counter, overview := new(endedMixCounter), new(apiv1.Overview)
	require.NoError(t, counter.addEndedMixes(t.Context(), overview, stateMachine))
	for number := range uint64(mixPageSize + 1) {
		counter.recordMix(&apiv1.Mix{
			Spec: &apiv1.MixSpec{Number: number + 1}, Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_CANCELLED},
		})
	}
	require.NoError(t, counter.addEndedMixes(t.Context(), overview, stateMachine))
	require.Empty(t, overview.GetEndedMixCounts())
	require.Empty(t, overview.GetEndedMixes())
}

func TestOverviewCountsAgainAfterAReload(t *testing.T) {
	stateMachine := server.NewStateMachine()
	require.NoError(t, stateMachine.Load(kv.Memory{}))
	counter := new(endedMixCounter)
	require.NoError(t, counter.addEndedMixes(t.Context(), new(apiv1.Overview), stateMachine))
	counter.counts["complete"], counter.lastNumber = 2, 3 // as in a lost history

	require.NoError(t, stateMachine.Load(kv.Memory{}))
	overview := new(apiv1.Overview)
	require.NoError(t, counter.addEndedMixes(t.Context(), overview, stateMachine))
	require.Empty(t, overview.GetEndedMixCounts())
	require.Zero(t, counter.lastNumber)
}

func TestOverviewAnswersWithIncompleteCountsBeforeItsTimeout(t *testing.T) {
	stateMachine, store := server.NewStateMachine(), kv.Memory{}
	require.NoError(t, stateMachine.Load(store))
	raiseMixNumber, err := (&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: &statepb.StartEpoch{UnixMs: 1000}}}).MarshalVT()
	require.NoError(t, err)
	_, err = stateMachine.Apply(store, [][]byte{raiseMixNumber}, func() error { return nil })
	require.NoError(t, err)
	counter, overview := new(endedMixCounter), new(apiv1.Overview)
	expiredCtx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.NoError(t, counter.addEndedMixes(expiredCtx, overview, stateMachine))
	require.True(t, overview.GetAreEndedMixesIncomplete())
	require.NoError(t, counter.addEndedMixes(t.Context(), overview, stateMachine))
	require.False(t, overview.GetAreEndedMixesIncomplete())
}
