package state

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// BuildLostHistory combines what the administrator's home knows with the roster of the state that a survivor knows to be
// committed. The rest of the survivor's log may differ from the lost history, so its joins supersede nothing.
func BuildLostHistory(request *apiv1.StartRecoveryRequest, committed *apiv1.Roster) *statepb.LostHistory {
	lost := &statepb.LostHistory{
		LastMixNumber: request.GetLastMixNumber(), AuditEventCount: request.GetAuditEventCount(), RollbackCount: request.GetRollbackCount(),
		CommittedMixNumber: new(committed.LastMixNumber), CommittedAuditEventCount: new(committed.AuditEventCount),
		CommittedChangeCount: new(committed.CountChanges()), SecondKeys: listLostSecondKeys(request.GetStandbyRosters(), committed),
	}
	for _, ended := range request.GetEndedAccesses() {
		// The count orders the events of one history without a clock. The time orders those of two histories.
		if committed.AuditEventCount > ended.RosterAuditEventCount && committed.Histories[ended.Studio].GetRedemptionUnixMs() >= ended.RosterUnixMs {
			continue
		}
		for _, fingerprint := range ended.KeyFingerprints {
			lost.EndedKeys = append(lost.EndedKeys, &apiv1.Studio{Id: ended.Studio, KeyFingerprint: fingerprint})
		}
		if ended.RemovalUnixMs != 0 {
			lost.Removals = append(lost.Removals, &statepb.LostRemoval{
				Studio: ended.Studio, UnixMs: ended.RemovalUnixMs, RemovedKeyFingerprint: ended.RemovedKeyFingerprint,
			})
		}
	}
	for _, roster := range request.GetVersion1Rosters() {
		if roster.Compare(committed) > 0 {
			addVersion1Roster(lost, roster, committed)
		}
	}
	for _, studioID := range slices.Sorted(maps.Keys(request.GetStyleHolders())) {
		if history := request.StyleHolders[studioID]; len(history.GetStyleHolders())+len(history.GetHeldStyles())+len(history.GetRemovedHomeKeys()) > 0 {
			lost.StyleHolders = append(lost.StyleHolders, &statepb.LostStyleHolders{
				Studio: studioID, Holders: history.StyleHolders, HeldStyles: history.HeldStyles, RemovedHomeKeys: history.RemovedHomeKeys,
			})
		}
		if log := request.StyleHolders[studioID].GetCommittedLog(); log != nil {
			lost.CommittedLogs = append(lost.CommittedLogs, &statepb.LostCommittedLog{Studio: studioID, Log: log})
		}
	}
	return lost
}

// addVersion1Roster adds the keys and removals in which roster, which has no histories, differs from the older committed.
func addVersion1Roster(lost *statepb.LostHistory, roster, committed *apiv1.Roster) {
	committedStudios := map[string]*apiv1.Studio{}
	for _, member := range committed.Studios {
		committedStudios[member.Id] = member
	}
	for _, latest := range roster.Studios {
		stored := committedStudios[latest.Id]
		if len(latest.KeyFingerprint) == 0 || !bytes.Equal(latest.KeyFingerprint, stored.GetKeyFingerprint()) {
			lost.LatestKeys = append(lost.LatestKeys, &apiv1.Studio{Id: latest.Id, KeyFingerprint: latest.KeyFingerprint})
		}
		// A higher revision shows a join, and so a further removal, after the one that committed holds.
		if latest.IsRemoved && (!stored.GetIsRemoved() || latest.SharingRevision > stored.GetSharingRevision()) {
			unixMs := max(roster.UnixMs, committed.Histories[latest.Id].GetRemovalUnixMs()+1)
			lost.Removals = append(lost.Removals, &statepb.LostRemoval{Studio: latest.Id, UnixMs: unixMs})
		}
	}
}

