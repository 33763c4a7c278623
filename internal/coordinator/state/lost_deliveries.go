package state

// A mix can use a deposit while its owner is off, so after a restore only the requester may know of it. This file stores such mixes for
// their owners. They are outside the coordinator's own list, and affect no other mix.

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

const (
	// maxLostDeliveryCount bounds the entries that one requester adds in one generation.
	maxLostDeliveryCount = 20_000
	lostMixPageSize      = 24
)

func getLostMixKey(owner, requester string, number uint64) key {
	return newKey(lostMixPrefix).addName(owner).addName(requester).addNumber(number)
}

func (t *transaction) reportLostMixes(caller *studio, request *apiv1.ReportLostMixesRequest) error {
	if !t.HasLevel5() {
		return apiv1.NewLevelRefusal()
	} else if len(request.Mixes) > apiv1.MaxLostMixCount {
		return apiv1.NewInvalidRequest("mixes has %d entries and must have at most %d", len(request.Mixes), apiv1.MaxLostMixCount)
	} else if restoreUnixMs, err := ReadRestoreUnixMs(t.batch); err != nil || restoreUnixMs == 0 {
		return err
	}
	if caller.LostDeliveryGeneration != t.globals.Generation {
		caller.LostDeliveryGeneration, caller.LostDeliveryCount = t.globals.Generation, 0
	}
	for _, mix := range request.Mixes {
		if !t.mayBeLost(caller.Studio.Id, mix) {
			continue
		}
		for _, index := range mix.ListDeliveredMembers() {
			t.storeLostDelivery(caller, mix, mix.Spec.Request.Cohort[index])
		}
	}
	t.markStudioDirty(caller)
	return nil
}

// mayBeLost reports whether mix is a well-formed ended mix of requester, under a number that no other mix has or will get.
func (t *transaction) mayBeLost(requester string, mix *apiv1.Mix) bool {
	spec, status := mix.GetSpec(), mix.GetStatus()
	if spec.GetRequest() == nil || spec.Number == 0 || spec.Number > t.globals.LastMixNumber || len(spec.GenesisHash) != sha256.Size ||
		!status.GetState().IsFinal() || len(status.Members) != len(spec.Request.Cohort) || mix.SizeVT() > apiv1.MaxLostMixBytes {
		return false
	} else if _, err := t.normalizeRequest(requester, spec.Request); err != nil {
		return false
	}
	stored, _, err := t.findMix(t.batch, "", spec.Number)
	if err != nil {
		if apiv1.FindRefusal(err) == nil {
			t.recordError(err)
		}
		return true
	}
	return stored.Status.State.IsFinal() && stored.Spec.GetRequester() == requester && bytes.Equal(stored.Spec.GenesisHash, spec.GenesisHash)
}

// storeLostDelivery also makes requester a holder of the style of share, unless it is one by a later mix.
func (t *transaction) storeLostDelivery(requester *studio, mix *apiv1.Mix, share *apiv1.Share) {
	owner, mixKey := t.studios[share.Studio], getLostMixKey(share.Studio, requester.Studio.Id, mix.Spec.Number)
	stored, err := t.batch.Get(mixKey)
	if t.recordError(err); owner == nil || stored != nil || requester.LostDeliveryCount >= maxLostDeliveryCount {
		return
	}
	t.writeRecord(mixKey, mix)
	requester.LostDeliveryCount++
	owner.LostMixCount++
	t.markStudioDirty(owner)
	held := &apiv1.HeldStyle{Holder: requester.Studio.Id, Style: share.Style, Mix: mix.Spec.Number}
	latest, err := t.batch.Get(getHeldStyleKey(share.Studio, held))
	if t.recordError(err); latest == nil || parseLastNumber(latest) < held.Mix {
		t.addHeldStyles(share.Studio, []*apiv1.HeldStyle{held})
	}
}

// ListLostMixes returns one page of the reported mixes that have used a deposit of the enrolled studio ownerID.
func (m *Machine) ListLostMixes(store kv.Reader, ownerID string, request *apiv1.ListLostMixesRequest, response *apiv1.ListLostMixesResponse) error {
	owner, err := m.findEnrolledStudio(ownerID)
	if err != nil {
		return err
	} else if response.TotalCount = owner.LostMixCount; response.TotalCount == request.GetKnownTotalCount() {
		return nil
	}
	var decodeErr error
	lower := append(getLostMixKey(ownerID, request.GetAfterRequester(), request.GetAfterMix()), 0)
	err = store.Scan(lower, newKey(lostMixPrefix).addName(ownerID).getUpperBound(), func(_, value []byte) bool {
		mix := new(apiv1.Mix)
		decodeErr, response.Mixes = mix.UnmarshalVT(value), append(response.Mixes, mix)
		return decodeErr == nil && len(response.Mixes) < lostMixPageSize
	})
	return cmp.Or(decodeErr, err)
}
