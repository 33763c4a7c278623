package studio

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

func TestMalformedEventsDoNotEndTheAgent(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	mix := requester.createMix("coats", "b").GetMix()
	shortSpec, shortStatus := proto.CloneOf(mix.GetSpec()), proto.CloneOf(mix.GetStatus())
	shortSpec.Request.Cohort, shortStatus.Members = shortSpec.Request.Cohort[:1], shortStatus.Members[:1]
	for _, event := range []client.Event{
		{Status: mix.GetStatus()}, {Spec: mix.GetSpec()}, {Spec: mix.GetSpec(), Status: shortStatus}, {Spec: shortSpec, Status: shortStatus},
	} {
		requester.agent.mixes.HandleEvent(event)
		require.NoError(t, requester.agent.group.GetContext().Err())
	}
	startAgents(studios[1])
	requester.requireFinalState("coats", stateComplete)
}

func TestRemovedStudioReportsItsDropAndAfterARejoinTheOutcome(t *testing.T) {
	cluster, studios := enrollStudios(t, 3)
	requester, removed := studios[0], studios[1]
	blocker := removed.blockRounds(1) // A studio that has sent its head reports no drop.
	startAgents(requester, removed)
	selector := getNumberSelector(requester.createMix("coats", "b", "c")).GetMix()
	blocker.waitUntilReached(t)
	removed.stopAgent()
	_, err := cluster.Admin.RemoveStudio(requester.ctx, "b")
	require.NoError(t, err)
	removed.startAgent()
	require.Contains(t, removed.requireUnknownOutcome(selector).GetExplanation(), "may have continued")
	removed.waitForEvent("studio_dropped")
	removed.stopAgent()

	// The mix is still live when the studio rejoins, and ends while its agent is stopped.
	invitation, err := cluster.Admin.InviteAgain(removed.ctx, "b", time.Hour)
	require.NoError(t, err)
	_, err = enrollment.Join(removed.ctx, enrollment.JoinRequest{
		Token: invitation.Token, Home: removed.config.Home, Sharing: &apiv1.Sharing{},
	})
	require.NoError(t, err)
	startAgents(removed)
	require.NoError(t, removed.agent.mixes.CopyMixList(removed.ctx))
	removed.stopAgent()
	startAgents(studios[2])
	requester.requireFinalState("coats", statePartial)
	startAgents(removed)
	mix := removed.waitForMix(selector, "has its outcome", func(mix *apiv1.LocalMix) bool {
		return !strings.Contains(mix.GetExplanation(), "may have continued")
	})
	require.Equal(t, statePartial, mix.GetMix().GetStatus().GetState())
	require.Positive(t, mix.GetMix().GetStatus().GetMembers()[2].GetRowCount())
}

func TestOutcomeAtARemovedStudioOutlivesItsStore(t *testing.T) {
	for _, replacement := range []string{"restart", "restore"} {
		t.Run(replacement, func(t *testing.T) {
			_, studios := enrollStudios(t, 3)
			requester, member := studios[0], studios[1]
			blocker := member.blockRounds(1)
			startAgents(requester, member)
			mix := requester.createMix("coats", "b", "c")
			selector := getNumberSelector(mix)
			blocker.waitUntilReached(t)
			var archive bytes.Buffer
			require.NoError(t, backup.WriteArchive(&archive, member.config.Home, member.agent.records, member.agent.store))
			require.NoError(t, member.agent.mixes.EndLiveMixes(mixes.ReasonLeftConsortium))
			request := &apiv1.DropMembersRequest{Mix: mix.GetMix().GetSpec().GetNumber(), Studios: []string{"b"}, Reason: "left the consortium"}
			_, err := requester.agent.client.DropMembers(requester.ctx, request)
			require.NoError(t, err)
			requireStateInNewStore := func(expected apiv1.MixState, explanation string) {
				member.removeState()
				if replacement == "restore" {
					_, err := backup.RestoreArchive(bytes.NewReader(archive.Bytes()), member.config.Home)
					require.NoError(t, err)
				}
				startAgents(member)
				require.NoError(t, member.agent.mixes.CopyMixList(member.ctx))
				view := callAgent(member, member.api.GetMix, selector)
				assert.Equal(t, expected, view.GetMix().GetStatus().GetState())
				assert.Contains(t, view.GetExplanation(), explanation)
			}
			requireStateInNewStore(apiv1.MixState_MIX_STATE_WAITING, "may have continued")
			startAgents(studios[2])
			requester.requireFinalState("coats", statePartial)
			requireStateInNewStore(statePartial, "Complete without b")
			requireStateInNewStore(statePartial, "Complete without b") // The lost store had the outcome.
		})
	}
}
