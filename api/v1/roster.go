package apiv1

import (
	"cmp"

	"google.golang.org/protobuf/proto"
)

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

// RosterFormatVersion is the newest Roster.FormatVersion.
const RosterFormatVersion = 3

// GetPosition identifies the roster among those of all clusters of an authority.
func (x *Roster) GetPosition() *RosterPosition {
	return &RosterPosition{
		RestoreCount: x.GetRestoreCount(), RestoreUnixMs: x.GetRestoreUnixMs(), ChangeCount: x.CountChanges(), UnixMs: x.GetUnixMs(),
		LastMixNumber: x.GetLastMixNumber(),
	}
}

// minClockMixNumber is below every Unix time in ms. A restore of the first release is not counted, but continues the mix numbers
// from its time.
const minClockMixNumber = 1e12

// CompareClusters orders two clusters by their creation. It returns 0 for positions in the same cluster, and for those of two
// restores that have the same count and have recorded no time.
func (x *RosterPosition) CompareClusters(other *RosterPosition) int {
	return cmp.Or(cmp.Compare(x.GetRestoreCount(), other.GetRestoreCount()), cmp.Compare(x.GetRestoreUnixMs(), other.GetRestoreUnixMs()),
		cmp.Compare(min(x.GetLastMixNumber()/minClockMixNumber, 1), min(other.GetLastMixNumber()/minClockMixNumber, 1)))
}

// Compare orders two positions by age.
func (x *RosterPosition) Compare(other *RosterPosition) int {
	return cmp.Or(x.CompareClusters(other), cmp.Compare(x.GetLastMixNumber(), other.GetLastMixNumber()),
		cmp.Compare(x.GetChangeCount(), other.GetChangeCount()))
}

// Includes reports whether x is other or follows it in the same cluster, in which neither counter ever decreases.
func (x *RosterPosition) Includes(other *RosterPosition) bool {
	return x.CompareClusters(other) == 0 && x.GetChangeCount() >= other.GetChangeCount() && x.GetLastMixNumber() >= other.GetLastMixNumber()
}

// HasSameContents reports whether the rosters differ at most in their time and their last mix number.
func (x *Roster) HasSameContents(other *Roster) bool {
	if x == nil || other == nil {
		return x == other
	}
	aligned := proto.CloneOf(other)
	aligned.UnixMs, aligned.LastMixNumber = x.UnixMs, x.LastMixNumber
	return proto.Equal(x, aligned)
}

// GetOrAddHistory returns the history of a studio, which the caller may modify.
func (x *Roster) GetOrAddHistory(studioID string) *StudioHistory {
	if x.Histories == nil {
		x.Histories = map[string]*StudioHistory{}
	}
	if x.Histories[studioID] == nil {
		x.Histories[studioID] = &StudioHistory{}
	}
	return x.Histories[studioID]
}

// GetRedemptionUnixMs returns when the studio has last redeemed an invitation, or 0. Only that supersedes a revocation or a removal.
func (x *StudioHistory) GetRedemptionUnixMs() int64 {
	if x != nil && x.EnrollmentUnixMs != nil {
		return *x.EnrollmentUnixMs
	}
	return x.GetJoinUnixMs()
}

// ListSignedForms returns the signed revocation lists whose union is in effect. The first may be empty.
func (x *Roster) ListSignedForms() [][]byte {
	return append([][]byte{x.GetRevocationList()}, x.GetRevocationForks()...)
}
