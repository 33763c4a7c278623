package studio

import (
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
	record, err := owner.agent.store.GetMix(number)
	require.NoError(t, err)
	require.Equal(t, apiv1.Disclosure_DISCLOSURE_STYLE, record.GetDisclosure())
	require.NotEmpty(t, record.GetUsedRevisions())
	uses := callAgent(owner.testStudio, owner.api.ListUses, &apiv1.ListUsesRequest{})
	require.Len(t, uses.GetMixes(), 1)
	require.Equal(t, "a", uses.GetHolders()[0].GetStudio())
}
