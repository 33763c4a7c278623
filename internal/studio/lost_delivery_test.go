package studio

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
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
	record, err := owner.agent.store.GetMix(number)
	require.NoError(t, err)
	require.Equal(t, apiv1.Disclosure_DISCLOSURE_STYLE, record.GetDisclosure())
	require.NotEmpty(t, record.GetUsedRevisions())
	uses := callAgent(owner.testStudio, owner.api.ListUses, &apiv1.ListUsesRequest{})
	require.Len(t, uses.GetMixes(), 1)
	require.Equal(t, "a", uses.GetHolders()[0].GetStudio())
}

// listReusesAfterARestore returns the owner's list for a mix whose reuse a restore has lost, and the reusing mix. With isListedBefore, the
// owner has also read that list before the restore.
func listReusesAfterARestore(t *testing.T, isListedBefore bool) (usage *apiv1.MixUsage, later uint64) {
	cluster, studios := enrollLearningStudios(t, 2)
	requester, owner := studios[0], studios[1]
	startAndDeposit(studios...)
	requester.createMix("origin", "b")
	origin := requester.requireFinalState("origin", stateComplete).GetMix().GetSpec().GetNumber()
	restore := backUpCluster(t, cluster)
	requester.createMix("later", "b")
	later = requester.requireFinalState("later", stateComplete).GetMix().GetSpec().GetNumber()
	listUsage := func() *apiv1.MixUsage {
		listed := callAgent(owner.testStudio, owner.api.ListUses, &apiv1.ListUsesRequest{}).GetMixes()
		index := slices.IndexFunc(listed, func(mix *apiv1.LocalMix) bool { return mix.GetMix().GetSpec().GetNumber() == origin })
		return listed[index].GetMix().GetUsage()
	}
	if require.NoError(t, owner.agent.mixes.CopyMixList(owner.ctx)); isListedBefore {
		require.Equal(t, []uint64{later}, listUsage().GetReusingMixes())
	}
	owner.stopAgent()
	requester.stopAgent()
	restore()
	startAgents(owner.testStudio)
	listUsage() // A repeated list must count no reuse twice.
	return listUsage(), later
}

func TestOwnerKeepsTheReusesThatItHasListed(t *testing.T) {
	usage, later := listReusesAfterARestore(t, true)
	require.Equal(t, []uint64{later}, usage.GetReusingMixes())
	require.EqualValues(t, 1, usage.GetReuseCount())
}

func TestKnownBugRestoreLosesAReuseThatTheOwnerHasNotListed(t *testing.T) {
	var violation error
	if usage, _ := listReusesAfterARestore(t, false); usage.GetReuseCount() == 0 {
		violation = errors.New("the origin mix has no reuse")
	}
	knownbug.ExpectFailure(t, "lost-reuse", violation)
}

func TestKnownBugOwnerRecordsAFalseReportOfALostMix(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, owner := studios[0], studios[1]
	backUpCluster(t, cluster)()
	startAgents(requester) // The owner's agent has never run, so it has no deposit.
	request := &apiv1.MixRequest{
		Id: "coats", Model: testDepositModelName, UsesDeposits: true, HeadKey: []byte("key"),
		Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 1}, {Studio: "b", WeightPpm: 1}},
	}
	require.NoError(t, requester.agent.client.ReportLostMixes(requester.ctx, []*apiv1.Mix{{
		Spec:   &apiv1.MixSpec{Number: 1, Request: request, GenesisHash: make([]byte, sha256.Size)},
		Status: &apiv1.MixStatus{State: stateComplete, Members: []*apiv1.MemberStatus{{}, {ContributionCount: 1}}},
	}}))
	startAgents(owner)
	require.NoError(t, owner.agent.mixes.CopyMixList(owner.ctx))
	record, err := owner.agent.store.GetMix(1)
	require.NoError(t, err)
	var violation error
	if record.GetDisclosure() == apiv1.Disclosure_DISCLOSURE_STYLE {
		violation = errors.New("the owner has recorded a delivery that only the requester asserts")
	}
	knownbug.ExpectFailure(t, "false-report", violation)
}
