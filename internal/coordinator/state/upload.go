package state

import (
	"bytes"
	"cmp"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// slotReference is a member's slot in the round that a delta is addressed to.
type slotReference struct {
	mix   *mixEntry
	index int
	// isDelivered is true if the slot already holds the same bytes. The round may then be closed.
	isDelivered bool
}

// findSlot applies every rule for a delta except those on its contents, which the proposing node has checked.
func (t *transaction) findSlot(
	caller *studio, header *apiv1.DeltaHeader, sizeBytes uint64, digest []byte,
) (slotReference, error) {
	mix, index, err := t.findMix(t.batch, caller.Studio.Id, header.GetMix())
	if err != nil {
		return slotReference{}, err
	}
	slot := slotReference{mix: mix, index: index}
	if budgetBytes := mix.Spec.Request.BudgetBytes; sizeBytes >= uint64(budgetBytes) {
		return slot, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET,
			"the delta has %d bytes, and mix %d accepts fewer than %d", sizeBytes, header.Mix, budgetBytes)
	}
	if mix.isPreview(header) {
		if slot.isDelivered, err = mix.checkPreview(header, index); slot.isDelivered || err != nil {
			return slot, err
		}
		return slot, t.checkCommitPoint(caller, header.CommitPoint)
	}
	acceptedDigest, err := t.findAcceptedDigest(mix, header.Round, index)
	switch {
	case err != nil:
		return slot, err
	case len(acceptedDigest) == 0:
		return slot, cmp.Or(mix.checkHeader(header, index), t.checkCommitPoint(caller, header.CommitPoint))
	case !bytes.Equal(acceptedDigest, digest):
		return slot, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT,
			"studio %q has delivered delta %x for round %d of mix %d, which is not delta %x",
			caller.Studio.Id, acceptedDigest, header.Round, header.Mix, digest)
	}
	slot.isDelivered = true
	return slot, nil
}

// findAcceptedDigest returns the digest of the member's delta in an open or closed round, or nil.
func (t *transaction) findAcceptedDigest(mix *mixEntry, round uint32, index int) ([]byte, error) {
	if mix.hasOpenRound() && round == mix.Status.Round {
		return mix.Slots[index].Digest, nil
	}
	if mix.pendingVersion != nil {
		t.finishVersions()
	}
	receipt, err := readRecord[apiv1.Receipt](t.batch, mix.getReceiptKey(round))
	for _, contribution := range receipt.GetContributions() {
		if int(contribution.MemberIndex) == index {
			return contribution.Digest, nil
		}
	}
	return nil, err
}

func (mix *mixEntry) checkHeader(header *apiv1.DeltaHeader, index int) error {
	if err := mix.checkOpenRound(header.Round, index); err != nil {
		return err
	}
	if header.BaseVersion != mix.Status.Version || header.Phase != mix.Status.Phase {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_WRONG_BASE_VERSION,
			"round %d of mix %d has base version %d and phase %d, and the delta has base version %d and phase %d",
			header.Round, header.Mix, mix.Status.Version, mix.Status.Phase, header.BaseVersion, header.Phase)
	}
	return nil
}

func (mix *mixEntry) checkOpenRound(round uint32, index int) error {
	switch {
	case mix.Status.State.IsFinal():
		return mix.newEndedRefusal()
	case !mix.hasOpenRound() || round != mix.Status.Round:
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED,
			"round %d of mix %d is not open; the latest round is %d", round, mix.Spec.Number, mix.Status.Round)
	case mix.Spec.UsesDeposits():
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE, "mix %d accepts only deposits", mix.Spec.Number)
	case !mix.isEligible(index):
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"round %d of mix %d accepts nothing from studio %q: it was dropped, has not approved the mix, or already has its row",
			round, mix.Spec.Number, mix.studios[index].Studio.Id)
	}
	return nil
}

func (t *transaction) acceptDelta(caller *studio, upload *statepb.Upload, norm uint64, result *Result) error {
	if len(upload.Digest) == 0 || len(upload.Payload) == 0 {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, "the delta's payload or digest is empty")
	}
	slot, err := t.findSlot(caller, upload.Header, uint64(len(upload.Payload)), upload.Digest)
	if err != nil || slot.isDelivered {
		return err
	}
	mix := slot.mix
	if mix.pendingVersion != nil {
		t.finishVersions()
	}
	caller.Studio.AcceptedDeltaBytes += uint64(len(upload.Payload))
	t.markDirty(mix)
	if t.hasLevel2() {
		t.recordUpload(mix, slot.index, upload)
	}
	if mix.isPreview(upload.Header) {
		t.storePreview(mix, slot.index, upload)
		t.recordContact(caller)
		return nil
	}
	if mix.Spec.FeatureLevel >= 2 {
		mix.Slots[slot.index].Norm = norm
	}
	t.resetAbsence(mix, slot.index)
	result.IsNewDelta = true
	mix.Slots[slot.index].Digest = bytes.Clone(upload.Digest)
	mix.Status.Members[slot.index].Role = roleDelivered
	t.batch.InsertFromCommand(mix.getDeltaKey(slot.index), upload.Payload, t.commandIndex)
	t.recordProgress(caller)
	t.advanceMix(mix)
	return nil
}

// recordUpload records the usage and the style revision that an accepted upload reports.
func (t *transaction) recordUpload(mix *mixEntry, index int, upload *statepb.Upload) {
	mix.Usage.AcceptedBytes[index] += uint64(len(upload.Payload))
	mix.Usage.ComputeMs[index] = max(mix.Usage.ComputeMs[index], upload.Header.ComputeMs)
	if revision := upload.Header.StyleRevision; revision != 0 {
		mix.Status.Members[index].StyleRevision = revision
		if t.HasLevel3() {
			mix.Status.Members[index].AncestryDigest = upload.Header.AncestryDigest
		}
	}
}

// claimSlot lets one of a studio's connections send a large delta, so that no other spends the uplink on that round.
func (t *transaction) claimSlot(caller *studio, offer *apiv1.Offer, result *Result) error {
	reference, err := t.findSlot(caller, offer.Header, offer.SizeBytes, offer.Digest)
	if result.IsDelivered = reference.isDelivered; err != nil || reference.isDelivered || reference.mix.isPreview(offer.Header) {
		return err
	}
	slot := reference.mix.Slots[reference.index]
	if slot.ClaimExpiryMs > t.globals.NowMs && slot.ClaimToken != offer.ClientToken {
		refusal := apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_UPLOAD_IN_PROGRESS,
			"another connection of studio %q is sending a delta for round %d of mix %d",
			caller.Studio.Id, offer.Header.Round, offer.Header.Mix)
		refusal.RetryAfterMs = uint32(slot.ClaimExpiryMs - t.globals.NowMs)
		return refusal
	}
	slot.ClaimToken, slot.ClaimExpiryMs = offer.ClientToken, t.globals.NowMs+uint64(ClaimDuration/time.Millisecond)
	slot.HasAskedToSkip = false
	t.markDirty(reference.mix)
	t.advanceMix(reference.mix)
	return nil
}

func (t *transaction) releaseClaim(caller *studio, offer *apiv1.Offer) error {
	mix, index, err := t.findMix(t.batch, caller.Studio.Id, offer.Header.GetMix())
	if err != nil {
		return err
	}
	if slot := mix.Slots[index]; mix.hasOpenRound() && mix.Status.Round == offer.Header.Round &&
		slot.ClaimToken == offer.ClientToken {
		slot.ClaimToken, slot.ClaimExpiryMs = 0, 0
		t.markDirty(mix)
		t.advanceMix(mix)
	}
	return nil
}
