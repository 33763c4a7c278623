package server_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// loseNextAnswer leaves the next call with a command unanswered, and returns a function that proposes that copy again.
func (c *testCluster) loseNextAnswer() (proposeLateCopy func()) {
	var delayed atomic.Pointer[statepb.Command]
	c.nodes[0].interceptProposal.Store(new(func(encoded []byte) error {
		command, _ := state.DecodeCommand(encoded)
		isCall := command.GetCreateMix() != nil || command.GetSetProfile() != nil || command.GetPauseMixes() != nil
		if isCall && delayed.CompareAndSwap(nil, command) {
			return replica.ErrOutcomeUnknown
		}
		return nil
	}))
	return func() {
		_, err := c.nodes[0].server.Propose(c.ctx, delayed.Load())
		require.NoError(c.t, err)
	}
}

func TestLateCopyOfACallHasNoEffect(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	requester, partner := mix.cohort[0], mix.cohort[1]

	proposeLateCopy := cluster.loseNextAnswer()
	require.NoError(t, partner.SetProfile(cluster.ctx, &apiv1.StudioProfile{Description: "first"}))
	require.NoError(t, partner.SetProfile(cluster.ctx, &apiv1.StudioProfile{Description: "second"}))
	proposeLateCopy()
	catalogue, err := partner.ListPartners(cluster.ctx)
	require.NoError(t, err)
	require.Equal(t, "second", catalogue.GetProfile().GetDescription())

	proposeLateCopy = cluster.loseNextAnswer()
	require.NoError(t, partner.PauseMixes(cluster.ctx, []uint64{mix.number}, "paused"))
	require.NoError(t, partner.PauseMixes(cluster.ctx, []uint64{mix.number}, ""))
	proposeLateCopy()
	current, err := partner.GetMix(cluster.ctx, mix.number)
	require.NoError(t, err)
	require.Empty(t, current.GetStatus().GetMembers()[1].GetPauseReason())

	require.NoError(t, partner.SetSharing(cluster.ctx, &apiv1.Sharing{}))
	request := current.GetSpec().GetRequest().CloneVT()
	request.Id = "refused"
	proposeLateCopy = cluster.loseNextAnswer()
	_, err = requester.CreateMix(cluster.ctx, request)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED, err)
	require.NoError(t, partner.SetSharing(cluster.ctx, &apiv1.Sharing{IsSharedWithAll: true}))
	proposeLateCopy()
	later, err := requester.ListMixes(cluster.ctx, mix.number)
	require.NoError(t, err)
	require.Empty(t, later)
}

// A lagging node admits a replaced key, and proposes its commands after the studio has joined again.
func TestCommandsOfAReplacedKeyHaveNoEffect(t *testing.T) {
	t.Parallel()
	cluster, mix := startMix(t, 1, 2, smallDeltaBytes)
	requester, node, commands := mix.cohort[0], cluster.nodes[0], make(chan *statepb.Command, 100)
	node.interceptProposal.Store(new(func(encoded []byte) error {
		if command, _ := state.DecodeCommand(encoded); command.GetStudio() == requester.id {
			commands <- command
		}
		return nil
	}))
	requester.startClient(client.Config{Instances: []uint64{1}})
	require.NoError(t, mix.uploadDelta(0, 1))
	require.NoError(t, requester.SetProfile(cluster.ctx, &apiv1.StudioProfile{Description: "old key"}))
	node.interceptProposal.Store(nil)
	cluster.enrollKey(requester.id)
	require.GreaterOrEqual(t, len(commands), 3)
	for len(commands) > 0 {
		result, err := node.server.Propose(cluster.ctx, <-commands)
		require.NoError(t, err)
		require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, result.Refusal.GetCode())
	}
}
