package state

// A refresh needs the pairs that each member had at its request, and never later ones. Only a member's agent can tell which deposit has them.

import (
	"bytes"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// recordRequestedRevisions follows the creation of a mix.
func (t *transaction) recordRequestedRevisions(mix *mixEntry) {
	if request := mix.Spec.Request; t.HasLevel5() && request.IsRefresh && request.UsesDeposits {
		for index, share := range request.Cohort {
			mix.MemberRecords[index].RequestedRevision = t.readStyleProfile(share).GetRevision()
		}
	}
}

// buildRevisionFilter returns whether a standing deposit, which is one of the member's candidates, is recent enough for the mix.
func (t *transaction) buildRevisionFilter(mix *mixEntry, index int, candidates []*depositRecord) func(*depositRecord) bool {
	isLevel5, record := mix.Spec.FeatureLevel >= 5, mix.MemberRecords[index]
	if !mix.Spec.Request.IsRefresh || isLevel5 && mix.Status.Version > 0 {
		return func(*depositRecord) bool { return true }
	}
	if len(record.RefreshedDigest) > 0 {
		// If the confirmed deposit is no candidate any more, the earlier ones have gone with it.
		confirmedIndex := slices.IndexFunc(candidates, func(stored *depositRecord) bool { return bytes.Equal(stored.Deposit.Digest, record.RefreshedDigest) })
		return func(stored *depositRecord) bool { return slices.Index(candidates, stored) >= confirmedIndex }
	}
	published := t.readStyleProfile(mix.Spec.Request.Cohort[index])
	if isLevel5 && published.GetConfirmsRefreshes() && mix.studios[index].Studio.IsOnline {
		return func(*depositRecord) bool { return false }
	}
	return func(stored *depositRecord) bool {
		revision := stored.Deposit.StyleRevision
		return published.GetRevision() == 0 || revision == published.GetRevision() || revision != 0 && revision == record.RequestedRevision
	}
}

// confirmRefreshes ignores the numbers of mixes that do not wait for such a deposit.
func (t *transaction) confirmRefreshes(owner *studio, deposit *apiv1.Deposit, numbers []uint64) {
	for _, number := range numbers {
		mix := owner.liveMixes[number]
		if mix == nil || mix.Spec.FeatureLevel < 5 || !mix.Spec.Request.IsRefresh {
			continue
		}
		if index := slices.Index(mix.studios, owner); mix.acceptsDeposit(index, deposit.Header) {
			mix.MemberRecords[index].RefreshedDigest = deposit.Digest
			t.markDirty(mix)
		}
	}
}
