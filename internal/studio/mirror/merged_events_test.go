package mirror

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestMergedEventThatAwaitsAHookFollowsTheSuccessorsEvents(t *testing.T) {
	t.Parallel()
	appendEvent := func(home *testHome, message string) {
		require.NoError(t, home.store.AppendEvent(&storepb.Event{Event: &apiv1.StudioEvent{Kind: "pairs_shared", Message: message}}))
		require.NoError(t, home.store.Sync())
	}
	previous, successor := newTestHomes(t)
	takeOver(previous, successor)
	appendEvent(previous, "delivered")
	require.NoError(t, previous.store.PutHookState(&storepb.HookState{Position: 1}))
	appendEvent(previous, "undelivered")
	appendEvent(successor, "successor")
	returnAsStandby(previous, successor)
	var messages []string
	require.NoError(t, successor.store.VisitEvents(0, math.MaxInt64, func(stored *storepb.Event) error {
		messages = append(messages, stored.GetEvent().GetMessage())
		return nil
	}))
	require.Equal(t, []string{"delivered", "successor", "undelivered"}, messages)
}

func TestMergedEventsOfOneKindAndMixDoNotHideEachOther(t *testing.T) {
	t.Parallel()
	previous, successor := newTestHomes(t)
	takeOver(previous, successor)
	require.NoError(t, previous.store.PutHookState(&storepb.HookState{}))
	expected := []string{"waits for paris", "waits for milan"}
	for _, message := range expected {
		require.NoError(t, previous.store.AppendEvent(&storepb.Event{Event: &apiv1.StudioEvent{Kind: "mix_waiting", Mix: 7, Message: message}}))
	}
	require.NoError(t, previous.store.Sync())
	returnAsStandby(previous, successor)
	var messages []string
	require.NoError(t, successor.store.VisitEvents(0, math.MaxInt64, func(stored *storepb.Event) error {
		messages = append(messages, stored.GetEvent().GetMessage())
		return nil
	}))
	require.Equal(t, expected, messages)
}
