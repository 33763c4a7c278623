package state

// From feature level 5, an owner's agent can grant a deposit that it has made for one mix to further mixes, each of which it names. That
// replaces an upload per mix by a key. journal/deposits-under-change.md has the measurements.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// grantLifetimeMs spans two sweeps, each of which extends it while a mix waits.
const grantLifetimeMs = 2 * hourMs

// grantDeposit ignores the numbers of mixes that do not wait for a deposit of that style and model. It returns the other mixes. The
// caller writes stored.
func (t *transaction) grantDeposit(owner *studio, stored *depositRecord, numbers []uint64) (granted []*mixEntry) {
	header := stored.Deposit.Header
	if !t.HasLevel5() || header.Mix == 0 || len(numbers) == 0 {
		return nil
	}
	if !stored.IsSuperseded {
		numbers = append([]uint64{header.Mix}, numbers...)
	}
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		mix := owner.liveMixes[number]
		if mix == nil {
			continue
		}
		// Its own mix keeps it while that member cannot contribute.
		index, isOwnMix := slices.Index(mix.studios, owner), number == header.Mix && !stored.IsSuperseded
		if mix.awaitsStyle(index, header) || isOwnMix && mix.awaitsDeposits() {
			mix.MemberRecords[index].GrantedDigest, granted = stored.Deposit.Digest, append(granted, mix)
			t.markDirty(mix)
		}
	}
	if len(granted) > 0 {
		stored.IsSuperseded, stored.GrantedUntilMs = true, t.globals.NowMs+grantLifetimeMs
	}
	return granted
}

// getAwaitedGrant returns the digest of the deposit that the member has granted to the mix, or nil unless the mix may still select it.
func (mix *mixEntry) getAwaitedGrant(index int) []byte {
	if !mix.awaitsDeposits() || !mix.Status.Members[index].IsActive() {
		return nil
	}
	return mix.getMemberRecord(index).GetGrantedDigest()
}

// listAwaitedGrants returns the set of the studio's digests that getAwaitedGrant returns for some mix.
func (s *studio) listAwaitedGrants() map[string]bool {
	isAwaited := map[string]bool{}
	for _, mix := range s.liveMixes {
		if digest := mix.getAwaitedGrant(slices.Index(mix.studios, s)); len(digest) > 0 {
			isAwaited[string(digest)] = true
		}
	}
	return isAwaited
}

func checkGrantCount(request *apiv1.AddDepositKeysRequest) error {
	if count := len(request.GrantedMixes); count > apiv1.MaxGrantedMixCount {
		return apiv1.NewInvalidRequest("granted_mixes has %d entries and must have at most %d", count, apiv1.MaxGrantedMixCount)
	}
	return nil
}
