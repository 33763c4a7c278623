package server_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/model"
)

func (c *testCluster) createSealedMix(layout *model.Layout, cohort ...*testStudio) (*testMix, *apiv1.MixSpec) {
	request := &apiv1.MixRequest{Id: fmt.Sprint(c.mixCount.Add(1)), Model: layout.GetManifest().GetName(), HeadKey: []byte("key")}
	for _, studio := range cohort {
		request.Cohort = append(request.Cohort, &apiv1.Share{Studio: studio.id, WeightPpm: 1})
	}
	created, err := cohort[0].CreateMix(c.ctx, request)
	require.NoError(c.t, err)
	_, err = cohort[0].GetModel(c.ctx, request.GetModel())
	require.NoError(c.t, err)
	spec := created.GetSpec()
	return &testMix{cluster: c, number: spec.GetNumber(), layout: layout.ResolvePlan(spec), cohort: cohort}, spec
}

func TestSkippingMemberReceivesOneMergedUpdate(t *testing.T) {
	t.Parallel()
	const deltaBytes = 2000
	for _, roundCount := range []uint32{20, 40} {
		cluster := startCluster(t, 1)
		layout := cluster.registerModel(deltaBytes, func(manifest *apiv1.Manifest) {
			manifest.MomentumPermille, manifest.Phases[0].RoundCount = 300, roundCount
		})
		mix, spec := cluster.createSealedMix(layout, cluster.startStudios(3)...)
		skipping := mix.cohort[2]
		require.NoError(t, skipping.SkipRounds(cluster.ctx, &apiv1.Skip{Mix: mix.number, Round: 1, RoundCount: roundCount}))
		receivedBytes := skipping.getReceivedBytes()
		for round := uint32(1); round <= roundCount; round++ {
			if round == roundCount/2 {
				cluster.waitUntil(func() bool { return skipping.getView(mix).status.GetRound() == round })
				skipping.moveToNode(cluster.nodes[0])
			}
			require.Zero(t, skipping.getView(mix).version)
			require.NoError(t, mix.uploadDelta(0, round))
			require.NoError(t, mix.uploadDelta(1, round))
		}
		for _, studio := range mix.cohort {
			studio.waitForVersion(mix, roundCount)
		}
		require.Equal(t, 1, skipping.getView(mix).checkpointCount)
		require.Less(t, skipping.getReceivedBytes()-receivedBytes, int(roundCount)*deltaBytes*3/4)

		if roundCount == 20 {
			forked := client.KnownMix{Mix: mix.number, Hash: model.Digest(spec.GetGenesisHash())}
			err := skipping.GetVersions(cluster.ctx, forked, func(*apiv1.GetVersionsResponse) error { return nil })
			require.ErrorIs(t, err, client.ErrBrokenChain)
		}
		require.EqualValues(t, roundCount, cluster.checkHistory().RecomputedVersionCount)
	}
}
