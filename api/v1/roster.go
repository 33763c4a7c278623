package apiv1

import "cmp"

// Compare orders two rosters by age, without a clock. Mix numbers come first, because only they increase across a restore.
func (x *Roster) Compare(other *Roster) int {
	return cmp.Or(cmp.Compare(x.GetRestoreCount(), other.GetRestoreCount()),
		cmp.Compare(x.GetLastMixNumber(), other.GetLastMixNumber()),
		cmp.Compare(x.GetAuditEventCount(), other.GetAuditEventCount()), cmp.Compare(x.CountChanges(), other.CountChanges()))
}

// CountChanges returns a number that increases with every change of a studio's key, membership or consent.
func (x *Roster) CountChanges() uint64 {
	changeCount := x.GetAuditEventCount()
	for _, studio := range x.GetStudios() {
		changeCount += studio.GetSharingRevision()
	}
	return changeCount
}

// CheckUnused refuses the ID of a studio that has ever joined. Its partners' consents and its mixes belong to that ID.
func (x *Studio) CheckUnused() error {
	if x.GetSharingRevision() == 0 && x.GetSharing() == nil {
		return nil
	}
	return NewRefusal(RefusalCode_REFUSAL_CODE_INVALID_REQUEST, "studio %q has already enrolled, and the holder of a new token "+
		"would take over its mixes and its partners' consent: pass --replace for the same studio, or choose another ID", x.GetId())
}
