package state

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// GetRoster returns the part of the state that a restore must not take back, without the studios' histories.
func (m *Machine) GetRoster(store kv.Reader) (*apiv1.Roster, error) {
	list, err := ReadRevocationList(store)
	lastRestore, restoreErr := readRecord[statepb.StartEpoch](store, newKey(lastRestorePrefix))
	ancestry := new(apiv1.Roster)
	restoreErr = cmp.Or(restoreErr, proto.Unmarshal(lastRestore.GetRoster(), ancestry))
	roster := &apiv1.Roster{
		RestoreUnixMs: lastRestore.GetUnixMs(), MergedRosters: ancestry.MergedRosters, RevocationForks: list.GetSignedForks(),
		LastMixNumber: m.globals.LastMixNumber, AuditEventCount: m.globals.AuditEventCount,
		UnixMs: m.globals.LastTick.GetUnixMs(), RevocationList: list.GetSignedList(), RestoreCount: lastRestore.GetRestoreCount(),
	}
	for _, studioID := range m.studioIDs {
		if err := YieldLock(store); err != nil {
			return nil, err
		}
		member := m.studios[studioID].Studio
		roster.Studios = append(roster.Studios, &apiv1.Studio{
			Id: studioID, Sharing: member.Sharing, SharingRevision: member.SharingRevision,
			KeyFingerprint: member.KeyFingerprint, SecondKeyFingerprint: m.studios[studioID].getSecondKey(), IsRemoved: member.IsRemoved,
		})
	}
	return roster, cmp.Or(err, restoreErr)
}

// ReadRestoreUnixMs returns ListMixesResponse.restore_unix_ms.
func ReadRestoreUnixMs(store kv.Reader) (int64, error) {
	lastRestore, err := readRecord[statepb.StartEpoch](store, newKey(lastRestorePrefix))
	return cmp.Or(lastRestore.GetUnixMs(), int64(lastRestore.GetRestoreCount())), err
}

// CheckRestored refuses a studio's state from another authority, unless a restore has created this cluster.
func (m *Machine) CheckRestored(store kv.Reader) error {
	// Release 1dd2685 recorded no restore, and continued the mix numbers at its Unix time in milliseconds.
	const minClockMixNumber = 1e12
	lastRestore, err := readRecord[statepb.StartEpoch](store, newKey(lastRestorePrefix))
	if err != nil || lastRestore.GetRestoreCount() > 0 || m.globals.LastMixNumber >= minClockMixNumber {
		return err
	}
	return apiv1.NewInvalidRequest("the token's consortium has never replaced its authority, so this home's mixes are of " +
		"another consortium: join with another --home")
}

// NewRestoreCommand returns the first command of a restored cluster. roster is the decoded epoch.Roster. A node of release 2f407166
// would ignore the keys of removed homes, and so diverge from an upgraded one. With such keys, the command therefore stops that node.
func NewRestoreCommand(epoch *statepb.StartEpoch, roster *apiv1.Roster) *statepb.Command {
	for _, history := range roster.Histories {
		if len(history.GetRemovedHomeKeys()) > 0 {
			return &statepb.Command{Operation: &statepb.Command_StartLevel5Epoch{StartLevel5Epoch: epoch}}
		}
	}
	return &statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}}
}

// startEpoch uses feature level 5 only with allowsLevel5.
func (t *transaction) startEpoch(epoch *statepb.StartEpoch, allowsLevel5 bool) {
	// The restored cluster counts its Raft terms from the start.
	firstTick := &statepb.Tick{UnixMs: epoch.UnixMs}
	lastMixNumber := uint64(max(epoch.UnixMs, 0))
	var roster *apiv1.Roster
	var isMerged bool
	var backupIndex AuditIndex
	// Only a new cluster applies this command, so its nodes all know the fields that its author has set, at any feature level.
	if epoch.RestoreCount > 0 {
		if proto.Equal(t.globals.LastTick, firstTick) {
			return
		}
		// Release 178d49d copies the unknown fields of a node's roster, which is not merged and has an earlier time.
		merged := new(apiv1.Roster)
		isMerged = proto.Unmarshal(epoch.Roster, merged) == nil && merged.FormatVersion >= 2 && merged.RestoreUnixMs == epoch.UnixMs
		if isMerged {
			roster, lastMixNumber = merged, merged.LastMixNumber
			t.recordError(backupIndex.addNewEventsLocked(t.Machine, t.batch))
			t.adoptMergedRoster(merged)
		} else {
			roster = t.selectNewerRoster(epoch.Roster)
			restoreCount := max(epoch.RestoreCount, roster.RestoreCount+1)
			lastMixNumber = computeVersion1MixNumber(roster, t.globals.LastMixNumber, restoreCount, epoch.UnixMs)
			t.writeRecord(newKey(lastRestorePrefix), &statepb.StartEpoch{RestoreCount: restoreCount})
		}
	}
	t.globals.LastTick = firstTick
	if lastMixNumber != t.globals.LastMixNumber {
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_RESTORE, Administrator: t.administrator})
	}
	t.administrator = "" // Others have made the changes that the roster repeats.
	t.globals.LastMixNumber = max(t.globals.LastMixNumber, lastMixNumber)
	for _, live := range sortMixes(t.liveMixes) {
		if !live.Status.State.IsFinal() {
			t.endMix(live, apiv1.MixState_MIX_STATE_FAILED, "the coordinator was restored from a backup; request the mix again")
		}
	}
	t.beginGeneration()
	// The agents may have restarted since the backup, and would be fenced by their own predecessors.
	for _, restored := range t.studios {
		restored.Instance = 0
		t.markStudioDirty(restored)
	}
	for _, latest := range roster.GetStudios() {
		if isMerged {
			t.recordError(t.adoptMembership(latest, roster.Histories[latest.Id].GetRemovalUnixMs(), backupIndex.restoreUnixMs))
		}
		t.recordError(t.updateRestoredStudio(latest))
		if isMerged {
			t.setRemovedKey(latest.Id, roster.Histories[latest.Id].GetRemovedKeyFingerprint())
			if allowsLevel5 {
				t.adoptRemovedHomeKeys(latest.Id, roster.Histories[latest.Id].GetRemovedHomeKeys())
			}
			t.recordError(t.adoptCommittedLog(t.studios[latest.Id], roster.Histories[latest.Id].GetCommittedLog()))
		}
		if isMerged && t.hasLevel2() && !latest.IsRemoved {
			t.recordError(t.markProfileRestored(latest))
		}
	}
	if epoch.RevokesStudios {
		for _, studioID := range slices.Sorted(maps.Keys(t.studios)) {
			t.recordError(t.revokeStudio(studioID))
		}
		t.batch.Delete(newKey(revocationListPrefix)) // The new authority counts its lists from the start.
	}
}

