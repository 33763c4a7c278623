package state

import (
	"bytes"
	"maps"
	"math"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// maxDroppedMixCount bounds the live mixes from which one command drops removed studios. It exceeds the cohorts of the
	// busiest studio at peak, so a removal usually needs no later tick.
	maxDroppedMixCount = 128
	// maxErasedMixCount bounds the other mixes whose rows one tick deletes. An hour of ticks erases 460,000 mixes.
	maxErasedMixCount = 32
)

// newRetryRefusal refuses a request until the following commands have finished some bounded steps.
func newRetryRefusal(format string, arguments ...any) error {
	refusal := apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, format+"; retry later", arguments...)
	refusal.RetryAfterMs = uint32(TickInterval.Milliseconds())
	return refusal
}

func (t *transaction) removeStudio(studioID string, removal *statepb.RemoveStudio, result *Result) error {
	removed := t.studios[studioID]
	switch {
	case removed == nil:
		return newUnknownStudio(studioID)
	case removed.Studio.IsRemoved && removed.Invitation == nil:
	case removal.IsRequestedByStudio:
		removed.AdministrationRevision++
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_LEAVE, Subject: studioID})
	default:
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_REMOVE, Subject: studioID})
	}
	if removed.isEnrolled() {
		removed.RemovedKeyFingerprint = removed.getActingKey()
	}
	t.invalidateKeys(removed)
	wasRemoved := removed.Studio.IsRemoved
	removed.Studio.IsRemoved, removed.Studio.Sharing = true, nil
	if !t.hasLevel2() {
		return t.eraseStudioAtLevel1(removed, result)
	}
	t.batch.Delete(newKey(profilePrefix).addName(studioID))
	removed.styleProfiles = nil
	holders, err := readHolderIDs(t.batch, studioID)
	t.recordError(err)
	removed.StyleHolders, result.StyleHolders = holders, holders
	if !wasRemoved {
		if t.HasLevel3() {
			removed.LastErasedMix = t.globals.LastMixNumber
		}
		t.globals.Erasures = append(t.globals.Erasures, &statepb.Erasure{Studio: studioID, LastMix: t.globals.LastMixNumber})
		t.dropFromLiveMixes(t.globals.Erasures[len(t.globals.Erasures)-1:])
	}
	return nil
}

// dropFromLiveMixes drops removed studios from up to maxDroppedMixCount live mixes. Until it has reached a mix, that mix
// makes no transition, cannot complete, and serves no version.
func (t *transaction) dropFromLiveMixes(erasures []*statepb.Erasure) {
	remainingCount := maxDroppedMixCount
	for _, erasure := range erasures {
		for _, mix := range sortMixes(t.studios[erasure.Studio].liveMixes) {
			index := mix.Spec.FindMember(erasure.Studio)
			if mix.Spec.Number > erasure.LastMix || mix.Status.State.IsFinal() || !mix.Status.Members[index].IsActive() {
				continue
			}
			t.recordError(t.eraseMember(mix, index))
			if remainingCount--; remainingCount == 0 {
				return
			}
		}
	}
}

// hasRemovedMember reports whether dropFromLiveMixes has yet to reach the mix.
func (m *Machine) hasRemovedMember(mix *mixEntry) bool {
	return len(m.globals.Erasures) > 0 && !mix.Status.State.IsFinal() &&
		mix.countMembers(func(index int) bool { return mix.Status.Members[index].IsActive() && m.isBeingErased(mix, index) }) > 0
}

func (m *Machine) checkRemovalsApplied(mix *mixEntry) error {
	if m.hasRemovedMember(mix) {
		return newRetryRefusal("a member of mix %d has left the consortium and is about to be dropped", mix.Spec.Number)
	}
	return nil
}

// eraseMember drops a removed studio from the mix if that is live, and deletes its rows.
func (t *transaction) eraseMember(mix *mixEntry, index int) error {
	if t.hasLevel2() && !mix.Spec.IsSealed() && mix.layout.HasRows() {
		t.globals.IsErasingUnsealedRows = true
	}
	t.dropMember(mix, index, "left the consortium")
	err := t.deleteRows(mix, index)
	t.advanceMix(mix)
	return err
}

