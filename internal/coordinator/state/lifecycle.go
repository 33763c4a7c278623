package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const maxReasonBytes = 256

// controlMix applies operation to a mix of the caller, and returns the resulting mix in result.
func (t *transaction) controlMix(caller *studio, number uint64, result *Result, operation func(x *mix, callerIndex int) error) error {
	x, callerIndex, err := t.findMix(t.batch, caller.Studio.Id, number)
	if err != nil {
		return err
	}
	if err := operation(x, callerIndex); err != nil {
		return err
	}
	t.advanceMix(x)
	result.Mix = x.takeSnapshot()
	return nil
}

func (x *mix) newEndedRefusal() error {
	state := x.Status.State.GetName()
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, "mix %d has ended as %s", x.Spec.Number, state)
}

func (x *mix) checkRequester(callerIndex int, action string) error {
	if callerIndex != 0 {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "only the requester %q may %s mix %d", x.Spec.GetRequester(), action, x.Spec.Number)
	}
	return nil
}

func (t *transaction) cancelMix(x *mix, callerIndex int) error {
	if err := x.checkRequester(callerIndex, "cancel"); err != nil || x.Status.State == apiv1.MixState_MIX_STATE_CANCELLED {
		return err
	}
	if x.Status.State.IsFinal() {
		return x.newEndedRefusal()
	}
	t.endMix(x, apiv1.MixState_MIX_STATE_CANCELLED, "cancelled by the requester")
	return nil
}

func (t *transaction) approveMix(x *mix, callerIndex int) error {
	member := x.Status.Members[callerIndex]
	switch {
	case !member.IsActive():
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"studio %q was dropped from mix %d: %s", x.studios[callerIndex].Studio.Id, x.Spec.Number, member.DropReason)
	case member.NeedsApproval && x.Status.State.IsFinal():
		return x.newEndedRefusal()
	}
	setField(t, x, &member.NeedsApproval, false)
	return nil
}

func (t *transaction) dropNamedMembers(x *mix, callerIndex int, request *apiv1.DropMembersRequest) error {
	if len(request.Reason) > maxReasonBytes {
		return newInvalidRequest("reason has %d bytes and must have at most %d", len(request.Reason), maxReasonBytes)
	}
	indices := map[int]bool{}
	for _, studioID := range request.Studios {
		index := x.Spec.FindMember(studioID)
		if index < 0 {
			return newInvalidRequest("studio %.80q is not in the cohort of mix %d", studioID, x.Spec.Number)
		}
		if err := x.checkRequester(callerIndex, "drop another member from"); err != nil && index != callerIndex {
			return err
		}
		if x.Status.Members[index].IsActive() {
			indices[index] = true
		}
	}
	if len(indices) > 0 && x.Status.State.IsFinal() {
		return x.newEndedRefusal()
	}
	if !indices[callerIndex] && x.countActiveMembers()-uint32(len(indices)) < apiv1.MinCohortSize && len(indices) > 0 {
		return newInvalidRequest("mix %d would have no partner left; cancel it instead", x.Spec.Number)
	}
	for index := range x.studios {
		if indices[index] {
			t.dropMember(x, index, cmp.Or(request.Reason, "dropped by "+x.studios[callerIndex].Studio.Id))
		}
	}
	return nil
}

// dropMember continues a live mix without the member, or fails it if that is impossible. The caller advances the mix.
func (t *transaction) dropMember(x *mix, index int, reason string) {
	member := x.Status.Members[index]
	if !member.IsActive() || x.Status.State.IsFinal() {
		return
	}
	member.DropReason, member.Role, member.IsAwaited = reason, roleNone, false
	t.markChanged(x)
	if index == 0 || x.countActiveMembers() < apiv1.MinCohortSize {
		var causes []string
		for other, status := range x.Status.Members {
			if !status.IsActive() {
				causes = append(causes, fmt.Sprintf("%s: %s", x.studios[other].Studio.Id, status.DropReason))
			}
		}
		t.endMix(x, apiv1.MixState_MIX_STATE_FAILED, strings.Join(causes, "; "))
	}
}

func (t *transaction) completeMix(x *mix, callerIndex int, request *apiv1.CompleteMixRequest) error {
	if err := x.checkRequester(callerIndex, "complete"); err != nil {
		return err
	}
	status, activeCount := x.Status, x.countActiveMembers()
	if status.State == apiv1.MixState_MIX_STATE_FAILED || status.State == apiv1.MixState_MIX_STATE_CANCELLED {
		return x.newEndedRefusal()
	}
	if !status.HasFinishedRounds || request.Version != status.Version || request.MemberCount != activeCount {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_GENERATOR_OUTDATED,
			"the generator is for version %d and %d members, and mix %d has version %d (final: %t) and %d members",
			request.Version, request.MemberCount, x.Spec.Number, status.Version, status.HasFinishedRounds, activeCount)
	}
	if status.State.IsFinal() {
		return nil
	}
	t.recordProgress(x.studios[0])
	if int(activeCount) == len(x.studios) {
		t.endMix(x, apiv1.MixState_MIX_STATE_COMPLETE, "")
	} else {
		t.endMix(x, apiv1.MixState_MIX_STATE_PARTIAL, "")
	}
	return nil
}

// endMix moves a live mix to a final state and starts its retention periods.
func (t *transaction) endMix(x *mix, state apiv1.MixState, reason string) {
	if x.hasPendingVersion {
		t.finishVersions()
	}
	if x.hasOpenRound() {
		t.discardRound(x)
	}
	*x.getRequesterCounter()--
	x.Status.State, x.Status.Reason, x.Status.EndedUnixMs = state, reason, t.globals.LastTick.GetUnixMs()
	for _, member := range x.Status.Members {
		member.Role, member.IsAwaited, member.IsOffline, member.IsStalled = roleNone, false, false, false
	}
	t.batch.Delete(newKey(livePrefix, x.Spec.Number))
	t.writeRecord(newKey(endedPrefix, x.Spec.Number), x.MixRecord)
	t.batch.Set(newKey(weightExpiryPrefix, t.globals.NowMs, x.Spec.Number), marker)
	t.markChanged(x)
}

func (t *transaction) startEpoch(epoch *statepb.StartEpoch) {
	// The restored cluster counts its Raft terms from the start.
	t.globals.LastTick = &statepb.Tick{UnixMs: epoch.UnixMs}
	if uint64(max(epoch.UnixMs, 0)) != t.globals.LastMixNumber {
		t.recordAuditEvent(&apiv1.AuditEvent{Action: apiv1.AuditAction_AUDIT_ACTION_RESTORE})
	}
	t.globals.LastMixNumber = max(t.globals.LastMixNumber, uint64(max(epoch.UnixMs, 0)))
	for _, live := range sortMixes(t.liveMixes) {
		if !live.Status.State.IsFinal() {
			t.endMix(live, apiv1.MixState_MIX_STATE_FAILED, "the coordinator was restored from a backup; request the mix again")
		}
	}
	if epoch.RevokesStudios {
		for _, studioID := range slices.Sorted(maps.Keys(t.studios)) {
			t.recordError(t.revokeStudio(studioID))
		}
	}
}
