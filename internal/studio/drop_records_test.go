package studio

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

func TestRemovedStudioClaimsNoDropFromAMixThatHasItsHead(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	requester.blockGenerators()
	startAgents(studios...)
	selector := getNumberSelector(requester.createMix("coats", "b")).GetMix()
	member.waitForMix(selector, "has finished its rounds", func(mix *apiv1.LocalMix) bool {
		return mix.GetMix().GetStatus().GetHasFinishedRounds()
	})
	require.NoError(t, member.agent.mixes.EndLiveMixes(mixes.ReasonLeftConsortium))
	mix := member.requireUnknownOutcome(selector)
	require.True(t, mix.GetMix().GetStatus().GetMembers()[1].IsActive())
	require.Contains(t, mix.GetExplanation(), "with or without this studio's style")
}
