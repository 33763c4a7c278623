package studio

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestWithdrawalDuringTheTrainingDiscardsTheGenerator(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	requester, partner, blocker := studios[0], studios[1], newBarrier()
	requester.learner.trainingHook = blocker.waitUntilOpen
	startAndDeposit(studios...)
	number := requester.createMix("m", "b").GetMix().GetSpec().GetNumber()
	blocker.waitUntilReached(t)
	partner.withdrawDeposits()
	close(blocker.opened)
	mix := requester.waitForMix("m", "waits or has a generator", func(mix *apiv1.LocalMix) bool {
		return strings.Contains(mix.GetExplanation(), "its deposit has ended") || mix.GetGenerator() != nil
	})
	require.Nil(t, mix.GetGenerator())
	require.False(t, requester.agent.store.Generators.HasGeneratorFile(number))

	partner.stopAgent()
	partner.learner.value = 7
	partner.startAgent()
	callAgent(partner.testStudio, partner.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)})
	require.Equal(t, stateComplete, requester.requirePartners("m", "head 7 average 1.5").GetMix().GetStatus().GetState())
}

func TestWithdrawalFromTheOriginDiscardsAReusedGenerator(t *testing.T) {
	_, studios := enrollLearningStudios(t, 3)
	requester, blocker := studios[0], newBarrier()
	startAndDeposit(studios...)
	requester.createMix("origin", "b", "c")
	requester.requirePartners("origin", "head 2 average 2.0", "head 3 average 2.0")
	requester.stopAgent()
	requester.learner.assemblyHook = blocker.waitUntilOpen
	startAgents(requester.testStudio)
	requester.createMix("later", "b")
	blocker.waitUntilReached(t)
	studios[2].withdrawDeposits()
	close(blocker.opened)
	require.Zero(t, requester.requirePartners("later", "head 2 average 1.5").GetGenerator().GetStyles()[1].GetOriginMix())
}

func TestChangesOfOthersAccessRepeatNoTraining(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	requester, partner, blocker := studios[0], studios[1], newBarrier()
	requester.learner.trainingHook = blocker.waitUntilOpen
	startAndDeposit(studios...)
	requester.createMix("first", "b")
	blocker.waitUntilReached(t)
	second := requester.createMix("second", "b")
	coordinatortest.WaitUntil(t, "the second mix waits for the generator", func() bool { return len(requester.getUsage(second).GetDeliveryCounts()) > 0 })
	for _, other := range []string{"x", "y"} {
		partner.setSharing(&apiv1.Sharing{Studios: []string{"a", other}})
	}
	partner.waitForStandingDeposit("a")
	close(blocker.opened)
	for _, id := range []string{"first", "second"} {
		require.Empty(t, requester.requirePartners(id, "head 2 average 1.5").GetMix().GetStatus().GetMembers()[1].GetReplacedDeposits())
	}
	require.EqualValues(t, 1, requester.learner.trainedCount.Load())
}

func TestWithdrawalDuringARecoveryDiscardsTheGenerator(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	requester, blocker := studios[0], newBarrier()
	startAndDeposit(studios...)
	requester.createMix("m", "b")
	mix := requester.requirePartners("m", "head 2 average 1.5")
	requester.stopAgent()
	requester.removeGeneratorFile(mix)
	requester.learner.assemblyHook = blocker.waitUntilOpen
	startAgents(requester.testStudio)
	blocker.waitUntilReached(t)
	studios[1].withdrawDeposits()
	close(blocker.opened)
	mix = requester.waitForMix("m", "has a result", func(mix *apiv1.LocalMix) bool { return mix.GetIsGeneratorUnrecoverable() || mix.GetGenerator() != nil })
	require.Contains(t, mix.GetExplanation(), "was withdrawn")
}

func TestUploadOfADepositForOneMixIsADisclosure(t *testing.T) {
	_, studios := enrollLearningStudios(t, 3)
	requester, partner := studios[0], studios[1]
	startAndDeposit(requester, partner)
	callAgent(partner.testStudio, partner.api.UpdatePolicy, &apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{"": false}})
	require.True(t, partner.agent.decisions.WaitForConfirmation(partner.ctx))
	for _, id := range []string{"cancelled", "finished"} {
		number := requester.createMix(id, "b", "c").GetMix().GetSpec().GetNumber()
		requester.waitForMix(id, "has the deposit of b", func(mix *apiv1.LocalMix) bool {
			return mix.GetMix().GetStatus().GetMembers()[1].GetDepositNeed() == apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED
		})
		state, expected := statePartial, apiv1.Disclosure_DISCLOSURE_STYLE
		if id == "cancelled" {
			state, expected = apiv1.MixState_MIX_STATE_CANCELLED, apiv1.Disclosure_DISCLOSURE_DELTAS
			callAgent(requester.testStudio, requester.api.CancelMix, &apiv1.MixSelector{Mix: id})
		} else {
			callAgent(requester.testStudio, requester.api.FinishMix, &apiv1.FinishMixRequest{Mix: id, WithoutStudios: []string{"c"}})
		}
		require.Equal(t, expected, partner.requireFinalState(fmt.Sprint(number), state).GetDisclosure())
		record, err := partner.agent.store.GetMix(number)
		require.NoError(t, err)
		require.Equal(t, expected, record.GetDisclosure())
		require.Len(t, record.GetUsedRevisions(), 1)
	}
}
