package localapi

import (
	"fmt"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// roundsFraction is the part of a progress bar that the rounds fill. The generator fills the rest.
const roundsFraction = 0.7

// findRecord resolves a MixSelector. Only an owner sees the mixes of other requesters.
func (s *Server) findRecord(selector string, caller *apiv1.Account) (*storepb.MixRecord, error) {
	isVisible := func(record *storepb.MixRecord) bool {
		return record != nil && !record.GetIsDeleted() && (isOwner(caller) || s.isRequester(record.GetMix().GetSpec()))
	}
	number, err := s.store.FindMix(selector)
	if err != nil {
		return nil, err
	}
	if number == 0 {
		var matches []*storepb.MixRecord
		if matches, err = s.findByName(selector); err != nil {
			return nil, err
		} else if len(matches) > 1 {
			return nil, apiv1.NewInvalidRequest("%d mixes are named %q; use the ID that `sketchmix mix list` shows", len(matches), selector)
		} else if len(matches) == 1 {
			return matches[0], nil
		}
		number, _ = strconv.ParseUint(strings.TrimPrefix(selector, "#"), 10, 64) // No mix has the number 0.
	}
	record, err := s.store.GetMix(number)
	if err == nil && !isVisible(record) {
		err = apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN, "no mix has the ID, name or number %q; see `sketchmix mix list`", selector)
	}
	return record, err
}

func (s *Server) findByName(name string) (matches []*storepb.MixRecord, err error) {
	if name == "" || strings.HasPrefix(name, "#") {
		return nil, nil
	}
	err = s.store.VisitMixes(func(record *storepb.MixRecord) error {
		if !record.GetIsDeleted() && strings.EqualFold(record.GetName(), name) {
			matches = append(matches, record)
		}
		return nil
	})
	return matches, err
}

// readView returns the current view of a recorded mix.
func (s *Server) readView(number uint64) (*apiv1.LocalMix, error) {
	record, err := s.store.GetMix(number)
	if err != nil {
		return nil, err
	}
	return s.buildView(record), nil
}

func (s *Server) buildView(record *storepb.MixRecord) *apiv1.LocalMix {
	spec, status := record.GetMix().GetSpec(), record.GetMix().GetStatus()
	view := &apiv1.LocalMix{Mix: record.GetMix(), Name: record.GetName(), Generator: mixes.GetCurrentGenerator(record), Explanation: s.explainMix(record)}
	if layout, err := s.compute.FindLayout(spec.GetRequest().GetModel()); err == nil {
		view.PlannedRoundCount = layout.GetRoundCount()
		view.CompletedFraction = roundsFraction * min(1, float64(status.GetVersion())/float64(layout.GetRoundCount()))
	}
	if mixes.HasSucceeded(status) {
		view.CompletedFraction = 1
	} else if !status.GetState().IsFinal() {
		s.addLiveProgress(view)
	}
	return view
}

func (s *Server) addLiveProgress(view *apiv1.LocalMix) {
	spec := view.GetMix().GetSpec()
	progress := s.mixes.GetProgress(spec.GetNumber())
	view.HasPreview, view.EtaMs = progress.Preview != nil, progress.RemainingMs
	view.CompletedFraction += (1 - roundsFraction) * progress.GeneratorFraction
	if progress.Problem != "" {
		view.Explanation += " This studio's agent has a problem: " + progress.Problem + "."
	} else if progress.IsTrainerMissing {
		view.Explanation += fmt.Sprintf(" No trainer of model %s is attached at %s; its part resumes when one is started.",
			spec.GetRequest().GetModel(), s.studio)
	}
}

// explainMix says what a mix is doing, or whom it waits for and why.
func (s *Server) explainMix(record *storepb.MixRecord) string {
	mix := record.GetMix()
	status := mix.GetStatus()
	switch status.GetState() {
	case apiv1.MixState_MIX_STATE_QUEUED:
		return "Queued until one of the requester's other mixes ends."
	case apiv1.MixState_MIX_STATE_WAITING:
		return fmt.Sprintf("Waiting for %s. It resumes by itself.", describeMembers(mix, (*apiv1.MemberStatus).GetIsAwaited))
	case apiv1.MixState_MIX_STATE_COMPLETE:
		return "Complete." + s.explainRecovery(record)
	case apiv1.MixState_MIX_STATE_PARTIAL:
		dropped := describeMembers(mix, func(member *apiv1.MemberStatus) bool { return !member.IsActive() })
		return fmt.Sprintf("Complete without %s.%s", dropped, s.explainRecovery(record))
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

func (s *Server) explainRecovery(record *storepb.MixRecord) string {
	switch {
	case !s.mixes.NeedsRecovery(record):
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
