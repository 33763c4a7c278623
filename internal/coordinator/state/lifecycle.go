package state

import (
	"cmp"
	"fmt"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const maxReasonBytes = 256

// controlMix applies operation to a mix of the caller, and returns the resulting mix in result.
func (t *transaction) controlMix(
	caller *studio, number uint64, result *Result, operation func(mix *mixEntry, callerIndex int) error,
) error {
	mix, callerIndex, err := t.findMix(t.batch, caller.Studio.Id, number)
	if err != nil {
		return err
	}
	if err := operation(mix, callerIndex); err != nil {
		return err
	}
	t.advanceMix(mix)
	result.Mix = mix.takeSnapshot()
	return nil
}

func (mix *mixEntry) newEndedRefusal() error {
	state := mix.Status.State.GetName()
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, "mix %d has ended as %s", mix.Spec.Number, state)
}

func (mix *mixEntry) checkRequester(callerIndex int, action string) error {
	if callerIndex != 0 {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "only the requester %q may %s mix %d",
			mix.Spec.GetRequester(), action, mix.Spec.Number)
	}
	return nil
}

func (t *transaction) cancelMix(mix *mixEntry, callerIndex int) error {
	if err := mix.checkRequester(callerIndex, "cancel"); err != nil || mix.Status.State == apiv1.MixState_MIX_STATE_CANCELLED {
		return err
	}
	if mix.Status.State.IsFinal() {
		return mix.newEndedRefusal()
	}
	t.endMix(mix, apiv1.MixState_MIX_STATE_CANCELLED, "cancelled by the requester")
	return nil
}

func (t *transaction) deleteMix(mix *mixEntry, callerIndex int) error {
	if err := mix.checkRequester(callerIndex, "delete"); err != nil || mix.Status.IsDeleted {
		return err
	}
	if mix.Status.IsDeleted = true; !mix.Status.State.IsFinal() {
		return t.cancelMix(mix, callerIndex)
	}
	t.writeRecord(newKey(endedPrefix, mix.Spec.Number), mix.MixRecord)
	return nil
}

func (t *transaction) approveMix(mix *mixEntry, callerIndex int) error {
	member := mix.Status.Members[callerIndex]
	switch {
	case !member.IsActive():
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"studio %q was dropped from mix %d: %s", mix.studios[callerIndex].Studio.Id, mix.Spec.Number, member.DropReason)
	case member.NeedsApproval && mix.Status.State.IsFinal():
		return mix.newEndedRefusal()
	}
	setField(t, mix, &member.NeedsApproval, false)
	return nil
}

func (t *transaction) dropNamedMembers(mix *mixEntry, callerIndex int, request *apiv1.DropMembersRequest) error {
	if err := checkLength("reason", len(request.Reason), maxReasonBytes); err != nil {
		return err
	}
	indices := map[int]bool{}
	for _, studioID := range request.Studios {
		index := mix.Spec.FindMember(studioID)
		if index < 0 {
			return apiv1.NewInvalidRequest("studio %.80q is not in mix %d", studioID, mix.Spec.Number)
		}
		if err := mix.checkRequester(callerIndex, "drop another member from"); err != nil && index != callerIndex {
			return err
		}
		if mix.Status.Members[index].IsActive() {
			indices[index] = true
		}
	}
	if len(indices) > 0 && mix.Status.State.IsFinal() {
		return mix.newEndedRefusal()
	}
	if !indices[callerIndex] && mix.countActiveMembers()-uint32(len(indices)) < apiv1.MinCohortSize && len(indices) > 0 {
		return apiv1.NewInvalidRequest("mix %d would have no partner left; cancel it instead", mix.Spec.Number)
	}
	for index := range mix.studios {
		if indices[index] {
			t.dropMember(mix, index, cmp.Or(request.Reason, "dropped by "+mix.studios[callerIndex].Studio.Id))
		}
	}
	return nil
}