// handleRollback separates this history from the one that a recovery may have lost, if tick is the first since that recovery.
// Like a restore, it begins a cluster whose rosters are not ordered with the lost ones by their counters. It is not counted as
// a restore, so the mix numbers continue in a later range of the same selection.
func (t *transaction) handleRollback(tick *statepb.Tick) {
	if !t.HasLevel3() || !protocol.IsRollbackBetween(t.globals.LastTick.GetTerm(), tick.Term) {
		return
	}
	roster, err := t.GetRoster(t.batch)
	t.recordError(err)
	lost, ancestor := tick.GetLostHistory(), roster.GetPosition()
	if lost != nil && lost.CommittedChangeCount != nil { // A roster of the lost history may count other changes beyond it.
		ancestor.ChangeCount = min(ancestor.ChangeCount, *lost.CommittedChangeCount)
	}
	ancestry, err := proto.Marshal(&apiv1.Roster{MergedRosters: append(roster.MergedRosters, ancestor)})
	t.recordError(err)
	t.writeRecord(newKey(lastRestorePrefix),
		&statepb.StartEpoch{RestoreCount: roster.RestoreCount, UnixMs: max(tick.UnixMs, roster.RestoreUnixMs+1), Roster: ancestry})
	usedNumber := max(roster.LastMixNumber, lost.GetLastMixNumber()) + uint64(lost.GetRollbackCount())*mixRangeStride*mixRangeSize
	t.globals.LastMixNumber = ComputeRestoredMixNumber(roster, usedNumber, roster.RestoreCount, tick.UnixMs)
	t.globals.LastTick = tick
	for _, live := range sortMixes(t.liveMixes) {
		if live.Status.State.IsFinal() {
			continue
		}
		isUnconfirmed := lost != nil && lost.CommittedMixNumber != nil && live.Spec.Number > *lost.CommittedMixNumber && !t.hasProofOfNumber(live)
		t.recordError(t.markUnconfirmedVersion(live, lost.GetCommittedVersions()))
		t.endMix(live, apiv1.MixState_MIX_STATE_FAILED, "the coordinator was recovered and may have lost rounds; request the mix again")
		if isUnconfirmed {
			t.forgetMix(live)
		}
	}
	t.recordError(t.skipLostAuditEvents(lost))
	for _, member := range lost.GetStyleHolders() {
		t.addStyleHolders(member.Studio, member.Holders)
		t.addHeldStyles(member.Studio, member.HeldStyles)
		t.adoptRemovedHomeKeys(member.Studio, member.RemovedHomeKeys)
	}
	for _, latest := range lost.GetCommittedLogs() {
		// Without its first commit, an old copy of the studio's home would be admitted, and could upload what was withdrawn since.
		if member := t.studios[latest.Studio]; member != nil && !member.HasCommitted {
			t.raiseLevelAtOnce(4)
			t.writeCommittedLog(member, cmp.Or(latest.Log, new(apiv1.CommittedLog)))
		}
	}
	t.repeatLostConsents(lost.GetConsents())
	t.recordError(t.repeatLostRemovals(lost.GetRemovals()))
	t.repeatLostSuccessions(lost.GetSecondKeys()) // It precedes the ended keys, which include that of the removed home.
	for _, ended := range lost.GetEndedKeys() {
		if member := t.studios[ended.Id]; member.isEnrolled() && bytes.Equal(member.Studio.KeyFingerprint, ended.KeyFingerprint) {
			t.recordError(t.revokeStudio(ended.Id))
		}
	}
	for _, latest := range lost.GetLatestKeys() {
		if member := t.studios[latest.Id]; member.isEnrolled() && !bytes.Equal(member.Studio.KeyFingerprint, latest.KeyFingerprint) {
			t.recordError(t.revokeStudio(latest.Id))
		}
	}
	for _, latest := range lost.GetSecondKeys() {
		if member := t.studios[latest.Id]; member.isEnrolled() && bytes.Equal(member.Studio.KeyFingerprint, latest.KeyFingerprint) {
			t.setSecondKey(member, latest.SecondKeyFingerprint)
		}
	}
	t.recordError(t.endInvitations())
	t.recordLostHolderKeys(lost)
}