// continueErasure deletes a removed studio's rows from its next mixes. After the last, the store purges their bytes.
func (t *transaction) continueErasure() error {
	if len(t.globals.Erasures) == 0 {
		return nil
	}
	t.dropFromLiveMixes(t.globals.Erasures)
	erasure := t.globals.Erasures[0]
	getKeyAfter := func(number uint64) key { return getMembershipPrefix(erasure.Studio).addNumber(number + 1) }
	numbers, err := readLastNumbers(t.batch, getKeyAfter(erasure.AfterMix), getKeyAfter(erasure.LastMix), maxErasedMixCount)
	if err != nil {
		return err
	}
	for _, erasure.AfterMix = range numbers {
		mix, index, err := t.findMix(t.batch, erasure.Studio, erasure.AfterMix)
		if err == nil {
			err = t.eraseMember(mix, index)
		}
		if err != nil {
			return err
		}
	}
	if len(numbers) < maxErasedMixCount {
		if t.globals.Erasures = t.globals.Erasures[1:]; len(t.globals.Erasures) == 0 {
			t.finishErasures()
		}
	}
	return nil
}

func (t *transaction) finishErasures() {
	if t.batch.PurgeDeletedValues(); t.globals.IsErasingUnsealedRows {
		t.globals.IsErasingUnsealedRows = false
		t.globals.UnsealedErasureCount++
	}
}

// CountUnsealedErasures returns a number that increases once the state no longer holds readable rows of a removed studio.
func (m *Machine) CountUnsealedErasures() uint64 { return m.globals.UnsealedErasureCount }

// isBeingErased reports whether the member's rows are hidden until continueErasure reaches the mix.
func (m *Machine) isBeingErased(mix *mixEntry, index int) bool {
	return slices.ContainsFunc(m.globals.Erasures, func(erasure *statepb.Erasure) bool {
		return erasure.Studio == mix.studios[index].Studio.Id && mix.Spec.Number <= erasure.LastMix
	})
}

// eraseStudioAtLevel1 visits every mix of the studio in one command.
func (t *transaction) eraseStudioAtLevel1(removed *studio, result *Result) error {
	studioID := removed.Studio.Id
	prefix := getMembershipPrefix(studioID)
	numbers, err := readLastNumbers(t.batch, prefix, prefix.getUpperBound(), math.MaxInt)
	if err != nil {
		return err
	}
	styleHolders := map[string]bool{}
	for _, number := range numbers {
		mix, index, err := t.findMix(t.batch, studioID, number)
		if err != nil {
			return err
		}
		if index > 0 && mix.Status.Members[index].RowCount > 0 {
			styleHolders[mix.Spec.GetRequester()] = true
		}
		if err := t.eraseMember(mix, index); err != nil {
			return err
		}
	}
	removed.StyleHolders = slices.Sorted(maps.Keys(styleHolders))
	result.StyleHolders = removed.StyleHolders
	return nil
}

// FindRemoval returns the result of the studio's removal if that revoked this key, and otherwise nil.
func (m *Machine) FindRemoval(studioID string, keyFingerprint []byte) *apiv1.LeaveResponse {
	if found := m.studios[studioID]; found != nil && len(keyFingerprint) > 0 &&
		bytes.Equal(found.RemovedKeyFingerprint, keyFingerprint) {
		return &apiv1.LeaveResponse{StyleHolders: found.StyleHolders}
	}
	return nil
}

// deleteRows deletes everything that a mix stores of one member's per-member tensors. Receipts keep the digests.
func (t *transaction) deleteRows(mix *mixEntry, index int) error {
	t.finishVersions()
	if mix.layout.IsPerMember(mix.Status.Phase) && mix.hasDelivered(index) {
		t.batch.Delete(mix.getDeltaKey(index))
	}
	t.deleteHead(mix, index)
	if mix.Status.Members[index].RowCount == 0 || mix.AreWeightsExpired || mix.Spec.IsSealed() {
		return nil
	}
	isMembersRow := func(row *apiv1.Row) bool { return int(row.MemberIndex) == index }
	for number := mix.Status.Version; number > mix.CheckpointVersion &&
		mix.layout.IsPerMember(mix.layout.FindPhase(number-1)); number-- {
		version, err := readRecord[apiv1.Version](t.batch, mix.getVersionKey(number))
		if err != nil {
			return err
		}
		if slices.ContainsFunc(version.GetRows(), isMembersRow) {
			version.Rows = slices.DeleteFunc(version.Rows, isMembersRow)
			t.writeRecord(mix.getVersionKey(number), version)
		}
	}
	checkpointKey := newKey(checkpointPrefix, mix.Spec.Number)
	checkpoint, err := readRecord[apiv1.Checkpoint](t.batch, checkpointKey)
	if checkpoint != nil {
		checkpoint.Rows = slices.DeleteFunc(checkpoint.Rows, isMembersRow)
		t.writeRecord(checkpointKey, checkpoint)
	}
	return err
}