// dropMember continues a live mix without the member, or fails it if that is impossible. The caller advances the mix.
func (t *transaction) dropMember(mix *mixEntry, index int, reason string) {
	member := mix.Status.Members[index]
	if !member.IsActive() || mix.Status.State.IsFinal() {
		return
	}
	if t.hasLevel2() {
		reason = sanitizeText(reason)
	}
	member.DropReason, member.Role, member.IsAwaited = reason, roleNone, false
	t.markChanged(mix)
	if index == 0 || mix.countActiveMembers() < apiv1.MinCohortSize {
		var causes []string
		for other, status := range mix.Status.Members {
			if !status.IsActive() {
				causes = append(causes, fmt.Sprintf("%s: %s", mix.studios[other].Studio.Id, status.DropReason))
			}
		}
		t.endMix(mix, apiv1.MixState_MIX_STATE_FAILED, strings.Join(causes, "; "))
	}
}

func (t *transaction) completeMix(mix *mixEntry, callerIndex int, request *apiv1.CompleteMixRequest) error {
	if err := cmp.Or(mix.checkRequester(callerIndex, "complete"), t.checkRemovalsApplied(mix)); err != nil {
		return err
	}
	status, activeCount := mix.Status, mix.countActiveMembers()
	if status.State == apiv1.MixState_MIX_STATE_FAILED || status.State == apiv1.MixState_MIX_STATE_CANCELLED {
		return mix.newEndedRefusal()
	}
	if !status.HasFinishedRounds || request.Version != status.Version || request.MemberCount != activeCount {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_GENERATOR_OUTDATED,
			"the generator is for version %d and %d members, and mix %d has version %d (final: %t) and %d members",
			request.Version, request.MemberCount, mix.Spec.Number, status.Version, status.HasFinishedRounds, activeCount)
	}
	if status.State.IsFinal() {
		return nil
	}
	if canComplete, err := t.checkGeneratorConsent(mix, request); !canComplete {
		return err
	}
	t.recordProgress(mix.studios[0])
	t.deleteRejectedReuses(mix, request.OriginMixes)
	t.creditMix(mix)
	if mix.Usage != nil {
		mix.Usage.ComputeMs[0] = max(mix.Usage.ComputeMs[0], request.ComputeMs)
	}
	if int(activeCount) == len(mix.studios) {
		t.endMix(mix, apiv1.MixState_MIX_STATE_COMPLETE, "")
	} else {
		t.endMix(mix, apiv1.MixState_MIX_STATE_PARTIAL, "")
	}
	return nil
}

// endMix moves a live mix to a final state and starts its retention periods.
func (t *transaction) endMix(mix *mixEntry, state apiv1.MixState, reason string) {
	if mix.pendingVersion != nil {
		t.finishVersions()
	}
	if mix.hasOpenRound() {
		t.discardRound(mix)
	}
	if _, roundCount := mix.layout.CountAveragedRounds(); mix.Spec.FeatureLevel >= 2 && mix.Status.Version < roundCount {
		t.batch.Delete(mix.getResidualKey())
	}
	if t.HasLevel5() && (state == apiv1.MixState_MIX_STATE_FAILED || state == apiv1.MixState_MIX_STATE_CANCELLED) {
		t.deleteRejectedReuses(mix, nil) // A generator draws only after the completion.
	}
	mix.setState(state)
	mix.Status.Reason, mix.Status.EndedUnixMs = reason, t.globals.LastTick.GetUnixMs()
	for _, member := range mix.Status.Members {
		member.Role, member.IsAwaited, member.IsOffline, member.IsStalled = roleNone, false, false, false
		member.PauseReason = ""
	}
	t.batch.Delete(newKey(livePrefix, mix.Spec.Number))
	t.writeRecord(newKey(endedPrefix, mix.Spec.Number), mix.MixRecord)
	t.batch.Set(newKey(weightExpiryPrefix, t.globals.NowMs, mix.Spec.Number), marker)
	t.markChanged(mix)
}
