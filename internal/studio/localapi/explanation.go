package localapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// explainMix says what a mix is doing, or whom it waits for and why.
func (s *Server) explainMix(record *storepb.MixRecord, view *apiv1.LocalMix, progress mixes.Progress) string {
	mix := view.GetMix()
	sentences := []string{explainState(mix), s.explainRecovery(record)}
	addSentence := func(format, subject string) {
		if subject != "" {
			sentences = append(sentences, fmt.Sprintf(format, subject))
		}
	}
	repeatsApproval := s.getOwnMember(mix).GetNeedsApproval() && s.decisions.GetPolicy().IsMixApproved(mix.GetSpec())
	if reason := s.getOwnMember(mix).GetPauseReason(); (reason == mixes.ReasonKeyChanged || reason == mixes.ReasonNotApproved || repeatsApproval) &&
		!view.GetNeedsApproval() && s.getOwnMember(mix).IsActive() && !mix.GetStatus().GetState().IsFinal() {
		sentences[0] = "It no longer needs the approval of this studio's owner. The coordinator has not confirmed that yet."
	}
	if mixes.IsOutcomeUnknown(record, s.studio) {
		sentences = []string{"Its outcome is unknown, because " + mix.GetStatus().GetReason() + ".", "It may have continued without this studio."}
		if s.getOwnMember(mix).IsActive() {
			sentences[1] = "It may have ended with or without this studio's style."
		}
	}
	if view.GetIsDeleted() {
		sentences = append(sentences, "It was deleted.")
	}
	if view.GetIsBlendUnverified() {
		sentences = append(sentences, "Its blend is unverified: the agent has lost the record of the original request. If that had "+
			"several of this studio's styles, the first now has all their share, so request the blend as a new mix.")
	}
	if view.GetIsVetoed() && s.getOwnMember(mix).IsActive() && mix.GetStatus().GetState().IsFinal() {
		sentences = append(sentences, "It ended before the veto reached the coordinator, so this studio is still one of its members.")
	}
	addSentence("The result is poor: %s.", view.GetQualityProblem())
	sentences = append(sentences, s.explainTerms(view))
	var outdated []string
	for _, style := range view.GetStyles() {
		if style.GetIsOutdated() {
			outdated = append(outdated, apiv1.FormatLabel(style))
		}
	}
	addSentence("It is outdated: the drawings of %s have changed since, or are no longer shared.", strings.Join(outdated, ", "))
	addSentence("The updates of %s were unusually large and were scaled down.",
		describeMembers(mix, (*apiv1.MemberStatus).IsOutlier))
	if progress.HasKeyChanged && !mix.GetSpec().IsSealed() {
		addSentence("It has no key. Before you approve, ask the owner of %s whether an earlier release has requested it.", mix.GetSpec().GetRequester())
	} else if addSentence("This studio cannot work on it now: %s.", progress.Problem); progress.HasKeyChanged {
		addSentence("Before you approve, ask the owner of %s whether it has joined again.", mix.GetSpec().GetRequester())
	}
	if view.GetIsVetoed() && s.getOwnMember(mix).IsActive() && !mix.GetStatus().GetState().IsFinal() {
		sentences = []string{"Vetoed. The agent already enforces the veto, and sends it to the coordinator when it reconnects."}
		if mix.GetSpec().UsesDeposits() {
			sentences = append(sentences, "Until then, the mix can still use this studio's deposit.")
		}
	} else if progress.Departure != "" && !mixes.IsLocal(mix.GetSpec()) {
		sentences = []string{fmt.Sprintf("This studio has left the mix: %s. The coordinator has not confirmed that yet.", progress.Departure)}
	}
	return strings.Join(slices.DeleteFunc(sentences, func(sentence string) bool { return sentence == "" }), " ")
}

