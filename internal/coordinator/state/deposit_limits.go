package state

// From feature level 5, each kind of deposit has its own bound, so that waiting mixes and old deposits displace no other.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// maxDepositCount bounds a studio's standing deposits, and also those that are kept only for finished mixes. Below feature level 5,
	// it bounds all together.
	maxDepositCount = 512
	// maxListLength bounds the list to which a deposit for one mix is added. An agent uses a quarter of it for mixes that wait for others.
	maxListLength = 4096
)

func (t *transaction) checkDepositCount(owner *studio, deposits []*depositRecord, header *apiv1.DepositHeader) error {
	count, isFull := len(deposits), false
	switch {
	case !t.HasLevel5():
		isFull = count >= maxDepositCount && !slices.ContainsFunc(deposits, (*depositRecord).GetIsSuperseded)
	case header.Mix != 0:
		isFull = count >= maxListLength
	default:
		count = len(slices.DeleteFunc(slices.Clone(deposits), func(stored *depositRecord) bool {
			return stored.IsSuperseded || stored.Deposit.Header.Mix != 0
		}))
		isFull = count >= maxDepositCount && len(listUsableDeposits(deposits, header)) == 0
	}
	if isFull {
		return apiv1.NewInvalidRequest("studio %q has %d deposits, which is the limit", owner.Studio.Id, count)
	}
	return nil
}

// supersedeUnawaitedDeposits marks the deposits that were made for mixes which no longer wait for any.
func (s *studio) supersedeUnawaitedDeposits(deposits []*depositRecord) {
	for _, stored := range deposits {
		if number := stored.Deposit.Header.Mix; number != 0 && !s.hasWaitingMix(number) {
			stored.IsSuperseded = true
		}
	}
}

// selectEvictedDeposits returns the digests of the oldest superseded deposits, which make space for one more.
func (t *transaction) selectEvictedDeposits(owner *studio, deposits []*depositRecord) map[string]bool {
	if len(deposits) < maxDepositCount {
		return nil
	}
	if !t.HasLevel5() {
		return map[string]bool{string(deposits[slices.IndexFunc(deposits, (*depositRecord).GetIsSuperseded)].Deposit.Digest): true}
	}
	owner.supersedeUnawaitedDeposits(deposits)
	isEvicted, findUsers, keptCount := map[string]bool{}, owner.indexDepositUsers(), 0
	for _, stored := range slices.Backward(deposits) {
		if stored.IsSuperseded && !t.isDepositExpired(stored) && len(findUsers(stored)) == 0 {
			keptCount++
			isEvicted[string(stored.Deposit.Digest)] = keptCount >= maxDepositCount
		}
	}
	return isEvicted
}
