package studio

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestNoMixIsPlannedWithoutTheCatalogue(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	requester.config.coordinatorTimeout = shortCoordinatorTimeout
	startAgents(requester)
	cluster.StopNode("node-1")
	stated := []*apiv1.StudioWeight{{Studio: "b", Weight: 1}}
	for _, request := range []*apiv1.CreateLocalMixRequest{
		{Weights: stated}, // The model depends on the partner's images.
		{Model: testModelName, Weights: []*apiv1.StudioWeight{{Studio: "b"}}},                            // The weights depend on its terms.
		{Model: testModelName, Weights: []*apiv1.StudioWeight{{Studio: "b", Style: "FLATS", Weight: 1}}}, // It spells its style.
	} {
		require.NotContains(t, callWithShortTimeout(t, requester.api.PlanMix, request), "taken effect")
		require.NotContains(t, callWithShortTimeout(t, requester.api.CreateMix, request), "taken effect")
	}
	callAgent(requester, requester.api.PlanMix, &apiv1.CreateLocalMixRequest{Model: testModelName, Weights: stated})
}

func TestPagesOfLiveMixesListEachOnceNewestFirst(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	requester.agent.compute.SetSuspended(true)
	localTimes := map[string]int64{"m0": 1, "m1": 2, "m4": math.MaxInt64}
	for _, id := range []string{"m0", "m1", "m2", "m3", "m4"} {
		request := newOwnStylesRequest()
		if localTimes[id] == 0 {
			request = newOwnStylesRequest(&apiv1.Share{Studio: "b", WeightPpm: 200_000})
		}
		request.Mix.Id = id
		mix, err := requester.agent.mixes.CreateMix(requester.ctx, request)
		require.NoError(t, err)
		if createdUnixMs, isLocal := localTimes[id]; isLocal { // The coordinator's clock is coarser than the agent's.
			require.NoError(t, requester.agent.mixes.UpdateRecord(mix.GetSpec().GetNumber(), func(record *storepb.MixRecord) error {
				record.Mix.Spec.CreatedUnixMs = createdUnixMs
				return nil
			}))
		}
	}
	listPages := func(limit uint32) (ids []string) {
		for request := (&apiv1.ListLocalMixesRequest{Scope: apiv1.MixScope_MIX_SCOPE_LIVE, Limit: limit}); ; {
			page := callAgent(requester, requester.api.ListMixes, request).GetMixes()
			if len(page) == 0 {
				return ids
			}
			for _, mix := range page {
				ids, request.BeforeMix = append(ids, mix.GetMix().GetSpec().GetRequest().GetId()), mix.GetMix().GetSpec().GetNumber()
			}
			require.LessOrEqual(t, len(ids), 5, ids)
		}
	}
	for limit := range uint32(5) {
		require.Equal(t, []string{"m4", "m3", "m2", "m1", "m0"}, listPages(limit+1), "limit %d", limit+1)
	}
}
