package studio

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOfflineOwnerLearnsOfADeliveryThatARestoreHasLost(t *testing.T) {
	cluster, studios := enrollLearningStudios(t, 2)
	requester, owner := studios[0], studios[1]
	startAndDeposit(studios...)
	owner.stopAgent()
	restore := backUpCluster(t, cluster)
	request := newCreateRequest("coats", "b")
	request.Model = testDepositModelName
	number := callAgent(requester.testStudio, requester.api.CreateMix, request).GetMix().GetSpec().GetNumber()
	requester.requireFinalState("coats", stateComplete)
	requester.stopAgent()
	restore()
	for _, started := range []*testStudio{owner.testStudio, requester.testStudio} { // The owner connects before the report.
		startAgents(started)
		require.NoError(t, started.agent.mixes.CopyMixList(started.ctx))
	}
	require.NoError(t, owner.agent.mixes.CopyMixList(owner.ctx))
	uses := callAgent(owner.testStudio, owner.api.ListUses, &apiv1.ListUsesRequest{Style: new("")})
	require.Len(t, uses.GetReportedDeliveries(), 1)
	require.EqualValues(t, 1, callAgent(owner.testStudio, owner.api.ListMixes, &apiv1.ListLocalMixesRequest{IncludesForeign: true}).GetReportedDeliveryCount())
	delivery := uses.GetReportedDeliveries()[0]
	require.Equal(t, "a", delivery.GetRequester())
	require.Equal(t, number, delivery.GetMix())
	require.True(t, owner.agent.compute.Styles.HasRevision(delivery.GetStyle(), delivery.GetStyleRevision()))
}

func TestOwnerKeepsTheReusesThatItHasListed(t *testing.T) {
	cluster, studios := enrollLearningStudios(t, 2)
	requester, owner := studios[0], studios[1]
	startAndDeposit(studios...)
	requester.createMix("origin", "b")
	origin := requester.requireFinalState("origin", stateComplete).GetMix().GetSpec().GetNumber()
	restore := backUpCluster(t, cluster)
	requester.createMix("later", "b")
	later := requester.requireFinalState("later", stateComplete).GetMix().GetSpec().GetNumber()
	requireListedReuse := func() {
		uses := callAgent(owner.testStudio, owner.api.ListUses, &apiv1.ListUsesRequest{})
		index := slices.IndexFunc(uses.GetMixes(), func(mix *apiv1.LocalMix) bool { return mix.GetMix().GetSpec().GetNumber() == origin })
		usage := uses.GetMixes()[index].GetMix().GetUsage()
		require.Equal(t, []uint64{later}, usage.GetReusingMixes())
		require.EqualValues(t, 1, usage.GetReuseCount())
		require.Empty(t, uses.GetReportedReuses())
	}
	require.NoError(t, owner.agent.mixes.CopyMixList(owner.ctx))
	requireListedReuse()
	owner.stopAgent()
	requester.stopAgent()
	restore()
	startAgents(owner.testStudio)
	requireListedReuse()
	requireListedReuse() // A repeated list must count no reuse twice.
	startAgents(requester.testStudio)
	require.NoError(t, requester.agent.mixes.CopyMixList(requester.ctx))
	require.NoError(t, owner.agent.mixes.CopyMixList(owner.ctx))
	requireListedReuse()
}

func TestOwnerLearnsOfReusesThatARestoreHasLost(t *testing.T) {
	cluster, studios := enrollLearningStudios(t, 3)
	requester, owner := studios[0], studios[2] // The owner is a member only of the origin.
	startAndDeposit(studios...)
	completeMix := func(id string, partners ...string) uint64 {
		requester.createMix(id, partners...)
		return requester.requireFinalState(id, stateComplete).GetMix().GetSpec().GetNumber()
	}
	origin := completeMix("origin", "b", "c")
	completeMix("backed-up", "b")
	owner.stopAgent()
	restore := backUpCluster(t, cluster)
	expected := [][2]uint64{{origin, completeMix("lost", "b")}, {origin, completeMix("deleted", "b")}}
	callAgent(requester.testStudio, requester.api.DeleteMix, &apiv1.MixSelector{Mix: "deleted"})
	requester.stopAgent()
	restore()
	for _, started := range []*testStudio{requester.testStudio, owner.testStudio} {
		startAgents(started)
		require.NoError(t, started.agent.mixes.CopyMixList(started.ctx))
	}
	uses := callAgent(owner.testStudio, owner.api.ListUses, &apiv1.ListUsesRequest{Style: new("")})
	var reported [][2]uint64
	for _, reuse := range uses.GetReportedReuses() {
		reported = append(reported, [2]uint64{reuse.GetMix(), reuse.GetReusingMix()})
	}
	require.Equal(t, expected, reported)
	require.Empty(t, uses.GetReportedDeliveries())
}

func TestReportsOfLostMixesAreOnlyStatementsOfTheirRequesters(t *testing.T) {
	cluster, studios := enrollStudios(t, 3)
	owner := studios[2]
	startAgents(owner)
	owner.waitForCommittedScan()
	owner.stopAgent()
	backUpCluster(t, cluster)()
	startAgents(studios...)
	for index, requester := range []string{"a", "b"} { // Both use the same numbers.
		for styleIndex, style := range []string{"", "never-shared"} {
			request := &apiv1.MixRequest{
				Id: "coats", Model: testDepositModelName, UsesDeposits: true, HeadKey: []byte("key"),
				Cohort: []*apiv1.Share{{Studio: requester, WeightPpm: 1}, {Studio: "c", Style: style, WeightPpm: 1}},
			}
			require.NoError(t, studios[index].agent.client.ReportLostMixes(owner.ctx, []*apiv1.Mix{{
				Spec:   &apiv1.MixSpec{Number: uint64(1 + styleIndex), Request: request, GenesisHash: bytes.Repeat([]byte(requester), sha256.Size)},
				Status: &apiv1.MixStatus{State: stateComplete, Members: []*apiv1.MemberStatus{{}, {ContributionCount: 1}}},
			}}))
		}
	}
	page, err := owner.agent.client.ListLostMixes(owner.ctx, &apiv1.ListLostMixesRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 4, page.GetTotalCount())
	require.NoError(t, owner.agent.mixes.CopyMixList(owner.ctx))
	record, err := owner.agent.store.GetMix(1)
	require.NoError(t, err)
	require.Nil(t, record)
	uses := callAgent(owner, owner.api.ListUses, &apiv1.ListUsesRequest{})
	require.Empty(t, uses.GetHolders())
	require.Empty(t, uses.GetUnrecordedHolders())
	var reports []string
	for _, delivery := range uses.GetReportedDeliveries() {
		reports = append(reports, fmt.Sprintf("%s %d %q", delivery.GetRequester(), delivery.GetMix(), delivery.GetStyle()))
	}
	require.Equal(t, []string{`a 1 ""`, `b 1 ""`}, reports)
}
