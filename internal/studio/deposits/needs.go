package deposits

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

// maxEarlyDepositCount bounds the deposits for single mixes that also wait for an absent studio. Such a deposit lets a mix proceed although
// its members are never online together. The coordinator accepts four times as many, which leaves space for the mixes that can proceed now.
const maxEarlyDepositCount = 1024

// selectNeeds returns the mixes that the studio serves now, and marks those that it cannot unblock.
func selectNeeds(waiting []mixes.WaitingMix, listed []*apiv1.Deposit) (needs []*apiv1.MixSpec, isBlocked map[uint64]bool) {
	isBlocked, hasDeposit, earlyCount := map[uint64]bool{}, map[uint64]bool{}, 0
	for _, deposit := range listed {
		hasDeposit[deposit.GetHeader().GetMix()] = true
	}
	for _, mix := range waiting {
		if number := mix.Spec.GetNumber(); mix.IsBlocked {
			if isBlocked[number] = true; hasDeposit[number] {
				earlyCount++
			}
		}
	}
	for _, mix := range waiting {
		if mix.Need == apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED {
			continue
		}
		if mix.IsBlocked && mix.Need == apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT && !hasDeposit[mix.Spec.GetNumber()] {
			if earlyCount++; earlyCount > maxEarlyDepositCount {
				continue
			}
		}
		needs = append(needs, mix.Spec)
	}
	return needs, isBlocked
}
