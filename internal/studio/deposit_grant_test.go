package studio

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func (s learningStudio) countDepositUploads() (uploadCount int) {
	require.NoError(s.t, s.agent.store.VisitLedger(0, func(entry *apiv1.LedgerEntry) error {
		if entry.GetDeposit() != nil {
			uploadCount++
		}
		return nil
	}))
	return uploadCount
}

func TestStyleWithoutOfflineUseIsUploadedOnceForAllMixes(t *testing.T) {
	_, studios := enrollLearningStudios(t, 3)
	partner := studios[1]
	startAndDeposit(studios...)
	callAgent(partner.testStudio, partner.api.UpdatePolicy, &apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{"": false}})
	require.True(t, partner.agent.decisions.WaitForConfirmation(partner.ctx))
	earlierCount := partner.countDepositUploads()
	studios[0].createMix("first", "b")
	studios[0].requirePartners("first", "head 2 average 1.5")
	number := studios[2].createMix("second", "b").GetMix().GetSpec().GetNumber()
	studios[2].requirePartners("second", "head 2 average 2.5")
	partner.createMix("own", "a")
	partner.requirePartners("own", "head 1 average 1.5")
	require.Equal(t, earlierCount+1, partner.countDepositUploads())
	require.Equal(t, apiv1.Disclosure_DISCLOSURE_STYLE, partner.requireFinalState(fmt.Sprint(number), stateComplete).GetDisclosure())

	require.NoError(t, partner.pauseTraining())
	require.True(t, partner.agent.decisions.WaitForConfirmation(partner.ctx))
	callAgent(partner.testStudio, partner.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)})
	studios[0].createMix("after-pause", "b")
	studios[0].requirePartners("after-pause", "head 2 average 1.5")
	require.Equal(t, earlierCount+2, partner.countDepositUploads())
}

func TestChangeOfAListCostsNoUploadAndNoTraining(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	requester, partner := studios[0], studios[1]
	startAndDeposit(studios...)
	partner.setSharing(&apiv1.Sharing{Studios: []string{"a", "x"}})
	requester.createMix("first", "b")
	requester.requirePartners("first", "head 2 average 1.5")
	uploadCount := partner.countDepositUploads()
	partner.setSharing(&apiv1.Sharing{Studios: []string{"a", "y"}})
	requester.createMix("second", "b")
	requester.requirePartners("second", "head 2 average 1.5")
	require.EqualValues(t, 1, requester.learner.trainedCount.Load())
	partner.setSharing(&apiv1.Sharing{Studios: []string{"y"}})
	partner.setSharing(&apiv1.Sharing{Studios: []string{"a", "y"}})
	requester.createMix("third", "b")
	requester.requirePartners("third", "head 2 average 1.5")
	require.Equal(t, uploadCount, partner.countDepositUploads())
}