func explainState(mix *apiv1.Mix) string {
	status := mix.GetStatus()
	switch status.GetState() {
	case apiv1.MixState_MIX_STATE_QUEUED:
		return "Queued until one of the requester's other mixes ends."
	case apiv1.MixState_MIX_STATE_WAITING:
		return fmt.Sprintf("Waiting for %s. %s", describeMembers(mix, (*apiv1.MemberStatus).GetIsAwaited), explainResumption(status)) +
			explainDeadlines(mix)
	case apiv1.MixState_MIX_STATE_COMPLETE:
		return "Complete."
	case apiv1.MixState_MIX_STATE_PARTIAL:
		if status.GetReason() == mixes.ReasonUnknownDrops {
			return fmt.Sprintf("Complete without some members: %s.", status.GetReason())
		}
		return fmt.Sprintf("Complete without %s.",
			describeMembers(mix, func(member *apiv1.MemberStatus) bool { return !member.IsActive() }))
	case apiv1.MixState_MIX_STATE_FAILED:
		return fmt.Sprintf("Failed: %s.", status.GetReason())
	case apiv1.MixState_MIX_STATE_CANCELLED:
		return fmt.Sprintf("Stopped: %s.", status.GetReason())
	default:
	}
	expected := describeMembers(mix, func(member *apiv1.MemberStatus) bool {
		return member.GetRole() == apiv1.MemberRole_MEMBER_ROLE_EXPECTED || member.GetIsAwaited()
	})
	switch {
	case mixes.IsLocal(mix.GetSpec()):
		return "This studio is blending its own styles."
	case mix.GetSpec().UsesDeposits() && status.GetHasFinishedRounds():
		return fmt.Sprintf("%s is learning the styles.", mix.GetSpec().GetRequester())
	case mix.GetSpec().UsesDeposits():
		return "The members' deposits are being averaged."
	case status.GetHasFinishedRounds():
		return fmt.Sprintf("All rounds are done. %s is training the generator.", mix.GetSpec().GetRequester())
	case expected == "":
		return fmt.Sprintf("Round %d is closing.", status.GetVersion()+1)
	case status.GetIsCatchUp():
		return fmt.Sprintf("The shared rounds are done. It waits for the finished style of %s.", expected)
	}
	return fmt.Sprintf("Round %d waits for the training at %s.", status.GetVersion()+1, expected)
}

// explainDeadlines returns a sentence, after a space, for each time at which members are dropped unless they resume.
func explainDeadlines(mix *apiv1.Mix) (sentences string) {
	var durations []string
	studiosByDuration := map[string][]string{}
	for index, member := range mix.GetStatus().GetMembers() {
		if member.GetIsAwaited() && member.GetDropUnixMs() > 0 {
			remaining := max(time.Until(time.UnixMilli(member.GetDropUnixMs())), time.Minute)
			duration := english.Plural(int(remaining.Round(time.Minute).Minutes()), "minute", "")
			if remaining > 2*time.Hour {
				duration = fmt.Sprintf("%.0f hours", remaining.Hours())
			}
			if studiosByDuration[duration] == nil {
				durations = append(durations, duration)
			}
			studiosByDuration[duration] = append(studiosByDuration[duration], mix.GetSpec().GetRequest().GetCohort()[index].GetStudio())
		}
	}
	for _, duration := range durations {
		studios := studiosByDuration[duration]
		outcome := fmt.Sprintf("%s %s left out", english.WordSeries(studios, "and"), english.PluralWord(len(studios), "is", "are"))
		if studios[0] == mix.GetSpec().GetRequester() {
			outcome = "the mix fails"
		}
		sentences += fmt.Sprintf(" Otherwise %s in about %s.", outcome, duration)
	}
	return sentences
}

// explainResumption promises nothing for a member that may need its owner.
func explainResumption(status *apiv1.MixStatus) string {
	for _, member := range status.GetMembers() {
		isPaused := member.GetPauseReason() != "" && member.GetPauseReason() != compute.ReasonPreparing
		if member.GetIsAwaited() && (member.GetNeedsApproval() || isPaused || member.GetIsStalled()) {
			return "It resumes once that changes, which may be up to the studio's owner."
		}
	}
	if slices.ContainsFunc(status.GetMembers(), func(member *apiv1.MemberStatus) bool {
		return (member.GetDepositNeed() != apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED || member.GetPauseReason() == compute.ReasonPreparing) &&
			!member.GetIsOffline()
	}) {
		return "It resumes by itself."
	}
	return "It resumes by itself when they are back."
}