// adoptMergedRoster stores all but the studios and the mix number of a roster that already includes the backup's own.
func (t *transaction) adoptMergedRoster(merged *apiv1.Roster) {
	for _, history := range merged.Histories {
		if history.GetCommittedLog() != nil { // At a lower level, an old copy of the studio's home could upload.
			t.raiseLevelAtOnce(4)
		}
	}
	ancestry, err := proto.Marshal(&apiv1.Roster{MergedRosters: merged.MergedRosters})
	t.recordError(err)
	t.writeRecord(newKey(lastRestorePrefix),
		&statepb.StartEpoch{RestoreCount: merged.RestoreCount, UnixMs: merged.RestoreUnixMs, Roster: ancestry})
	t.globals.AuditEventCount = max(t.globals.AuditEventCount, merged.AuditEventCount)
	if len(merged.RevocationList) > 0 {
		t.writeRecord(newKey(revocationListPrefix),
			&statepb.RevocationList{Sequence: merged.RevocationSequence, SignedList: merged.RevocationList})
	}
	for _, member := range merged.Studios {
		t.addStyleHolders(member.Id, merged.Histories[member.Id].GetStyleHolders())
		t.addHeldStyles(member.Id, merged.Histories[member.Id].GetHeldStyles())
	}
}

// adoptMembership repeats a removal at removalUnixMs that the backup lacks, unless that is 0, and then any readmission.
func (t *transaction) adoptMembership(latest *apiv1.Studio, removalUnixMs, previousRestoreUnixMs int64) (err error) {
	if t.studios[latest.Id] == nil {
		t.addStudio(&statepb.StudioRecord{Studio: &apiv1.Studio{Id: latest.Id}})
	}
	if removalUnixMs != 0 {
		err = t.repeatRemoval(latest, removalUnixMs, removalUnixMs < previousRestoreUnixMs)
	}
	if restored := t.studios[latest.Id]; restored.Studio.IsRemoved && !latest.IsRemoved {
		restored.Studio.IsRemoved, restored.RemovedKeyFingerprint, restored.StyleHolders = false, nil, nil
	}
	return err
}

// repeatRemoval applies a removal at unixMs. If the backup comes from a later cluster, a readmitted studio keeps the heads of
// the mixes after unixMs.
func (t *transaction) repeatRemoval(latest *apiv1.Studio, unixMs int64, isBackupLater bool) error {
	// The audit event keeps its time, so that a later restore does not take it for a further removal.
	firstTick, erasureCount := t.globals.LastTick, len(t.globals.Erasures)
	t.globals.LastTick = &statepb.Tick{UnixMs: unixMs}
	t.studios[latest.Id].Studio.IsRemoved = false // A removal that the backup holds is an earlier one.
	err := t.removeStudio(latest.Id, &statepb.RemoveStudio{}, &Result{})
	t.globals.LastTick = firstTick
	if err != nil || latest.IsRemoved || !isBackupLater || len(t.globals.Erasures) == erasureCount {
		return err
	}
	prefix := getMembershipPrefix(latest.Id)
	numbers, err := readLastNumbers(t.batch, prefix, prefix.getUpperBound(), math.MaxInt)
	for _, number := range slices.Backward(numbers) {
		mix, _, err := t.findMix(t.batch, latest.Id, number)
		if err != nil || mix.Spec.CreatedUnixMs <= unixMs {
			return err
		}
		t.globals.Erasures[erasureCount].LastMix = number - 1
	}
	return err
}

// setRemovedKey sets the key to which FindRemoval answers, because a repeated removal may have ended an earlier key than the original
// one. fingerprint is nil if that key is unknown.
func (t *transaction) setRemovedKey(studioID string, fingerprint []byte) {
	if removed := t.studios[studioID]; removed.Studio.IsRemoved && fingerprint != nil {
		removed.RemovedKeyFingerprint = bytes.Clone(fingerprint)
		t.markStudioDirty(removed)
	}
}

// selectNewerRoster returns the encoded roster of version 1, unless the state's own is at least as new.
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
			Terms:                  apiv1.CombineTerms(latest.Sharing.GetTerms(), stored.Sharing.GetTerms()),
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
	if t.HasLevel5() && !restored.isEnrolled() && len(latest.KeyFingerprint) == 0 && latest.SharingRevision > restored.Studio.SharingRevision {
		t.assignEndedKeyNumber(restored) // The key has both joined and ended since the backup.
	}
	restored.Instance, restored.SharingChangeId = 0, 0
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
	t.setSecondKey(restored, latest.SecondKeyFingerprint)
	return nil
}
