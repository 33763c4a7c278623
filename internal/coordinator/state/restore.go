package state

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// GetRoster returns the part of the state that a restore must not take back.
func (m *Machine) GetRoster(store kv.Reader) (*apiv1.Roster, error) {
	list, err := ReadRevocationList(store)
	lastRestore, restoreErr := readRecord[statepb.StartEpoch](store, newKey(lastRestorePrefix))
	roster := &apiv1.Roster{
		LastMixNumber: m.globals.LastMixNumber, AuditEventCount: m.globals.AuditEventCount,
		UnixMs: m.globals.LastTick.GetUnixMs(), RevocationList: list.GetSignedList(), RestoreCount: lastRestore.GetRestoreCount(),
	}
	for _, studioID := range slices.Sorted(maps.Keys(m.studios)) {
		member := m.studios[studioID].Studio
		roster.Studios = append(roster.Studios, &apiv1.Studio{
			Id: studioID, Sharing: member.Sharing, SharingRevision: member.SharingRevision,
			KeyFingerprint: member.KeyFingerprint, IsRemoved: member.IsRemoved,
		})
	}
	return roster, cmp.Or(err, restoreErr)
}

func (t *transaction) startEpoch(epoch *statepb.StartEpoch) {
	// The restored cluster counts its Raft terms from the start.
	firstTick := &statepb.Tick{UnixMs: epoch.UnixMs}
	lastMixNumber := uint64(max(epoch.UnixMs, 0))
	var roster *apiv1.Roster
	// Only a new cluster applies this command, so its nodes all know the fields that its author has set, at any feature level.
	if epoch.RestoreCount > 0 {
		if proto.Equal(t.globals.LastTick, firstTick) {
			return
		}
		roster = t.selectNewerRoster(epoch.Roster)
		restoreCount := max(epoch.RestoreCount, roster.RestoreCount+1)
		lastMixNumber = t.computeRestoredMixNumber(roster, restoreCount, epoch.UnixMs)
		t.writeRecord(newKey(lastRestorePrefix), &statepb.StartEpoch{RestoreCount: restoreCount})
	}
	t.globals.LastTick = firstTick
	if lastMixNumber != t.globals.LastMixNumber {
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_RESTORE})
	}
	t.globals.LastMixNumber = max(t.globals.LastMixNumber, lastMixNumber)
	for _, live := range sortMixes(t.liveMixes) {
		if !live.Status.State.IsFinal() {
			t.endMix(live, apiv1.MixState_MIX_STATE_FAILED, "the coordinator was restored from a backup; request the mix again")
		}
	}
	// The agents may have restarted since the backup, and would be fenced by their own predecessors.
	for _, restored := range t.studios {
		restored.Instance = 0
		t.markStudioDirty(restored)
	}
	for _, latest := range roster.GetStudios() {
		t.recordError(t.updateRestoredStudio(latest))
	}
	if epoch.RevokesStudios {
		for _, studioID := range slices.Sorted(maps.Keys(t.studios)) {
			t.recordError(t.revokeStudio(studioID))
		}
		t.batch.Delete(newKey(revocationListPrefix)) // The new authority counts its lists from the start.
	}
}

// selectNewerRoster returns the encoded roster, unless the state's own is at least as new.
func (t *transaction) selectNewerRoster(encoded []byte) *apiv1.Roster {
	own, err := t.GetRoster(t.batch)
	t.recordError(err)
	received := new(apiv1.Roster)
	if proto.Unmarshal(encoded, received) != nil || received.Compare(own) <= 0 {
		return own
	}
	if received.RestoreCount > own.RestoreCount {
		for _, latest := range received.Studios {
			if stored := t.studios[latest.Id]; stored != nil {
				mergeForkedStudio(latest, stored.Studio)
			}
		}
	}
	return received
}

// mergeForkedStudio adds to latest, which comes from a restored cluster, the restrictions that only the replaced cluster
// has stored. If the two have different consents at the same or a higher stored revision, the owner must share again.
func mergeForkedStudio(latest, stored *apiv1.Studio) {
	if stored.SharingRevision < latest.SharingRevision {
		return
	}
	latest.SharingRevision, latest.IsRemoved = stored.SharingRevision, latest.IsRemoved || stored.IsRemoved
	if !bytes.Equal(latest.KeyFingerprint, stored.KeyFingerprint) {
		latest.KeyFingerprint = nil
	}
	if !proto.Equal(latest.Sharing, stored.Sharing) {
		latest.Sharing = &apiv1.Sharing{
			RequiresApproval:       latest.Sharing.GetRequiresApproval() || stored.Sharing.GetRequiresApproval(),
			ForbidsPrivateRequests: latest.Sharing.GetForbidsPrivateRequests() || stored.Sharing.GetForbidsPrivateRequests(),
		}
		latest.SharingRevision++
	}
}

// updateRestoredStudio gives a studio the key and the consent of a roster. It also ends the studio's invitation, of
// which the roster does not say whether it was used or revoked.
func (t *transaction) updateRestoredStudio(latest *apiv1.Studio) error {
	restored := t.studios[latest.Id]
	if restored == nil {
		restored = t.addStudio(&statepb.StudioRecord{Studio: &apiv1.Studio{Id: latest.Id}})
	}
	restored.Instance = 0
	restored.Studio.Sharing, restored.Studio.SharingRevision = latest.Sharing, latest.SharingRevision
	t.markStudioDirty(restored)
	switch {
	case latest.IsRemoved:
		return t.removeStudio(latest.Id, &statepb.RemoveStudio{}, &Result{})
	case len(latest.KeyFingerprint) == 0:
		return t.revokeStudio(latest.Id)
	case !bytes.Equal(latest.KeyFingerprint, restored.Studio.KeyFingerprint):
		restored.RedeemedFingerprint = nil
		t.registerKey(restored, latest.KeyFingerprint)
	}
	restored.Invitation = nil
	return nil
}
