package state

// A mix can use a deposit while its owner is off, so after a restore only the requester may know of it. This file stores the
// requester's statements for the owners. They affect neither a mix nor the list of holders, and they expire.

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

const (
	// maxLostDeliveryCount bounds the stored entries of one requester. One has under 512 bytes with its keys.
	maxLostDeliveryCount = 2048
	// maxLostDeliveryRetentionMs is the time in which an owner must connect to read an entry.
	maxLostDeliveryRetentionMs = 90 * dayMs
	lostMixPageSize            = 256
)

// getLostMixKey returns the key of a delivery, or of a reuse if reusingMix is not 0.
func getLostMixKey(owner, requester string, number, reusingMix uint64) key {
	mixKey := newKey(lostMixPrefix).addName(owner).addName(requester).addNumber(number)
	if reusingMix == 0 {
		return mixKey
	}
	return mixKey.addNumber(reusingMix)
}

func (t *transaction) reportLostMixes(caller *studio, request *apiv1.ReportLostMixesRequest) error {
	if !t.HasLevel5() {
		return apiv1.NewLevelRefusal()
	} else if len(request.Mixes) > apiv1.MaxLostMixCount {
		return apiv1.NewInvalidRequest("mixes has %d entries and must have at most %d", len(request.Mixes), apiv1.MaxLostMixCount)
	} else if restoreUnixMs, err := ReadRestoreUnixMs(t.batch); err != nil || restoreUnixMs == 0 {
		return err
	}
	for _, mix := range request.Mixes {
		if !t.mayBeLost(caller.Studio.Id, mix) {
			continue
		}
		reusingMixes := mix.GetUsage().GetReusingMixes()
		if len(reusingMixes) == 0 {
			t.storeLostDeliveries(caller, mix, 0)
		}
		for _, number := range reusingMixes {
			if _, isAllowed := t.checkLostNumber(caller.Studio.Id, number); isAllowed {
				t.storeLostDeliveries(caller, mix, number)
			}
		}
	}
	t.markStudioDirty(caller)
	return nil
}

// mayBeLost reports whether mix is a well-formed ended mix of requester, under a number that no other mix has or will get.
func (t *transaction) mayBeLost(requester string, mix *apiv1.Mix) bool {
	spec, status := mix.GetSpec(), mix.GetStatus()
	if spec.GetRequest() == nil || len(spec.GenesisHash) != sha256.Size || len(mix.GetUsage().GetReusingMixes()) > apiv1.MaxLostReuseCount ||
		!status.GetState().IsFinal() || len(status.Members) != len(spec.Request.Cohort) || mix.SizeVT() > apiv1.MaxLostMixBytes {
		return false
	} else if _, err := t.normalizeRequest(requester, spec.Request); err != nil {
		return false
	}
	storedHash, isAllowed := t.checkLostNumber(requester, spec.Number)
	return isAllowed && (storedHash == nil || bytes.Equal(storedHash, spec.GenesisHash))
}

// checkLostNumber allows no number of a future, a live or another studio's mix. genesisHash is nil if no mix has number.
func (t *transaction) checkLostNumber(requester string, number uint64) (genesisHash []byte, isAllowed bool) {
	if number == 0 || number > t.globals.LastMixNumber {
		return nil, false
	}
	stored, _, err := t.findMix(t.batch, "", number)
	if err != nil {
		if apiv1.FindRefusal(err) == nil {
			t.recordError(err)
		}
		return nil, true
	}
	return stored.Spec.GenesisHash, stored.Status.State.IsFinal() && stored.Spec.GetRequester() == requester
}

func (t *transaction) storeLostDeliveries(requester *studio, mix *apiv1.Mix, reusingMix uint64) {
	for _, index := range mix.ListDeliveredMembers() {
		t.storeLostDelivery(requester, mix, index, reusingMix)
	}
}

func (t *transaction) storeLostDelivery(requester *studio, mix *apiv1.Mix, memberIndex int, reusingMix uint64) {
	share, member := mix.Spec.Request.Cohort[memberIndex], mix.Status.Members[memberIndex]
	owner, mixKey := t.studios[share.Studio], getLostMixKey(share.Studio, requester.Studio.Id, mix.Spec.Number, reusingMix)
	stored, err := t.batch.Get(mixKey)
	if t.recordError(err); owner == nil || stored != nil || requester.LostDeliveryCount >= maxLostDeliveryCount {
		return
	}
	encoded, err := proto.Marshal(&apiv1.ReportedDelivery{
		Requester: requester.Studio.Id, Mix: mix.Spec.Number, Style: share.Style, ReusingMix: reusingMix,
		StyleRevision: member.StyleRevision, AncestryDigest: member.AncestryDigest, CreatedUnixMs: mix.Spec.CreatedUnixMs,
	})
	t.recordError(err)
	t.batch.Set(mixKey, encoded)
	t.batch.Set(append(newKey(lostMixExpiryPrefix, t.globals.NowMs), mixKey...), marker)
	requester.LostDeliveryCount++
	owner.LostMixCount++
	t.markStudioDirty(owner)
}

// sweepLostDeliveries deletes up to maxSweepCount entries that are older than their retention. It reads nothing if none is stored.
func (t *transaction) sweepLostDeliveries() {
	var storedCount uint64
	for _, requester := range t.studios {
		storedCount += requester.LostDeliveryCount
	}
	retentionMs := min(maxLostDeliveryRetentionMs, t.globals.Settings.ReceiptRetentionMs)
	if storedCount == 0 || t.globals.NowMs <= retentionMs {
		return
	}
	upper := newKey(lostMixExpiryPrefix, t.globals.NowMs-retentionMs)
	for _, queueKey := range t.readKeys(newKey(lostMixExpiryPrefix), upper, maxSweepCount) {
		mixKey := queueKey[len(upper):]
		requester := t.studios[string(bytes.Split(mixKey, []byte{0})[1])]
		requester.LostDeliveryCount--
		t.markStudioDirty(requester)
		t.batch.Delete(mixKey)
		t.batch.Delete(queueKey)
	}
}

// ListLostMixes returns one page of the reported deliveries of the enrolled studio ownerID.
func (m *Machine) ListLostMixes(store kv.Reader, ownerID string, request *apiv1.ListLostMixesRequest, response *apiv1.ListLostMixesResponse) error {
	owner, err := m.findEnrolledStudio(ownerID)
	if err != nil {
		return err
	} else if response.TotalCount = owner.LostMixCount; response.TotalCount == request.GetKnownTotalCount() {
		return nil
	}
	var decodeErr error
	lower := append(getLostMixKey(ownerID, request.GetAfterRequester(), request.GetAfterMix(), request.GetAfterReusingMix()), 0)
	err = store.Scan(lower, newKey(lostMixPrefix).addName(ownerID).getUpperBound(), func(_, value []byte) bool {
		delivery := new(apiv1.ReportedDelivery)
		decodeErr, response.Deliveries = proto.Unmarshal(value, delivery), append(response.Deliveries, delivery)
		return decodeErr == nil && len(response.Deliveries) < lostMixPageSize
	})
	return cmp.Or(decodeErr, err)
}
