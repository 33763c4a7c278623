package state

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// ListCommittedVersions returns the version of each live mix.
func (m *Machine) ListCommittedVersions() *statepb.CommittedVersions {
	committed := new(statepb.CommittedVersions)
	for _, live := range sortMixes(m.liveMixes) {
		committed.Versions = append(committed.Versions, &statepb.CommittedVersion{Mix: live.Spec.Number, Version: new(live.Status.Version)})
	}
	return committed
}

// markUnconfirmedVersion runs before a recovery fails the mix. Only its last version can differ from the lost history's, because
// a delta proves that a studio has received its base.
func (t *transaction) markUnconfirmedVersion(mix *mixEntry, committed *statepb.CommittedVersions) error {
	isCommitted := func(known *statepb.CommittedVersion) bool {
		return known.Mix == mix.Spec.Number && known.GetVersion() >= mix.Status.Version
	}
	if committed == nil || mix.Status.Version == 0 || slices.ContainsFunc(committed.Versions, isCommitted) {
		return nil
	}
	t.finishVersions()
	receipt, err := t.findVersionReceipt(t.batch, mix.Spec.Number, mix.Status.Version)
	if mix.IsVersionUnconfirmed = true; receipt != nil {
		receipt.IsUnconfirmed, receipt.Hash = true, nil
		t.writeRecord(mix.getReceiptKey(receipt.Round), receipt)
	}
	return err
}

func (m *Machine) findVersionReceipt(store kv.Reader, number uint64, version uint32) (*apiv1.Receipt, error) {
	receipts, err := m.ListReceipts(store, number)
	if index := slices.IndexFunc(receipts, func(receipt *apiv1.Receipt) bool { return receipt.Version == version }); index >= 0 {
		return receipts[index], nil
	}
	return nil, err
}

// HasLostVersion reports whether a live mix of studioID lacks the version that it holds. hashPrefix is as in apiv1.Hello.
func (m *Machine) HasLostVersion(store kv.Reader, studioID string, number uint64, version, hashPrefix uint32) (bool, error) {
	switch mix := m.liveMixes[number]; {
	case mix == nil || version == 0 || mix.Spec.FindMember(studioID) < 0:
		return false, nil
	case version > mix.Status.Version || hashPrefix == 0:
		return version > mix.Status.Version, nil
	case version == mix.Status.Version:
		return hashPrefix != apiv1.GetHashPrefix(mix.Hash), nil
	}
	receipt, err := m.findVersionReceipt(store, number, version)
	return receipt != nil && hashPrefix != apiv1.GetHashPrefix(receipt.Hash), err
}
