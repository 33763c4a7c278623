package state

import (
	"bytes"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// A sealed mix stores one opaque head per member, outside its versions and its checkpoint. A final head is delivered to a
// catch-up round. A preview belongs to no round, and the next receipt names it.

func (mix *mixEntry) getHeadKey(index int) key {
	return newKey(headPrefix, mix.Spec.Number, uint64(index))
}

func (mix *mixEntry) isPreview(header *apiv1.DeltaHeader) bool {
	return header.IsPreview() && mix.Spec.IsSealed()
}

// checkPreview reports whether the member has already stored a head for the preview's base version or a later one.
func (mix *mixEntry) checkPreview(header *apiv1.DeltaHeader, index int) (isSuperseded bool, err error) {
	if head := mix.MemberRecords[index].Head; head != nil && head.BaseVersion >= header.BaseVersion {
		return true, nil
	}
	if err := mix.checkOpenRound(mix.Status.Round, index); err != nil {
		return false, err
	}
	if header.BaseVersion > mix.Status.Version {
		return false, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_WRONG_BASE_VERSION,
			"the preview has base version %d, and mix %d has version %d", header.BaseVersion, header.Mix, mix.Status.Version)
	}
	return mix.Status.IsCatchUp && mix.hasDelivered(index), nil
}

func (t *transaction) storePreview(mix *mixEntry, index int, upload *statepb.Upload) {
	mix.MemberRecords[index].Head = &statepb.HeadRecord{
		PendingDigest: bytes.Clone(upload.Digest), BaseVersion: upload.Header.BaseVersion,
	}
	t.batch.Set(mix.getHeadKey(index), bytes.Clone(upload.Payload))
}

// chainHeads assigns the round's final heads and the pending previews to the version of receipt.
func (t *transaction) chainHeads(mix *mixEntry, receipt *apiv1.Receipt) {
	for index, record := range mix.MemberRecords {
		switch {
		case !mix.Status.Members[index].IsActive():
		case receipt.IsCatchUp && mix.hasDelivered(index):
			record.Head = &statepb.HeadRecord{Version: receipt.Version, BaseVersion: receipt.Version - 1}
		case len(record.Head.GetPendingDigest()) > 0:
			receipt.Previews = append(receipt.Previews,
				&apiv1.Contribution{MemberIndex: uint32(index), Digest: record.Head.PendingDigest})
			record.Head.Version, record.Head.PendingDigest = receipt.Version, nil
			t.recordStyleHolder(mix.Spec, index)
		}
	}
}

// listHeadMembers returns the members of a sealed mix that have sent a head, also to a round that has not committed.
func (mix *mixEntry) listHeadMembers(store kv.Reader) (indexes []uint32, err error) {
	for index, record := range mix.MemberRecords {
		if record.Head != nil || len(record.DepositDigest) > 0 || (mix.hasOpenRound() && mix.Status.IsCatchUp && mix.hasDelivered(index)) {
			indexes = append(indexes, uint32(index))
		}
	}
	// The catch-up rounds are the last ones. An open round has no receipt.
	for round := mix.Status.Round; round > 0 && len(indexes) < len(mix.MemberRecords); round-- {
		receipt, err := readRecord[apiv1.Receipt](store, mix.getReceiptKey(round))
		if err != nil {
			return nil, err
		} else if receipt.GetIsCatchUp() {
			for _, contribution := range receipt.Contributions {
				indexes = append(indexes, contribution.MemberIndex)
			}
			indexes = slices.Compact(slices.Sorted(slices.Values(indexes)))
		} else if receipt != nil || round < mix.Status.Round {
			break
		}
	}
	return indexes, nil
}

// readHeads returns the stored heads that the receipts of firstVersion to lastVersion name.
func (mix *mixEntry) readHeads(store kv.Reader, firstVersion, lastVersion uint32) (heads []*apiv1.Row, err error) {
	for index, record := range mix.MemberRecords {
		if version := record.Head.GetVersion(); version < firstVersion || version > lastVersion {
			continue
		}
		if payload, err := store.Get(mix.getHeadKey(index)); err != nil {
			return nil, err
		} else if payload != nil {
			heads = append(heads, &apiv1.Row{MemberIndex: uint32(index), Payload: payload})
		}
	}
	return heads, nil
}

func (t *transaction) deleteHead(mix *mixEntry, index int) {
	if mix.getMemberRecord(index).GetHead() != nil {
		t.batch.Delete(mix.getHeadKey(index))
	}
}
