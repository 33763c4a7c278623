package state

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// handleRollback separates this history from the one that a recovery may have lost, if tick is the first since that recovery.
// Like a restore, it begins a cluster whose rosters are not ordered with the lost ones by their counters. It is not counted as
// a restore, so the mix numbers continue in a later range of the same selection.
func (t *transaction) handleRollback(tick *statepb.Tick) {
	if !t.HasLevel3() || !protocol.IsRollbackBetween(t.globals.LastTick.GetTerm(), tick.Term) {
		return
	}
	roster, err := t.GetRoster(t.batch)
	t.recordError(err)
	ancestry, err := proto.Marshal(&apiv1.Roster{MergedRosters: append(roster.MergedRosters, roster.GetPosition())})
	t.recordError(err)
	t.writeRecord(newKey(lastRestorePrefix),
		&statepb.StartEpoch{RestoreCount: roster.RestoreCount, UnixMs: max(tick.UnixMs, roster.RestoreUnixMs+1), Roster: ancestry})
	lost := tick.GetLostHistory()
	usedNumber := max(roster.LastMixNumber, lost.GetLastMixNumber()) + uint64(lost.GetRollbackCount())*mixRangeStride*mixRangeSize
	t.globals.LastMixNumber = ComputeRestoredMixNumber(roster, usedNumber, roster.RestoreCount, tick.UnixMs)
	t.globals.LastTick = tick
	for _, live := range sortMixes(t.liveMixes) {
		if live.Status.State.IsFinal() {
			continue
		}
		// A delta proves that a node has applied the creation, so the number is the same in both histories.
		isUnconfirmed := lost != nil && lost.CommittedMixNumber != nil && live.Spec.Number > *lost.CommittedMixNumber &&
			live.Status.Version == 0 && live.Status.Round <= 1 && live.countMembers(live.hasDelivered) == 0
		t.endMix(live, apiv1.MixState_MIX_STATE_FAILED, "the coordinator was recovered and may have lost rounds; request the mix again")
		if isUnconfirmed {
			t.forgetMix(live)
		}
	}
	if lost.GetAuditEventCount() <= t.globals.AuditEventCount {
		return // The home has seen nothing that this state lacks, and a key that it lists may have been enrolled again.
	}
	t.globals.AuditEventCount = lost.AuditEventCount
	for _, ended := range lost.EndedKeys {
		if member := t.studios[ended.Id]; member.isEnrolled() && bytes.Equal(member.Studio.KeyFingerprint, ended.KeyFingerprint) {
			t.recordError(t.revokeStudio(ended.Id))
		}
	}
}

// forgetMix deletes every record of a mix without a version that this command has ended, and frees its ID.
func (t *transaction) forgetMix(mix *mixEntry) {
	number := mix.Spec.Number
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
