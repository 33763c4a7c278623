package studio

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

func TestEndedDepositRequestsNoSecondApproval(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	requester, partner, blocker := studios[0], studios[1], newBarrier()
	requester.learner.trainingHook = blocker.waitUntilOpen
	startAndDeposit(studios...)
	partner.setSharing(newApprovalSharing())
	selector := fmt.Sprint(requester.createMix("m", "b").GetMix().GetSpec().GetNumber())
	partner.waitForMix(selector, "needs approval", (*apiv1.LocalMix).GetNeedsApproval)
	callAgent(partner.testStudio, partner.api.ApproveMix, &apiv1.MixSelector{Mix: selector})
	blocker.waitUntilReached(t)
	partner.withdrawDeposits()
	close(blocker.opened)
	waiting := partner.waitForMix(selector, "needs another deposit", func(mix *apiv1.LocalMix) bool {
		status := mix.GetMix().GetStatus()
		return status.GetVersion() == 1 && status.GetMembers()[1].GetDepositNeed() != apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED
	})
	require.False(t, waiting.GetNeedsApproval())
	require.NotContains(t, waiting.GetExplanation(), "has not approved")

	callAgent(partner.testStudio, partner.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)})
	require.Equal(t, stateComplete, requester.requirePartners("m", "head 2 average 1.5").GetMix().GetStatus().GetState())
	requester.createMix("later", "b")
	var requestedMixes []uint64
	partner.waitForMix(selector, "precedes the request of the later mix", func(mix *apiv1.LocalMix) bool {
		requestedMixes = nil
		for _, event := range callAgent(partner.testStudio, partner.api.ListEvents, &apiv1.ListEventsRequest{}).GetEvents() {
			if event.GetKind() == mixes.EventApprovalRequested {
				requestedMixes = append(requestedMixes, event.GetMix())
			}
		}
		return slices.ContainsFunc(requestedMixes, func(number uint64) bool { return number != mix.GetMix().GetSpec().GetNumber() })
	})
	require.Len(t, requestedMixes, 2)
}
