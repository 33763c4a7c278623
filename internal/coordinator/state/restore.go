package state

import (
	"bytes"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// A restore skips the mix numbers that the replaced cluster may have assigned after its newest known state: one full
// default queue, and one mix per studio for each minute since then.
const (
	minSkippedMixCount = 10_000
	skippedMixPeriodMs = 60_000
)

// GetRoster returns the part of the state that a restore must not take back.
func (m *Machine) GetRoster(store kv.Reader) (*apiv1.Roster, error) {
	list, err := ReadRevocationList(store)
	roster := &apiv1.Roster{
		LastMixNumber: m.globals.LastMixNumber, AuditEventCount: m.globals.AuditEventCount,
		UnixMs: m.globals.LastTick.GetUnixMs(), RevocationList: list.GetSignedList(),
	}
	for _, studioID := range slices.Sorted(maps.Keys(m.studios)) {
		member := m.studios[studioID].Studio
		roster.Studios = append(roster.Studios, &apiv1.Studio{
			Id: studioID, Sharing: member.Sharing, SharingRevision: member.SharingRevision,
			KeyFingerprint: member.KeyFingerprint, IsRemoved: member.IsRemoved,
		})
	}
	return roster, err
}

func (t *transaction) startEpoch(epoch *statepb.StartEpoch) {
	// The restored cluster counts its Raft terms from the start.
	firstTick := &statepb.Tick{UnixMs: epoch.UnixMs}
	lastMixNumber := uint64(max(epoch.UnixMs, 0))
	var roster *apiv1.Roster
	// Only a new cluster applies this command, so its nodes all know the fields that its author has set, at any feature level.
	if epoch.KeepsMixNumbersShort {
		if proto.Equal(t.globals.LastTick, firstTick) {
			return
		}
		roster = t.selectNewerRoster(epoch.Roster)
		elapsedMs := uint64(max(epoch.UnixMs-roster.UnixMs, 0))
		lastMixNumber = roster.LastMixNumber + minSkippedMixCount + uint64(len(roster.Studios))*elapsedMs/skippedMixPeriodMs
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
	if received := new(apiv1.Roster); proto.Unmarshal(encoded, received) == nil && received.Compare(own) > 0 {
		return received
	}
	return own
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
