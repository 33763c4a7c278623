package state

// A recovery repeats the additions and removals of homes that the administrator's rosters show.

import (
	"bytes"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// listLostSecondKeys returns the standbys that were added or removed in the heads that are later than committed. A studio on which two of
// those differ has none.
func listLostSecondKeys(heads []*apiv1.Roster, committed *apiv1.Roster) (changed []*apiv1.Studio) {
	var laterKeys []map[string][]byte
	for _, head := range heads {
		if head.AuditEventCount > committed.AuditEventCount {
			keys := map[string][]byte{}
			for _, member := range head.Studios {
				keys[member.Id+string(member.KeyFingerprint)] = member.SecondKeyFingerprint
			}
			laterKeys = append(laterKeys, keys)
		}
	}
	for _, member := range committed.Studios {
		if succession := findSuccession(heads, committed, member); succession != nil {
			changed = append(changed, succession)
		}
		if len(laterKeys) == 0 {
			continue
		}
		enrollment := member.Id + string(member.KeyFingerprint)
		latest := laterKeys[0][enrollment]
		if slices.ContainsFunc(laterKeys, func(keys map[string][]byte) bool { return !bytes.Equal(keys[enrollment], latest) }) {
			latest = nil
		}
		if !bytes.Equal(latest, member.SecondKeyFingerprint) {
			changed = append(changed, &apiv1.Studio{Id: member.Id, KeyFingerprint: member.KeyFingerprint, SecondKeyFingerprint: latest})
		}
	}
	return changed
}

// findSuccession returns the keys of member after its second home has removed the first. It returns nil unless one of heads shows
// that, or if another one shows that the second home's key has ended.
func findSuccession(heads []*apiv1.Roster, committed *apiv1.Roster, member *apiv1.Studio) (succession *apiv1.Studio) {
	if len(member.SecondKeyFingerprint) == 0 {
		return nil
	}
	for _, head := range heads {
		index := slices.IndexFunc(head.Studios, func(listed *apiv1.Studio) bool { return listed.Id == member.Id })
		if index < 0 {
			continue
		}
		switch listed := head.Studios[index]; {
		case bytes.Equal(listed.KeyFingerprint, member.SecondKeyFingerprint):
			if succession == nil {
				succession = &apiv1.Studio{Id: member.Id, KeyFingerprint: listed.KeyFingerprint, SecondKeyFingerprint: listed.SecondKeyFingerprint}
			} else if !bytes.Equal(succession.SecondKeyFingerprint, listed.SecondKeyFingerprint) {
				succession.SecondKeyFingerprint = nil
			}
		case !bytes.Equal(listed.KeyFingerprint, member.KeyFingerprint),
			head.AuditEventCount > committed.AuditEventCount && !bytes.Equal(listed.SecondKeyFingerprint, member.SecondKeyFingerprint):
			return nil
		}
	}
	return succession
}

// repeatLostSuccessions removes the first home of each studio whose second key is the first one in secondKeys.
func (t *transaction) repeatLostSuccessions(secondKeys []*apiv1.Studio) {
	for _, latest := range secondKeys {
		member := t.studios[latest.Id]
		if t.HasLevel5() && member.isEnrolled() && member.Lease.HasStandby() && bytes.Equal(member.getSecondKey(), latest.KeyFingerprint) {
			t.recordHomeRemoval(member, member.getSecondKey(), member.Studio.KeyFingerprint)
			t.setSecondKey(member, nil)
			member.Instance = 0
		}
	}
}
