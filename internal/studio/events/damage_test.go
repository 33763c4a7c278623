package events

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestEventThatRevertsToItsUnpublishedValueRepeatsNoOther(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	var events []*storepb.Event
	for range 3 {
		events = append(events, &storepb.Event{Event: &apiv1.StudioEvent{Kind: "problem"}})
	}
	require.NoError(t, agent.store.PutReportedCondition(&storepb.ReportedCondition{}, events...))
	agent.publishEvents()
	// A rebuild finds the earlier value of a damaged record.
	events[1].Record = newRecord(apiv1.MixState_MIX_STATE_COMPLETE, &apiv1.MemberStatus{})
	require.NoError(t, agent.store.PutEvent(events[1]))
	require.NoError(t, agent.store.Sync())
	agent.cutPower()

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	response, err := agent.log.ListEvents(ctx, 3)
	require.NoError(t, err)
	require.Empty(t, response.GetEvents())
	require.EqualValues(t, 3, response.GetLastSequence())
}
