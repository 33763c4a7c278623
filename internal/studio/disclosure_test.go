package studio

import (
	"os"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestOwnerStillSeesADeletedMixThatSentDeltas(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester := studios[0]
	startAgents(studios[:2]...)
	requester.createMix("sent", "b")
	requester.requireFinalState("sent", stateComplete)
	requester.agent.compute.SetSuspended(true)
	requester.createMix("unsent", "c")
	callAgent(requester, requester.api.CancelMix, &apiv1.MixSelector{Mix: "unsent"})
	for _, id := range []string{"sent", "unsent"} {
		callAgent(requester, requester.api.DeleteMix, &apiv1.MixSelector{Mix: id})
	}
	require.Empty(t, callAgent(requester, requester.api.ListMixes, &apiv1.ListLocalMixesRequest{}).GetMixes())
	listed := callAgent(requester, requester.api.ListMixes, &apiv1.ListLocalMixesRequest{IncludesForeign: true}).GetMixes()
	require.Len(t, listed, 1)
	require.True(t, listed[0].GetIsDeleted())
	require.Equal(t, apiv1.Disclosure_DISCLOSURE_DELTAS, listed[0].GetDisclosure())
}

func TestPreviewStaysReportedAfterLostState(t *testing.T) {
	for _, fault := range []string{"wipe", "rollback"} {
		t.Run(fault, func(t *testing.T) {
			_, studios := enrollStudios(t, 2)
			requester, member, stateDirectory := studios[0], studios[1], pki.GetStateDirectory(studios[1].config.Home)
			blocker := member.blockRounds(0)
			startAgents(studios...)
			selector := getNumberSelector(requester.createMix("coats", "b"))
			blocker.waitUntilReached(t)
			require.NoError(t, member.agent.mixes.CopyMixList(member.ctx))
			// The record does not see this preview, like one that is restored from before it.
			spec := callAgent(member, member.api.GetMix, selector).GetMix().GetSpec()
			head, err := member.agent.keyring.SealHead(spec, spec.GetRequest().GetHeadKey(), 1, []byte("head"), false)
			require.NoError(t, err)
			header := &apiv1.DeltaHeader{Mix: 1, Phase: 1, CommitPoint: member.agent.decisions.GetPolicy().Point.GetToken()}
			require.NoError(t, member.agent.client.UploadDelta(member.ctx, header, head))
			if member.stopAgent(); fault == "wipe" {
				require.NoError(t, os.RemoveAll(stateDirectory))
			}
			callAgent(requester, requester.api.CancelMix, selector)
			startAgents(member)
			member.waitForMix(selector.GetMix(), "reports the style", func(mix *apiv1.LocalMix) bool {
				return mix.GetDisclosure() == apiv1.Disclosure_DISCLOSURE_STYLE
			})
		})
	}
}

func TestRebuiltRecordIsListedForEveryStyleThatMayHaveShapedIt(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	source, err := simdata.ParseDrawnData("1:0:0:0:anna,ben")
	require.NoError(t, err)
	member.config.Data = source
	startAgents(studios...)
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	require.True(t, member.agent.decisions.WaitForConfirmation(member.ctx))
	request := newCreateRequest("coats", "b")
	request.Weights[0].Style = "anna"
	callAgent(requester, requester.api.CreateMix, request)
	requester.requireFinalState("coats", stateComplete)
	listUses := func(style string) []*apiv1.LocalMix {
		return callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Style: &style}).GetMixes()
	}
	require.False(t, listUses("anna")[0].GetHasUnknownPairs())

	member.removeSummaries()
	member.removeState()
	startAgents(member)
	coordinatortest.WaitUntil(t, "the mix is listed for the default style", func() bool { return len(listUses("")) == 1 })
	require.True(t, listUses("")[0].GetHasUnknownPairs())
}

