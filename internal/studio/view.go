package studio

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// roundsFraction is the part of a progress bar that the rounds fill. The generator fills the rest.
const roundsFraction = 0.7

// findRecord resolves a MixSelector. Only an owner sees the mixes of other requesters.
func (a *Agent) findRecord(selector string, caller *apiv1.Account) (*storepb.MixRecord, error) {
	isVisible := func(record *storepb.MixRecord) bool {
		return record != nil && !record.GetIsDeleted() && (isOwner(caller) || a.isRequester(record.GetMix().GetSpec()))
	}
	number, err := a.store.FindMix(selector)
	if err != nil {
		return nil, err
	}
	if number == 0 {
		var matches []*storepb.MixRecord
		if matches, err = a.findByName(selector); err != nil {
			return nil, err
		} else if len(matches) > 1 {
			return nil, apiv1.NewInvalidRequest("%d mixes are named %q; use the ID that `sketchmix mix list` shows", len(matches), selector)
		} else if len(matches) == 1 {
			return matches[0], nil
		}
		number, _ = strconv.ParseUint(strings.TrimPrefix(selector, "#"), 10, 64) // No mix has the number 0.
	}
	record, err := a.store.GetMix(number)
	if err == nil && !isVisible(record) {
		err = apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN, "no mix has the ID, name or number %q; see `sketchmix mix list`", selector)
	}
	return record, err
}

func (a *Agent) findByName(name string) (matches []*storepb.MixRecord, err error) {
	if name == "" || strings.HasPrefix(name, "#") {
		return nil, nil
	}
	err = a.store.VisitMixes(func(record *storepb.MixRecord) error {
		if !record.GetIsDeleted() && strings.EqualFold(record.GetName(), name) {
			matches = append(matches, record)
		}
		return nil
	})
	return matches, err
}

// readView returns the current view of a recorded mix.
func (a *Agent) readView(number uint64) (*apiv1.LocalMix, error) {
	record, err := a.store.GetMix(number)
	if err != nil {
		return nil, err
	}
	return a.buildView(record), nil
}

func (a *Agent) buildView(record *storepb.MixRecord) *apiv1.LocalMix {
	spec, status := record.GetMix().GetSpec(), record.GetMix().GetStatus()
	view := &apiv1.LocalMix{Mix: record.GetMix(), Name: record.GetName(), Generator: getCurrentGenerator(record), Explanation: a.explainMix(record)}
	if layout, err := a.catalog.findLayout(spec.GetRequest().GetModel()); err == nil {
		view.PlannedRoundCount = layout.GetRoundCount()
		view.CompletedFraction = roundsFraction * min(1, float64(status.GetVersion())/float64(layout.GetRoundCount()))
	}
	if hasSucceeded(status) {
		view.CompletedFraction = 1
	} else if !status.GetState().IsFinal() {
		a.addLiveProgress(view)
	}
	return view
}

// getCurrentGenerator hides a generator that still draws the style of a member that has since been dropped.
func getCurrentGenerator(record *storepb.MixRecord) *apiv1.GeneratorInfo {
	if isGeneratorCurrent(record.GetGenerator(), record.GetMix().GetStatus()) {
		return record.GetGenerator()
	}
	return nil
}

// addLiveProgress estimates the remaining time from the mix's own pace and the measured time of a generator.
func (a *Agent) addLiveProgress(view *apiv1.LocalMix) {
	spec, status := view.GetMix().GetSpec(), view.GetMix().GetStatus()
	generatorTime := a.dispatcher.estimateCompute(scheduler.NewGeneratorJob(view.GetMix(), ""))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	mix := a.liveMixes[spec.GetNumber()]
	if mix == nil {
		return
	}
	view.HasPreview = mix.preview != nil
	view.CompletedFraction += (1 - roundsFraction) * mix.generatorFraction
	if problem := a.findProblem(); problem != "" {
		view.Explanation += " This studio's agent has a problem: " + problem + "."
		return
	}
	if explanation := mix.explainMissingTrainer(); explanation != "" {
		view.Explanation += explanation
		return
	}
	remaining := time.Duration(float64(generatorTime) * (1 - mix.generatorFraction))
	if !status.GetHasFinishedRounds() {
		if mix.paceStart.IsZero() || status.GetVersion() <= mix.paceVersion {
			return
		}
		remainingRoundCount := max(1, int(view.GetPlannedRoundCount())-int(status.GetVersion()))
		remaining += time.Since(mix.paceStart) / time.Duration(status.GetVersion()-mix.paceVersion) * time.Duration(remainingRoundCount)
	}
	view.EtaMs = new(uint64(remaining.Milliseconds()))
}

// findProblem returns why the agent's mixes do not advance, or "". The caller holds the mutex.
func (a *Agent) findProblem() string {
	switch problem := a.catalog.getData().problem; {
	case problem != "":
		return problem
	case a.sessionProblem != "":
		return a.sessionProblem
	case !a.isConnected:
		return "it is not connected to the coordinator, so this state may be out of date"
	}
	return ""
}

// explainMix says what a mix is doing, or whom it waits for and why.
func (a *Agent) explainMix(record *storepb.MixRecord) string {
	mix := record.GetMix()
	status := mix.GetStatus()
	switch status.GetState() {
	case apiv1.MixState_MIX_STATE_QUEUED:
		return "Queued until one of the requester's other mixes ends."
	case apiv1.MixState_MIX_STATE_WAITING:
		return fmt.Sprintf("Waiting for %s. It resumes by itself.", describeMembers(mix, (*apiv1.MemberStatus).GetIsAwaited))
	case apiv1.MixState_MIX_STATE_COMPLETE:
		return "Complete." + a.explainRecovery(record)
	case apiv1.MixState_MIX_STATE_PARTIAL:
		dropped := describeMembers(mix, func(member *apiv1.MemberStatus) bool { return !member.IsActive() })
		return fmt.Sprintf("Complete without %s.%s", dropped, a.explainRecovery(record))
	case apiv1.MixState_MIX_STATE_FAILED:
		return fmt.Sprintf("Failed: %s.", status.GetReason())
	case apiv1.MixState_MIX_STATE_CANCELLED:
		return fmt.Sprintf("Stopped: %s.", status.GetReason())
	default:
	}
	if status.GetHasFinishedRounds() {
		return fmt.Sprintf("All rounds are done. %s is training the generator.", mix.GetSpec().GetRequester())
	}
	expected := describeMembers(mix, func(member *apiv1.MemberStatus) bool {
		return member.GetRole() == apiv1.MemberRole_MEMBER_ROLE_EXPECTED
	})
	return fmt.Sprintf("Round %d is training at %s.", status.GetVersion()+1, expected)
}

func (a *Agent) explainRecovery(record *storepb.MixRecord) string {
	switch {
	case !a.needsRecovery(record):
		return ""
	case record.GetRecoveryError() != "":
		return fmt.Sprintf(" Its generator is not on this machine and cannot be trained again: %s. Restore a backup or request the mix again.", record.GetRecoveryError())
	default:
		return " Its generator is not on this machine, and the agent is training it again."
	}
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
		case member.GetNeedsApproval():
			description += " (its owner has not approved this mix yet)"
		case member.GetIsOffline():
			description += " (offline)"
		case member.GetIsStalled():
			description += " (online, but its training has stopped)"
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, ", ")
}
