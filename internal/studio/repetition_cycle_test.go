package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestRefreshWithTheOriginalIDKeepsTheNameUnambiguous(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	startAgents(studios...)
	studio, request := studios[0], newCreateRequest("first", "b")
	request.Name = "Spring"
	first := callAgent(studio, studio.api.CreateMix, request).GetMix().GetSpec().GetNumber()
	studio.requireFinalState("first", stateComplete)
	refreshMix := func(id string) uint64 {
		view := callAgent(studio, studio.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "Spring", Id: id})
		studio.requireFinalState(id, stateComplete)
		return view.GetMix().GetSpec().GetNumber()
	}
	second, third := refreshMix("second"), refreshMix("third")
	require.Equal(t, second, refreshMix("second"))
	require.ErrorContains(t, getCallError(studio, studio.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "Spring", Id: "first"}), "another ID")
	require.Equal(t, third, refreshMix("third"))
	require.NoError(t, studio.agent.mixes.UpdateRecord(first, func(record *storepb.MixRecord) error {
		record.RepeatedMix = third // Release 178d49d can store this cycle.
		return nil
	}))
	require.Equal(t, third, refreshMix("third"))
}

// completeEqualMixes returns a studio that has completed an unrelated mix of the same blend for each of ids, in order.
func completeEqualMixes(t *testing.T, ids ...string) *testStudio {
	_, studios := enrollStudios(t, 2)
	startAgents(studios...)
	for _, id := range ids {
		studios[0].createMix(id, "b")
		studios[0].requireFinalState(id, stateComplete)
	}
	return studios[0]
}

func TestRefreshWithTheIDOfAnOlderUnrelatedMixIsRefused(t *testing.T) {
	studio := completeEqualMixes(t, "winter", "spring")
	require.ErrorContains(t, getCallError(studio, studio.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "spring", Id: "winter"}), "another ID")
	require.Zero(t, studio.requireFinalState("winter", stateComplete).GetRepeatedMix())
}

func TestRefreshWithTheIDOfANewerMixIsRefused(t *testing.T) {
	studio := completeEqualMixes(t, "winter", "spring")
	callAgent(studio, studio.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "spring", Id: "summer"})
	for _, id := range []string{"spring", "summer"} {
		require.ErrorContains(t, getCallError(studio, studio.api.RepeatMix, &apiv1.RepeatMixRequest{Mix: "winter", Id: id}), "another ID")
	}
}
