package server_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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