// skipLostAuditEvents continues above the numbers that the home has seen. An event that may not have been committed moves
// above them too, because the lost history may have given its number to another.
func (t *transaction) skipLostAuditEvents(lost *statepb.LostHistory) error {
	keptCount := t.globals.AuditEventCount
	if lost != nil && lost.CommittedAuditEventCount != nil {
		keptCount = min(keptCount, *lost.CommittedAuditEventCount)
	}
	if lost.GetAuditEventCount() <= keptCount {
		return nil
	}
	events, err := t.ListAuditEvents(t.batch, keptCount, math.MaxInt)
	for _, event := range events {
		t.batch.Delete(newKey(auditEventPrefix, event.Number))
	}
	t.globals.AuditEventCount = lost.AuditEventCount
	for _, event := range events {
		t.globals.AuditEventCount++
		if event.Number = t.globals.AuditEventCount; event.Action != apiv1.AuditAction_AUDIT_ACTION_LOST {
			t.writeRecord(newKey(auditEventPrefix, event.Number), event)
		}
	}
	return err
}

// repeatLostRemovals applies each of removals that is later than the studio's latest removal in this state.
func (t *transaction) repeatLostRemovals(removals []*statepb.LostRemoval) error {
	var index AuditIndex
	for _, removal := range removals {
		if err := index.addNewEventsLocked(t.Machine, t.batch); err != nil {
			return err
		}
		if t.studios[removal.Studio] == nil && len(removal.RemovedKeyFingerprint) > 0 {
			// Its first join is lost too. That join has raised the revision, which marks the ID as used.
			t.addStudio(&statepb.StudioRecord{Studio: &apiv1.Studio{Id: removal.Studio, SharingRevision: 1}})
		}
		if member := t.studios[removal.Studio]; member != nil && removal.UnixMs > index.studios[removal.Studio].removalUnixMs {
			if err := t.repeatRemoval(member.Studio, removal.UnixMs, false); err != nil {
				return err
			}
			t.setRemovedKey(removal.Studio, removal.RemovedKeyFingerprint)
		}
	}
	return nil
}

// endInvitations ends every unused invitation, because the lost history may have used, replaced or revoked it.
func (t *transaction) endInvitations() error {
	for _, studioID := range slices.Sorted(maps.Keys(t.studios)) {
		switch invited := t.studios[studioID]; {
		case invited.Invitation == nil:
		case invited.isEnrolled():
			invited.Invitation = nil
			t.markStudioDirty(invited)
		default:
			if err := t.revokeStudio(studioID); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasProofOfNumber reports whether a delta or a delivery shows that a node has applied the creation, so that the number is the same in
// both histories. A mix of deposits gets its version without any further command.
func (m *Machine) hasProofOfNumber(mix *mixEntry) bool {
	if m.HasLevel5() && mix.Spec.UsesDeposits() {
		return len(mix.Usage.GetDeliveryCounts()) > 0
	}
	return mix.Status.Version > 0 || mix.Status.Round > 1 || mix.countMembers(mix.hasDelivered) > 0
}

// forgetMix deletes every record of a mix in its first round that this command has ended, and frees its ID.
func (t *transaction) forgetMix(mix *mixEntry) {
	number := mix.Spec.Number
	if mix.Status.Version > 0 {
		t.deleteVersions(mix, mix.CheckpointVersion+1, mix.Status.Version)
		t.batch.Delete(newKey(checkpointPrefix, number))
	}
	for index, member := range mix.studios {
		t.deleteHead(mix, index)
		t.batch.Delete(getMembershipPrefix(member.Studio.Id).addNumber(number))
	}
	t.batch.Delete(mix.getReceiptKey(1))
	t.batch.Delete(newKey(endedPrefix, number))
	t.batch.Delete(newKey(weightExpiryPrefix, t.globals.NowMs, number))
	t.batch.Delete(newKey(mixIDPrefix).addName(mix.Spec.GetRequester()).addName(mix.Spec.Request.Id))
	t.removeLiveMix(mix)
}
