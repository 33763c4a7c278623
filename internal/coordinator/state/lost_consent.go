package state

import (
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ListLostConsents returns LostHistory.consents: those in heads that may be later than the ones in committed. The revisions of
// two clusters have no order, so every consent of a later cluster counts, and none of an earlier one.
func (m *Machine) ListLostConsents(heads []*apiv1.Roster, committed *apiv1.Roster) (lost []*apiv1.Studio) {
	if !m.HasLevel5() {
		return nil
	}
	storedByID := map[string]*apiv1.Studio{}
	for _, member := range committed.Studios {
		storedByID[member.Id] = member
	}
	for _, head := range heads {
		order := head.GetPosition().CompareClusters(committed.GetPosition())
		for _, latest := range head.Studios {
			if order > 0 || order == 0 && latest.SharingRevision > storedByID[latest.Id].GetSharingRevision() {
				lost = append(lost, &apiv1.Studio{Id: latest.Id, Sharing: latest.Sharing})
			}
		}
	}
	return lost
}

// repeatLostConsents only narrows. A consent that the limits refuse shares nothing.
func (t *transaction) repeatLostConsents(consents []*apiv1.Studio) {
	for _, latest := range consents {
		member := t.studios[latest.Id]
		if !t.HasLevel5() || member == nil || member.Studio.Sharing == nil {
			continue
		}
		stored := member.Studio.Sharing
		narrowed := apiv1.IntersectSharing(stored, latest.Sharing)
		if !proto.Equal(narrowed, apiv1.IntersectSharing(stored, stored)) && t.setSharing(member, narrowed) != nil {
			t.recordError(t.setSharing(member, new(apiv1.Sharing)))
		}
	}
}

// mayLackRestrictions reports whether a home may hold a restriction that the studio's consent has lost in a rollback.
func (s *studio) mayLackRestrictions() bool {
	return s.HasCommitted && !s.IsReported || s.Lease.GetAwaitsReports()
}
