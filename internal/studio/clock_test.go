package studio

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestStudioWithAWrongClockTrains(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(requester)
	member.config.Logger = nil
	for _, offset := range []time.Duration{-20 * time.Minute, 20 * time.Minute} {
		id, wrongTime := agentclient.GenerateMixID(), time.Now().Add(offset)
		requester.createMix(id, "b")
		hasEnded := make(chan struct{})
		go func() {
			defer close(hasEnded)
			for requester.ctx.Err() == nil && requester.agent.mixes.GetSessionStatus().LiveMixCount > 0 {
				time.Sleep(10 * time.Millisecond)
			}
		}()
		// Only the member runs in the bubble. The cluster and the requester run on the real clock.
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(wrongTime))
			agent, err := New(member.config)
			require.NoError(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				<-hasEnded
				cancel()
			}()
			require.NoError(t, agent.Run(ctx))
		})
		requester.requireFinalState(id, stateComplete)
		requester.requireGenerator(id, "a", "b")
	}
}
