package deposits

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

func TestBlockedMixesLeaveSpaceForTheOthers(t *testing.T) {
	var waiting []mixes.WaitingMix
	var listed []*apiv1.Deposit
	addMix := func(need apiv1.DepositNeed, isBlocked, hasDeposit bool) *apiv1.MixSpec {
		spec := &apiv1.MixSpec{Number: uint64(len(waiting) + 1)}
		if waiting = append(waiting, mixes.WaitingMix{Spec: spec, Need: need, IsBlocked: isBlocked}); hasDeposit {
			listed = append(listed, &apiv1.Deposit{Header: &apiv1.DepositHeader{Mix: spec.GetNumber()}})
		}
		return spec
	}
	for range maxEarlyDepositCount - 2 {
		addMix(apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED, true, true)
	}
	last, excess := addMix(apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT, true, false), addMix(apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT, true, false)
	keyless, unblocked := addMix(apiv1.DepositNeed_DEPOSIT_NEED_KEY, true, true), addMix(apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT, false, false)
	needs, _ := selectNeeds(waiting, listed)
	require.Equal(t, []*apiv1.MixSpec{last, keyless, unblocked}, needs)
	needs, _ = selectNeeds(waiting[1:], listed)
	require.Equal(t, []*apiv1.MixSpec{last, excess, keyless, unblocked}, needs, "a mix has ended since the listing")
}

func TestUnblockedMixGetsItsDepositFirst(t *testing.T) {
	f := newPlanFixture()
	f.setSharing(&apiv1.Sharing{IsSharedWithAll: true})
	f.listed, f.isDeferred, f.isBlocked = nil, map[slot]bool{standing: true}, map[uint64]bool{7: true}
	f.addNeed("a")
	f.addNeed("a")
	f.needs[1].Number = 8
	require.Equal(t, []string{"upload revision 1 for mix 8", "upload revision 1 for mix 7"}, f.describePlan())
}