func TestHolderCountsTheMixesThatGaveItTheStyleAtTheirDelivery(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	blocker := member.blockRounds(1)
	startAgents(studios...)
	requester.createMix("deltas", "b")
	blocker.waitUntilReached(t)
	callAgent(requester, requester.api.CancelMix, &apiv1.MixSelector{Mix: "deltas"})
	requester.createMix("style", "b")
	requester.waitForMix("style", "has a version", func(mix *apiv1.LocalMix) bool { return mix.GetMix().GetStatus().GetVersion() > 0 })
	earliestDelivery := time.Now().UnixMilli()
	close(blocker.opened)
	requester.requireFinalState("style", stateComplete)

	holders := callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{}).GetHolders()
	require.Len(t, holders, 1)
	require.Equal(t, apiv1.Disclosure_DISCLOSURE_STYLE, holders[0].GetDisclosure())
	require.EqualValues(t, 1, holders[0].GetMixCount())
	require.GreaterOrEqual(t, holders[0].GetLatestUnixMs(), earliestDelivery)
}

// A dropped member is listed as a holder of later deltas for this reason.
func TestDroppedMemberStillReceivesVersions(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester, dropped := studios[0], studios[1]
	dropped.blockRounds(0)
	blocker := studios[2].blockRounds(0)
	startAgents(studios...)
	selector := getNumberSelector(requester.createMix("coats", "b", "c"))
	dropped.waitForMix(selector.GetMix(), "is known", func(*apiv1.LocalMix) bool { return true })
	callAgent(dropped, dropped.api.VetoMix, selector)
	close(blocker.opened)
	mix := requester.requireFinalState("coats", statePartial)
	var updateCount int
	require.NoError(t, dropped.agent.client.GetVersions(dropped.ctx, client.KnownMix{Mix: 1, Hash: mix.GetMix().GetSpec().GetGenesisHash()},
		func(*apiv1.GetVersionsResponse) error {
			updateCount++
			return nil
		}))
	require.Positive(t, updateCount)
	require.Len(t, callAgent(studios[2], studios[2].api.ListUses, &apiv1.ListUsesRequest{}).GetHolders(), 2)
}

func TestUsesRefuseAStyleThatIsNeitherPresentNorRecorded(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	_, err := requester.agent.mixes.CreateMix(requester.ctx, newOwnStylesRequest(&apiv1.Share{Studio: "b", WeightPpm: 200_000}))
	require.NoError(t, err)
	requester.requireFinalState("coats", stateComplete)
	_, err = requester.api.ListUses(requester.ctx, connect.NewRequest(&apiv1.ListUsesRequest{Style: new("ana")}))
	require.ErrorContains(t, err, `no style named "ana"`)

	requester.removeState()
	requester.config.Data, err = simdata.ParseDrawnData("1:0:0:0:ben")
	require.NoError(t, err)
	startAgents(requester)
	coordinatortest.WaitUntil(t, "the mix's record is rebuilt", func() bool {
		return len(callAgent(requester, requester.api.ListUses, &apiv1.ListUsesRequest{}).GetHolders()) > 0
	})
	require.Len(t, callAgent(requester, requester.api.ListUses, &apiv1.ListUsesRequest{Style: new("Anna")}).GetMixes(), 1)
}

func TestStyleOfTheGeneratorAloneHasNoHolder(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	_, err := requester.agent.mixes.CreateMix(requester.ctx, newOwnStylesRequest(&apiv1.Share{Studio: "b", WeightPpm: 200_000}))
	require.NoError(t, err)
	requester.requireFinalState("coats", stateComplete)
	for style, holderCount := range map[string]int{"anna": 1, "ben": 0} {
		uses := callAgent(requester, requester.api.ListUses, &apiv1.ListUsesRequest{Style: &style})
		require.Len(t, uses.GetMixes(), 1, style)
		require.Len(t, uses.GetHolders(), holderCount, style)
	}
}

func TestRetrainedGeneratorLeavesThePairsOfARebuiltRecordUnknown(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	requester.createMix("coats", "b")
	require.False(t, requester.requireFinalState("coats", stateComplete).GetHasUnknownPairs())
	requester.removeSummaries()
	requester.removeState()
	startAgents(requester)
	requester.requireGenerator("coats", "a", "b")
	requester.waitForMix("coats", "has unknown pairs", (*apiv1.LocalMix).GetHasUnknownPairs)
}