func (s *Server) explainRecovery(record *storepb.MixRecord) string {
	switch {
	case !s.mixes.NeedsRecovery(record):
		return ""
	case mixes.IsBlendLost(record):
		return "Its generator is not on this machine, and this studio's share is divided among further styles, which only a lost key " +
			"can decrypt. Restore a backup."
	case record.GetRecoveryError() == mixes.ReasonUnknownDrops && s.store.Generators.HasGeneratorFile(record.GetMix().GetSpec().GetNumber()):
		return "Its generator file cannot be used, because it may have the style of a dropped member. " +
			"Restore a backup from after the end of the mix, or request the mix again."
	case record.GetRecoveryError() != "":
		return fmt.Sprintf("Its generator is not on this machine and cannot be trained again: %s. "+
			"Restore a backup or request the mix again.", record.GetRecoveryError())
	}
	if refusal, isRemoved := s.mixes.GetDownloadRefusal(record); isRemoved {
		return "Its generator is not on this machine and cannot be trained again: this studio is no longer in the consortium. Restore a backup."
	} else if refusal != "" {
		return fmt.Sprintf("Its generator is not on this machine, and the coordinator, which has its weights, refuses this agent: %s.",
			strings.ToValidUTF8(refusal, "?"))
	}
	spec := record.GetMix().GetSpec()
	if refusal := s.mixes.GetRecoveryRefusal(spec.GetNumber()); refusal != "" {
		return fmt.Sprintf("Its generator is not on this machine, and cannot be trained again yet: %s.", strings.ToValidUTF8(refusal, "?"))
	}
	modelName := spec.GetRequest().GetModel()
	if _, err := s.compute.FindLayout(modelName); err != nil {
		return fmt.Sprintf("Its generator is not on this machine, and cannot be trained again while the model %s is not enabled.", modelName)
	}
	// Neither a pause nor another style's delay may hide a style that is gone. Its pairs can return, so the agent keeps waiting.
	var delay compute.Delay
	for _, style := range mixes.ListStyles(record) {
		if style.GetStudio() != s.studio {
			continue
		}
		if problem, _ := s.compute.Styles.ExplainDelay("", style.GetStyle()); problem != "" {
			return fmt.Sprintf("Its generator is not on this machine, and cannot be trained again without the pairs of %s: %s. "+
				"Restore them or a backup, or request a new mix.", apiv1.FormatLabel(style), strings.ToValidUTF8(problem, "?"))
		}
		if !delay.NeedsOwner {
			delay = s.compute.ExplainDelay(spec.GetNumber(), modelName, style.GetStyle())
		}
	}
	if delay.NeedsOwner {
		return fmt.Sprintf("Its generator is not on this machine, and cannot be trained again now: %s.", strings.ToValidUTF8(delay.Detail, "?"))
	} else if s.compute.GetLimits().GetIsPaused() {
		return "Its generator is not on this machine. The agent trains it again once its owner resumes training."
	}
	return "Its generator is not on this machine, and the agent is training it again."
}

func describeMembers(mix *apiv1.Mix, isSelected func(*apiv1.MemberStatus) bool) string {
	var descriptions []string
	for i, member := range mix.GetStatus().GetMembers() {
		if !isSelected(member) {
			continue
		}
		description := mix.GetSpec().GetRequest().GetCohort()[i].GetStudio()
		switch {
		case !member.IsActive():
			description += " (" + member.GetDropReason() + ")"
		case member.GetNeedsApproval() && mix.GetStatus().GetHasFinishedRounds(): // Only its agent knows whether the owner has approved before.
			description += " (its owner has not approved this mix yet, or its agent has yet to repeat the approval)"
		case member.GetNeedsApproval():
			description += " (its owner has not approved this mix yet)"
		case member.GetDepositNeed() != apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED:
			description += " (" + explainDepositNeed(member, mix.GetSpec().GetRequester()) + ")"
		case member.GetIsOffline():
			description += " (offline)"
		case member.GetPauseReason() != "":
			description += " (" + member.GetPauseReason() + ")"
		case member.GetIsStalled():
			description += " (online, but its training has stopped)"
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, ", ")
}

// explainDepositNeed says what a mix of deposits lacks of a member, and what delays that.
func explainDepositNeed(member *apiv1.MemberStatus, requester string) string {
	need := map[apiv1.DepositNeed]string{
		apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT:  "it has not deposited its style yet",
		apiv1.DepositNeed_DEPOSIT_NEED_REVISION: "it has not deposited its latest drawings yet",
		apiv1.DepositNeed_DEPOSIT_NEED_KEY:      "it has not sent " + requester + " the key of its deposit yet",
	}[member.GetDepositNeed()]
	if member.GetContributionCount() > 0 && member.GetDepositNeed() == apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT {
		need = "its deposit has ended, and it has not deposited its style again yet"
	}
	switch {
	case member.GetIsOffline():
		return "offline; " + need
	case member.GetPauseReason() != "":
		return member.GetPauseReason() + "; " + need
	}
	return need
}
