package studio

import (
	"context"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestMixThatEndsEarlyShowsWhatItHasDisclosed(t *testing.T) {
	t.Parallel()
	for _, finalState := range []apiv1.MixState{stateCancelled, stateFailed} {
		t.Run(finalState.GetName(), func(t *testing.T) {
			_, studios := enrollStudios(t, 2)
			requester, member := studios[0], studios[1]
			blocker := requester.blockGenerators()
			startAgents(studios...)
			requester.createMix("coats", "b")
			blocker.waitUntilReached(t)
			if finalState == stateCancelled {
				callAgent(requester, requester.api.CancelMix, &apiv1.MixSelector{Mix: "coats"})
			} else {
				callAgent(member, member.api.VetoMix, &apiv1.MixSelector{Mix: "1"})
			}
			require.Equal(t, apiv1.Disclosure_DISCLOSURE_STYLE, member.requireFinalState("1", finalState).GetDisclosure())
			require.Equal(t, apiv1.Disclosure_DISCLOSURE_DELTAS, requester.requireFinalState("coats", finalState).GetDisclosure())
		})
	}
}

func TestExplanationNamesWhomARunningMixWaitsFor(t *testing.T) {
	t.Parallel()
	for blockedVersion, expected := range map[uint32]string{
		1:                  "Round 2 waits for the training at b",
		averagedRoundCount: "The shared rounds are done. It waits for the finished style of b",
	} {
		t.Run(expected, func(t *testing.T) {
			_, studios := enrollStudios(t, 2)
			studios[1].blockRounds(blockedVersion)
			startAgents(studios...)
			studios[0].createMix("coats", "b")
			requester := studios[0]
			hasExplanation := func(mix *apiv1.LocalMix) bool { return strings.HasPrefix(mix.GetExplanation(), expected) }
			requester.waitForMix("coats", "names b", hasExplanation)
			coordinatortest.WaitUntil(t, "the list names b", func() bool {
				return hasExplanation(callAgent(requester, requester.api.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes()[0])
			})
			ctx, cancel := context.WithCancel(requester.ctx)
			defer cancel()
			stream, err := requester.api.WatchMixes(ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: "coats"}))
			require.NoError(t, err)
			defer stream.Close()
			for !hasExplanation(stream.Msg()) {
				require.True(t, stream.Receive(), "the watch ended before it named only b")
			}
		})
	}
}
